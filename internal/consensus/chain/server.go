package chain

import (
	"cmp"
	"fmt"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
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
	// maxSessionsPerRole bounds the peers served at once, so that no role can exclude another.
	maxSessionsPerRole = 16
)

// server answers BlockRequest, one request at a time for each peer.
type server struct {
	env   node.Env
	chain *Chain
	// sessions maps each peer being served to its next request, or to nil.
	sessions [peer.RoleCount]map[int]*protocol.BlockRequest
}

func startServer(env node.Env, chain *Chain) {
	s := &server{env: env, chain: chain}
	for role := range s.sessions {
		s.sessions[role] = map[int]*protocol.BlockRequest{}
	}
	node.Handle(env, s.handleRequest, peer.Collector, peer.Consensus, peer.Executor, peer.Verifier, peer.Gateway)
}

func (s *server) handleRequest(sender peer.ID, request *protocol.BlockRequest) {
	fromHeight, sessions := max(request.FromHeight, 1), s.sessions[sender.Role]
	if fromHeight > s.chain.GetTip().Height {
		return
	}
	if _, busy := sessions[sender.Index]; busy {
		sessions[sender.Index] = request
		return
	}
	if len(sessions) >= maxSessionsPerRole {
		return
	}
	sessions[sender.Index] = nil
	var byteCount int
	s.env.Go(func() { byteCount = s.sendBlocks(sender, fromHeight) }, func() {
		s.env.After(replyDelay+time.Duration(byteCount)*delayPerByte, func() {
			next := sessions[sender.Index]
			delete(sessions, sender.Index)
			if next != nil {
				s.handleRequest(sender, next)
			}
		})
	})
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
