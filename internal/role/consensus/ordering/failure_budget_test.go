package ordering

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailuresAreBoundedByFinalizedBlocks(t *testing.T) {
	var budget failureBudget
	var failedHeights []uint64
	const firstHeight = 100 * heightsPerToken
	for tipHeight := uint64(firstHeight); tipHeight <= firstHeight+2*heightsPerToken; tipHeight++ {
		if budget.hasToken(tipHeight) {
			failedHeights = append(failedHeights, tipHeight-firstHeight)
		}
		// A block is late and then replaced, also while only faulty leaders propose placeholders.
		budget.chargeBlock(tipHeight+1, tipHeight)
		budget.chargeBlock(tipHeight+1, tipHeight)
	}
	require.Equal(t, []uint64{0, 1, 2, heightsPerToken, 2 * heightsPerToken}, failedHeights)
}
