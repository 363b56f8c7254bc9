package replica

import (
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
)

// A node's own heights are of another ledger if it has followed a clone, or if the operators have given them up. It finds that
// out from a block or seal of the network at or below its height (checkOwnChain), from the parent of the next height
// (ledger.commitBlocks) or, after a snapshot, from the trace (ancestry.Store.AddAncestors).

// makeOtherLedgerError returns the error that stops a node whose result at height the network contradicts, as cause describes.
func makeOtherLedgerError(height uint64, cause error) error {
	return fmt.Errorf("the node's own result of height %d is of another ledger with this genesis: empty its data directory: %w", height, cause)
}

// checkOwnChain returns an error if the follower's tip or seal contradicts the committed heights.
func (c *core) checkOwnChain() error {
	own, tip, latest := &c.ledger.seal.Header, c.follower.GetTip(), c.follower.GetLatestSeal().Header
	switch {
	case own.Height == 0:
	case tip.Height <= own.Height && tip.TimeMs > own.TimeMs:
		return makeOtherLedgerError(own.Height, fmt.Errorf("the network has finalized height %d at a later time", tip.Height))
	case latest.Height == own.Height && latest.ComputeID() != own.ComputeID():
		return makeOtherLedgerError(own.Height, fmt.Errorf("the network has sealed %s", latest.ComputeID()))
	case latest.Height < own.Height && errors.Is(c.ledger.ancestry.CheckResult(&latest), ancestry.ErrOtherChain):
		return makeOtherLedgerError(latest.Height, fmt.Errorf("the network has sealed %s", latest.ComputeID()))
	}
	return nil
}

// updateUnlinkedHeights follows each snapshot and each step of the tracer. A height is linked if parent IDs lead to it from the
// node's seal or from the end of its epoch. The commits have checked those of the blocks that reach the seal without a gap.
func (c *core) updateUnlinkedHeights() {
	sealedHeight := c.ledger.getHeight()
	gaps := heights.MakeSet(1, sealedHeight).RemoveRanges(c.ledger.ancestry.GetStored()...)
	if local := c.ledger.store.ListStoredHeights(); len(local) > 0 && local[len(local)-1].Last == sealedHeight {
		gaps = gaps.RemoveRanges(local[len(local)-1])
	}
	var unlinked heights.Set
	for _, gap := range gaps {
		unlinked = unlinked.AddRange(heights.Range{First: c.config.Committee.FindByHeight(gap.First).GetBaseHeight() + 1, Last: gap.Last})
	}
	c.unlinkedHeights.Store(&unlinked)
}

// checkLinked returns err, or else an ancestry.ErrUnproven while the block at height, which a snapshot has skipped over, may be of another ledger.
func (r *Replica) checkLinked(height uint64, err error) error {
	if err == nil && r.unlinkedHeights.Load().ContainsRange(heights.Range{First: height, Last: height}) {
		return fmt.Errorf("read sealed block %d: %w: %w", height, segments.ErrUnavailable, ancestry.ErrUnproven)
	}
	return err
}

// GetBlock returns the sealed block at height for a client, who cannot check its lineage. Its error is that of Primary.GetBlock,
// or an ancestry.ErrUnproven until a trace has reached height. It is safe for concurrent use.
func (r *Replica) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	block, err := r.core.GetBlock(height)
	return block, r.checkLinked(height, err)
}

// GetHead is GetBlock, but may omit the Effects.
func (r *Replica) GetHead(height uint64) (*protocol.SealedBlock, error) {
	head, err := r.core.GetHead(height)
	return head, r.checkLinked(height, err)
}

// GetChunk is GetBlock for one chunk, without reading the others from the disk.
func (r *Replica) GetChunk(height uint64, chunkIndex int) (*protocol.SealRecord, *protocol.ChunkEffects, error) {
	record, effects, err := r.core.GetChunk(height, chunkIndex)
	return record, effects, r.checkLinked(height, err)
}
