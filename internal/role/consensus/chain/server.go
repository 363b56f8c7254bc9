package chain

import (
	"cmp"
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// A reply ends at the first finalization after targetReplyBlocks or targetReplyBytes.
	targetReplyBlocks = 256
	targetReplyBytes  = 512 << 10
	// maxReplyBlocks and maxReplyBytes keep a reply within the limits of FinalizedBlocks.
	maxReplyBlocks = 4096
	maxReplyBytes  = 12 << 20
	// After a reply, the next to that peer waits for replyDelay plus delayPerByte (4 MB/s).
	replyDelay   = 5 * time.Millisecond
	delayPerByte = 250 * time.Nanosecond
)

// server answers BlockRequest, one request at a time for each peer.
type server struct {
	env      node.Env
	chain    *Chain
	requests *node.RequestQueue[protocol.BlockRequest]
}

func startServer(env node.Env, chain *Chain) {
	s := &server{env: env, chain: chain}
	s.requests = node.NewRequestQueue(env, func(sender peer.ID, request *protocol.BlockRequest) time.Duration {
		return replyDelay + time.Duration(s.sendBlocks(sender, max(request.FromHeight, 1)))*delayPerByte
	})
	node.Handle(env, s.handleRequest, peer.Consensus, peer.Executor, peer.Gateway)
}

func (s *server) handleRequest(sender peer.ID, request *protocol.BlockRequest) {
	if max(request.FromHeight, 1) <= s.chain.GetTip().Height {
		s.requests.AddRequest(sender, request)
	}
}

// sendBlocks runs off the loop. It sends one reply and returns the number of bytes it read.
func (s *server) sendBlocks(recipient peer.ID, fromHeight uint64) (byteCount int) {
	var reply protocol.FinalizedBlocks
	var blocks []protocol.Block
	var decodeErr error
	err := s.chain.store.Scan(storage.MakeKey(blockTable, fromHeight), []byte{blockTable + 1}, func(_, value []byte) bool {
		var record blockRecord
		if decodeErr = DecodeRecord(value, &record); decodeErr != nil {
			return false
		}
		blocks, byteCount = append(blocks, record.block), byteCount+len(value)
		if record.finalization == nil {
			return len(blocks) < maxReplyBlocks && byteCount < maxReplyBytes
		}
		reply = protocol.FinalizedBlocks{Blocks: blocks, Finalization: *record.finalization}
		return len(blocks) < targetReplyBlocks && byteCount < targetReplyBytes
	})
	if err := cmp.Or(err, decodeErr); err != nil {
		s.env.Fail(fmt.Errorf("read blocks from height %d: %w", fromHeight, err))
	} else if len(reply.Blocks) > 0 {
		s.env.Send(&reply, recipient)
	}
	return byteCount
}
