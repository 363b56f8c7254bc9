package sealing

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// mayBeSealed reports whether height may have a seal that the node has forgotten, so that it must attest no batch there
// (I18). A drawn block needs no void, because f+1 executors have had its batches and those of its ancestors. The rule
// compares times, which exempts the blocks that replace a drawn one in a recovery.
func (t *heightTable) mayBeSealed(height uint64) bool {
	state := t.getHeight(height)
	switch {
	case state == nil || height <= t.provenHeight:
		return true
	case height > t.tip.Height:
		return t.tip.TimeMs < t.drawnTimeMs
	}
	block := t.loadBlock(state)
	return block == nil || block.Header.TimeMs <= t.drawnTimeMs
}

func (c *combiner) isCopied(height uint64) bool {
	return c.getCopiedHeight == nil || height <= c.getCopiedHeight()
}

// deferUntilVoidsCopied reports whether the vote for r must wait until f+1 executors have synced the later blocks that
// voided its batches (I18). The combiner cannot wait for those, because it need not have them.
func (v *voter) deferUntilVoidsCopied(r *resultState) bool {
	isDeferred := !v.combiner.isCopied(r.voidHeight)
	v.awaitsCopy = v.awaitsCopy || isDeferred
	return isDeferred
}

// deferUntilCopied reports whether the seal of resultID must wait until f+1 executors have synced its block (I18).
// Their notices take three message delays fewer than the votes, unless the block is empty.
func (c *combiner) deferUntilCopied(height uint64, resultID protocol.Hash) bool {
	if c.isCopied(height) {
		return false
	}
	c.deferred[height] = resultID
	return true
}

// combineDeferred combines the seals whose blocks have been synced since deferUntilCopied.
func (c *combiner) combineDeferred() {
	for _, height := range slices.Sorted(maps.Keys(c.deferred)) {
		resultID := c.deferred[height]
		delete(c.deferred, height)
		state := c.getHeight(height)
		if state != nil {
			c.combineVotes(state, resultID)
		}
	}
}
