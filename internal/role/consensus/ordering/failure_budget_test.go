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
		// A block and its child are late, also while only faulty leaders propose placeholders.
		budget.chargeDelay(tipHeight)
		budget.chargeDelay(tipHeight)
	}
	require.Equal(t, []uint64{0, pauseHeights, 2 * pauseHeights, heightsPerToken, 2 * heightsPerToken}, failedHeights)
}
