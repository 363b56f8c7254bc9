package simplex

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
)

// maxPendingBlocks bounds the blocks of closed views that wait for their ancestors in a catch-up.
const maxPendingBlocks = 1024

// pendingBlock is a block that is not in the finalized chain, and whose payload matches its header.
type pendingBlock struct {
	*protocol.Block
	id        protocol.Hash
	arrivedAt time.Time
	stored    bool
	// verified is true once this node found the block valid on top of valid ancestors.
	verified bool
}

func (b *pendingBlock) makeKey() []byte {
	return append(storage.MakeKey(blockTable, b.Header.View), b.id[:]...)
}

func (e *Engine) addBlock(id protocol.Hash, block *protocol.Block) *pendingBlock {
	if e.blocks[id] == nil {
		e.blocks[id] = &pendingBlock{Block: block, id: id, arrivedAt: e.env.Now()}
	}
	return e.blocks[id]
}

// listBranch returns the blocks from the child of the tip to the block with id. If the branch is
// not complete, missing is the highest unknown block, or zero if the branch conflicts with the tip.
func (e *Engine) listBranch(id protocol.Hash) (branch []*protocol.Block, missing protocol.Hash, complete bool) {
	for id != e.Chain.GetTipID() {
		if len(branch) > 0 && branch[len(branch)-1].Header.Height <= e.Chain.GetTip().Height+1 {
			return nil, protocol.Hash{}, false
		}
		pending := e.blocks[id]
		if pending == nil {
			return nil, id, false
		}
		branch, id = append(branch, pending.Block), pending.Header.Parent
	}
	slices.Reverse(branch)
	return branch, protocol.Hash{}, true
}

// getHead returns the header of the last block of a complete branch.
func (e *Engine) getHead(branch []*protocol.Block) *protocol.BlockHeader {
	if len(branch) == 0 {
		return e.Chain.GetTip()
	}
	return &branch[len(branch)-1].Header
}

// storeBranch writes the block with id and its pending ancestors, so that every voter can serve
// them after all nodes lose power. The sync of the vote makes them durable.
func (e *Engine) storeBranch(id protocol.Hash) {
	var batch storage.Batch
	for pending := e.blocks[id]; pending != nil && !pending.stored; pending = e.blocks[pending.Header.Parent] {
		pending.stored = true
		batch.Set(pending.makeKey(), chain.EncodeRecord(pending.Block))
	}
	e.applyBatch(&batch)
}

// commitBlocks appends the finalized branch to the chain once all its blocks are known.
func (e *Engine) commitBlocks() {
	if e.finalized.View <= e.Chain.GetTip().View {
		return
	}
	branch, _, complete := e.listBranch(e.finalized.BlockID)
	if !complete {
		e.pruneBlocks()
		return
	}
	for pending := e.blocks[e.finalized.BlockID]; pending != nil; pending = e.blocks[pending.Header.Parent] {
		e.metrics.finalization.Observe(e.env.Now().Sub(pending.arrivedAt))
	}
	e.appendBlocks(branch, e.finalized.Quorum)
}

func (e *Engine) appendBlocks(blocks []*protocol.Block, finalization protocol.QuorumSignature) {
	if err := e.Chain.Append(blocks, finalization); err != nil {
		e.env.Fail(err)
		return
	}
	if pending := e.blocks[e.Chain.GetTipID()]; pending != nil {
		e.tipArrivedAt = pending.arrivedAt
	}
	if len(blocks[len(blocks)-1].Payload.Batches) > 0 {
		e.lastBusyID = e.Chain.GetTipID()
	}
	e.OnFinalized(blocks)
	e.metrics.height.Set(float64(e.Chain.GetTip().Height))
	e.pruneBlocks()
}

// pruneBlocks drops the blocks that the tip supersedes and, beyond maxPendingBlocks, the oldest
// blocks of closed views.
func (e *Engine) pruneBlocks() {
	sorted := slices.SortedFunc(maps.Values(e.blocks), func(a, b *pendingBlock) int {
		return cmp.Or(cmp.Compare(a.Header.View, b.Header.View), bytes.Compare(a.id[:], b.id[:]))
	})
	var batch storage.Batch
	for _, pending := range sorted {
		isExcess := len(e.blocks) > maxPendingBlocks && pending.Header.View < e.finalized.View
		if pending.Header.View > e.Chain.GetTip().View && !isExcess {
			break
		}
		delete(e.blocks, pending.id)
		if pending.stored {
			batch.Delete(pending.makeKey())
		}
	}
	e.applyBatch(&batch)
}
