package blocktable

import (
	"cmp"
	"fmt"
	"slices"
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
	// maxGapBlocks bounds the blocks that a reply takes from a GapReader. A consensus node that resumes the chain needs
	// those in which an unexpired batch may have been ordered.
	maxGapBlocks = 2 * protocol.MaxBatchLifetime
)

// GapReader returns the finalized block at a height that the store may lack, or nil. It runs off the loop.
type GapReader func(height uint64) *protocol.Block

// StartServer answers the BlockRequest of senders from store, one request at a time for each peer. A reply
// has no gap. It begins with the lowest stored block from the requested height on, or with its ancestors from
// readGap, which may be nil.
func StartServer(env node.Env, store storage.Store, getTipHeight func() uint64, readGap GapReader, senders ...peer.Role) {
	requests := node.NewRequestQueue(env, func(sender peer.ID, request *protocol.BlockRequest) time.Duration {
		reply, byteCount, err := readBlocks(store, max(request.FromHeight, 1))
		if err != nil {
			env.Fail(fmt.Errorf("read blocks from height %d: %w", request.FromHeight, err))
		} else if len(reply.Blocks) > 0 {
			if readGap != nil {
				byteCount = prependAncestors(&reply, byteCount, request.FromHeight, readGap)
			}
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

// prependAncestors extends a non-empty reply of byteCount bytes down to fromHeight, as far as readGap and the limits
// allow, and returns its new size. The finalization of reply proves the ancestors too.
func prependAncestors(reply *protocol.FinalizedBlocks, byteCount int, fromHeight uint64, readGap GapReader) int {
	var ancestors []protocol.Block
	maxCount := min(maxGapBlocks, maxReplyBlocks-len(reply.Blocks))
	for child := &reply.Blocks[0].Header; child.Height > max(fromHeight, 1) && len(ancestors) < maxCount && byteCount < maxReplyBytes; {
		parent := readGap(child.Height - 1)
		if parent == nil || parent.Header.ComputeID() != child.Parent {
			break
		}
		ancestors, byteCount, child = append(ancestors, *parent), byteCount+len(wire.Encode(parent)), &parent.Header
	}
	slices.Reverse(ancestors)
	reply.Blocks = append(ancestors, reply.Blocks...)
	return byteCount
}
