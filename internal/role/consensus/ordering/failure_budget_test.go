package ordering

import (
	"testing"
	"time"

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
		startTime := time.Unix(int64(tipHeight), 0)
		budget.chargeDelay(startTime, startTime.Add(200*time.Millisecond), tipHeight)
		budget.chargeDelay(startTime.Add(50*time.Millisecond), startTime.Add(250*time.Millisecond), tipHeight)
	}
	require.Equal(t, []uint64{0, 1, 2, heightsPerToken, 2 * heightsPerToken}, failedHeights)
}
