package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/scheduling"
)

func TestDemandMeterReportsRecentResultsWhileVerifiersHaveAQueue(t *testing.T) {
	var meter demandMeter
	startedAt := time.Unix(1e9, 0)
	// A transaction takes 10 ms at a ByteTimeNs of 10,000, so 10 verifiers finish 1,000 per second.
	meter.addSample(demandSample{startedAt, 360, 360_000})
	meter.addSample(demandSample{startedAt.Add(rateWindow / 2), 360, 360_000})
	for _, step := range []struct {
		elapsed                                           time.Duration
		queueMs, expectedArrivalRate, expectedServiceRate int
	}{{rateWindow / 2, 0, 0, 0}, {rateWindow / 2, 40, 1200, 1000}, {rateWindow, 40, 600, 1000}, {2 * rateWindow, 40, 0, 0}} {
		arrivalRate, serviceRate := meter.measureRates(startedAt.Add(step.elapsed), scheduling.Capacity{ReportingCount: 10, QueueMs: step.queueMs, ByteTimeNs: 10_000})
		require.InDelta(t, step.expectedArrivalRate, arrivalRate, 1, "%+v", step)
		require.InDelta(t, step.expectedServiceRate, serviceRate, 1, "%+v", step)
	}
}
