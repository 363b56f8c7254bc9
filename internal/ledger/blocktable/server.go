package blocktable

import (
	"cmp"
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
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

// StartServer answers the BlockRequest of senders from store, one request at a time for each peer. A reply
// begins with the lowest stored block from the requested height on, and has no gap.
func StartServer(env node.Env, store storage.Store, getTipHeight func() uint64, senders ...peer.Role) {
	requests := node.NewRequestQueue(env, func(sender peer.ID, request *protocol.BlockRequest) time.Duration {
		reply, byteCount, err := readBlocks(store, max(request.FromHeight, 1))
		if err != nil {
			env.Fail(fmt.Errorf("read blocks from height %d: %w", request.FromHeight, err))
		} else if len(reply.Blocks) > 0 {
			env.Send(&reply, sender)
		}
		return replyDelay + time.Duration(byteCount)*delayPerByte
	})
	node.Handle(env, func(sender peer.ID, request *protocol.BlockRequest) {
		if max(request.FromHeight, 1) <= getTipHeight() {
			requests.AddRequest(sender, request)
		}
	}, senders...)
}

// readBlocks returns one reply and the number of bytes that it read.
func readBlocks(store storage.Store, fromHeight uint64) (reply protocol.FinalizedBlocks, byteCount int, err error) {
	var blocks []protocol.Block
	var decodeErr error
	err = store.Scan(storage.MakeKey(Prefix, fromHeight), []byte{Prefix + 1}, func(_, value []byte) bool {
		var record Record
		decodeErr = wire.Decode(value, &record)
		if decodeErr != nil || len(blocks) > 0 && record.Block.Header.Height != blocks[len(blocks)-1].Header.Height+1 {
			return false
		}
		blocks, byteCount = append(blocks, record.Block), byteCount+len(value)
		if record.Finalization == nil {
			return len(blocks) < maxReplyBlocks && byteCount < maxReplyBytes
		}
		reply = protocol.FinalizedBlocks{Blocks: blocks, Finalization: *record.Finalization}
		return len(blocks) < targetReplyBlocks && byteCount < targetReplyBytes
	})
	return reply, byteCount, cmp.Or(err, decodeErr)
}
