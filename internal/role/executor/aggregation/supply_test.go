package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In these tests the allowance of all checks is 100 ms, and that of the second supplier at most 400 ms.

func TestQueuedPushesAreNotRemindedWhileTheirSupplierProgresses(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	for index, c := range r.planned[:minCohortSize] {
		nowMs := 80 + 40*index
		r.approve(nowMs, []check{c})
		require.Empty(t, r.review(nowMs+39).reminders)
	}
}

func TestPushesAreRemindedAMarginAfterTheLastProgress(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	r.approve(80, r.planned[:1])
	require.Empty(t, r.review(129).reminders)
	require.Equal(t, r.planned[1:minCohortSize], r.review(130).reminders)
}

func TestProgressOfAnEarlierResultDelaysRemindersUnlessItWasPulled(t *testing.T) {
	for _, isPulled := range []bool{false, true} {
		earlier, later := newResultWithSecondSupplier(minCohortSize), newResultWithSecondSupplier(minCohortSize)
		if isPulled {
			earlier.review(100)
		}
		earlier.approve(110, earlier.planned[:1])
		later.deadlines.inheritProgress(earlier.deadlines)
		require.Equal(t, isPulled, len(later.review(120).reminders) > 0)
	}
}

func TestProgressDelaysRemindersByABoundedTime(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	r.approve(390, r.planned[:1])
	require.Equal(t, r.planned[1:minCohortSize], r.review(400).reminders)
}

func TestSupplierLagsWhileItsMedianIsLateAmongAll(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	require.Negative(t, r.deadlines.getSupplierLag(afterMs(99), 1))
	require.Equal(t, 50*time.Millisecond, r.deadlines.getSupplierLag(afterMs(150), 1))
	require.Zero(t, r.deadlines.getSupplierLag(afterMs(150), 0))
	r.approve(160, r.planned[:minCohortSize/2])
	require.Zero(t, r.deadlines.getSupplierLag(afterMs(170), 1))
}
