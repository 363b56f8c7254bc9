package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailuresAreBoundedByFinalizedBlocks(t *testing.T) {
	var budget failureBudget
	var failedHeights []uint64
	const firstHeight = 100 * creditHeights
	for tipHeight := uint64(firstHeight); tipHeight <= firstHeight+2*creditHeights; tipHeight++ {
		if budget.hasCredit(tipHeight) {
			failedHeights = append(failedHeights, tipHeight-firstHeight)
		}
		// A block is late and then replaced, also while only faulty leaders propose placeholders.
		budget.chargeBlock(tipHeight+1, tipHeight)
		budget.chargeBlock(tipHeight+1, tipHeight)
	}
	require.Equal(t, []uint64{0, 1, 2, creditHeights, 2 * creditHeights}, failedHeights)
}
