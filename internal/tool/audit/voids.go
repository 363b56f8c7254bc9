package audit

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// voidChecker compares the voided set of each result with the decisions of the chain, which are
// complete when a later block records a seal at or above the result's height.
type voidChecker struct {
	// chainState is that of the latest block, and pending holds the sets above its SealedHeight.
	chainState protocol.ChainState
	pending    []bitmap.Bitmap
	// startHeight is the height before the first block. The sets up to it are not compared.
	startHeight uint64
}

// addHeight takes the next block and the voided set of its result.
func (v *voidChecker) addHeight(block *protocol.BlockHeader, voided bitmap.Bitmap) error {
	for height := max(v.chainState.SealedHeight, v.startHeight) + 1; height <= block.ChainState.SealedHeight && len(v.pending) > 0; height++ {
		expected := v.chainState.GetVoided(height)
		if v.chainState.EndHeight > 0 {
			// The blocks after the end of an epoch may have voided more, and they are not in the ledger.
			expected = expected.Union(v.pending[0])
		}
		if !v.pending[0].Equal(expected) {
			return fmt.Errorf("the result of height %d voids batches %v, expected the chain's %v",
				height, slices.Collect(v.pending[0].All()), slices.Collect(expected.All()))
		}
		v.pending = v.pending[1:]
	}
	v.chainState, v.pending = block.ChainState, append(v.pending, voided)
	return nil
}
