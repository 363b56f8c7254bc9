package safety

import (
	"math"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// SettleVoids is called for each new tip, before the node shares a draw on it. It returns the SettleDraws decisions
// for which the node may vote, lowest first. Their counts are 0 or a power of two, so that nodes agree on one.
func (c *Commitments) SettleVoids(chain Chain, tip *protocol.Block) (settlements []protocol.Decision) {
	voidedHeight := uint64(math.MaxUint64)
	for _, certified := range tip.Payload.Decisions {
		if certified.Decision.Kind == protocol.VoidBatch {
			voidedHeight = min(voidedHeight, certified.Decision.Height)
		}
	}
	// A node that has the seal of voidedHeight may have shared draws on it, which the voids do not supersede.
	if voidedHeight > tip.Header.Height || voidedHeight <= chain.SealedHeight {
		return nil
	}
	sharedHeight := max(c.sharedHeight, c.throughHeight)
	c.sharedHeight = min(c.sharedHeight, voidedHeight-1)
	// Before Start, the node does not know through which height it may have forgotten shares.
	if !c.isStarted {
		return nil
	}
	for count := 0; count < chain.ChainState.Draws.GetChargedHeights(tip.Header.Height); count = max(1, 2*count) {
		if sharedHeight < voidedHeight+uint64(count) {
			settlements = append(settlements, protocol.Decision{Kind: protocol.SettleDraws, Height: tip.Header.Height, Index: count})
		}
	}
	return settlements
}

// findContradicted returns the executors that were counted toward another result than the sealed header for its input.
func (c *Commitments) findContradicted(header *protocol.ResultHeader) (executors bitmap.Bitmap) {
	sealedID := header.ComputeID()
	for key, resultID := range c.attempts[header.Height] {
		if resultID != sealedID && key == makeAttemptKey(key.executor, header) {
			executors.Set(key.executor)
		}
	}
	return executors
}

// Exclude counts executor toward no further result. isContradicted is true if this node has counted it toward a wrong one.
func (c *Commitments) Exclude(executor int, isContradicted bool) {
	c.excluded.Set(executor)
	if isContradicted {
		c.contradicted.Set(executor)
	}
}

// IsExcluded reports whether executor counts toward no further result.
func (c *Commitments) IsExcluded(executor int) bool { return c.excluded.Has(executor) }

// SetMissedHeightCount records the number of released heights whose attempts the node has not compared with a seal.
func (c *Commitments) SetMissedHeightCount(count int) { c.missedHeightCount = uint64(count) }
