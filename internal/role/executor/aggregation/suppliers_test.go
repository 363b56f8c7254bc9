package aggregation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/wire/bitmap"
)

// reviewSupplier returns the lag of supplier 1. The allowance is 100 ms, and 175 ms for a supplier without an approval.
func (r *testResult) reviewSupplier(nowMs int, queuedUntil time.Time, delayMs int) time.Duration {
	target := &aggregation{tally: r.tally, deadlines: r.deadlines}
	return target.reviewSupplier(afterMs(nowMs), 1, queuedUntil, reference{interval: 200 * time.Millisecond, delay: time.Duration(delayMs) * time.Millisecond})
}

func TestSupplierLagsWhileItsMedianIsLateAmongAll(t *testing.T) {
	r := newResultWithSecondSupplier(minCohortSize)
	r.approve(25, r.planned[:1])
	require.Negative(t, r.reviewSupplier(99, time.Time{}, 1000))
	require.Equal(t, 50*time.Millisecond, r.reviewSupplier(150, time.Time{}, 1000))
	r.approve(160, r.planned[:minCohortSize/2])
	require.Zero(t, r.reviewSupplier(170, time.Time{}, 1000))
}

func TestStoppedSupplierIsBypassedAtAnyLoadAndWithoutAMedian(t *testing.T) {
	r := newLargeResult(20, 200)
	r.approve(25, r.planned[200:])
	r.reviewSupplier(174, time.Time{}, 1000)
	require.Zero(t, r.review(174))
	r.reviewSupplier(175, time.Time{}, 1000)
	require.Equal(t, verdicts{reminders: r.planned[:200]}, r.review(175))

	hedges := r.tally.replaceFailed(bitmap.New(r.planned[0].verifier), false)
	r.deadlines.getPath = func(int) path { return path{supplier: 1} }
	r.deadlines.addHedge(afterMs(180), hedges[0])
	require.Equal(t, hedges[:1], r.review(180).reminders, "a hedge waits for the supplier again")
}

func TestQueuedPushesArePulledOnlyWithinTheBudget(t *testing.T) {
	for delayMs, expectedMs := range map[int]int{40: 100, 100: 140, 200: 1200} {
		r, pullMs := newLargeResult(20, 80), 0
		r.approve(25, r.planned[79:])
		for nowMs := 2000; nowMs > 0; nowMs -= 10 {
			r.deadlines.supplied[1].bypassedAt = time.Time{}
			if r.reviewSupplier(nowMs, afterMs(nowMs), delayMs); r.deadlines.supplied[1].isBypassed() {
				pullMs = nowMs
			}
		}
		require.Equal(t, expectedMs, pullMs, "delayMs=%d", delayMs)
	}
}
