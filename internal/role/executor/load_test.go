package executor

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
)

func TestQueueMeterUsesTheRateSinceTheQueueWasEmpty(t *testing.T) {
	var meter queueMeter
	for index, step := range []struct {
		progress   execution.Progress
		expectedMs int64
	}{
		{execution.Progress{WaitingCount: 1000}, 0},
		// Without progress, the estimate is bounded by maxExtrapolation.
		{execution.Progress{WaitingCount: 1000}, 300},
		{execution.Progress{WaitingCount: 500, ServedCount: 500}, 200},
		{execution.Progress{ServedCount: 1000}, 0},
		{execution.Progress{WaitingCount: 100, ServedCount: 1000}, 0},
		{execution.Progress{WaitingCount: 100, ServedCount: 2000}, 10},
		// A rollback lowers the count.
		{execution.Progress{WaitingCount: 2000, ServedCount: 100}, 0},
	} {
		now := time.Unix(1e9, 0).Add(time.Duration(index) * 100 * time.Millisecond)
		if queueTime := meter.measureQueueTime(now, step.progress); queueTime.Milliseconds() != step.expectedMs {
			t.Errorf("step %d, %+v: queue time=%s", index, step, queueTime)
		}
	}
}

func TestRateMeterReportsOnlyALastingQueue(t *testing.T) {
	var meter rateMeter
	for index, step := range []struct{ hasQueue, isReported bool }{
		{false, false}, {true, false}, {true, true}, {true, true}, {false, false}, {true, false}, {true, true},
	} {
		now := time.Unix(1e9, 0).Add(time.Duration(index) * rateWindow / 2)
		arrivalRate, serviceRate := meter.measureRates(now, step.hasQueue, execution.TaskCounts{Queued: 330 * uint64(index), Answered: 300 * uint64(index)})
		if step.isReported && (arrivalRate != 1100 || serviceRate != 1000) || !step.isReported && arrivalRate+serviceRate != 0 {
			t.Errorf("step %d, %+v: arrivalRate=%d serviceRate=%d, expected 1100 and 1000 if reported", index, step, arrivalRate, serviceRate)
		}
	}
}
