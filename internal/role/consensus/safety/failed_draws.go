package safety

import (
	"math"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// voidingBlock is a finalized block with voids, for which the node has not voted to settle the charge.
type voidingBlock struct {
	height, voidedHeight uint64
	// sharedHeight is that of the Commitments when the block was finalized.
	sharedHeight uint64
}

// SettleVoids is called for each new tip, before the node shares a draw on it. It returns the result of TakeSettlements.
func (c *Commitments) SettleVoids(chain Chain, tip *protocol.Block) []protocol.Decision {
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
	c.unsettled = append(c.unsettled, voidingBlock{tip.Header.Height, voidedHeight, c.sharedHeight})
	c.sharedHeight = min(c.sharedHeight, voidedHeight-1)
	return c.TakeSettlements(chain)
}

// TakeSettlements returns each SettleDraws decision for which the node may vote once, lowest first. Their counts are 0 or a power of two, so
// that nodes agree on one. They wait for Start, before which the node does not know through which height it may have forgotten shares.
func (c *Commitments) TakeSettlements(chain Chain) (settlements []protocol.Decision) {
	if !c.isStarted {
		return nil
	}
	for _, block := range c.unsettled {
		for count := 0; count < chain.ChainState.Draws.GetChargedHeights(block.height); count = max(1, 2*count) {
			if max(block.sharedHeight, c.throughHeight) < block.voidedHeight+uint64(count) {
				settlements = append(settlements, protocol.Decision{Kind: protocol.SettleDraws, Height: block.height, Index: count})
			}
		}
	}
	c.unsettled = nil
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
