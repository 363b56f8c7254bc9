package executor

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/scheduling"
)

// demandSample is one drawn result. byteCount is the chunk data of all its base checks.
type demandSample struct {
	drawnAt                     time.Time
	transactionCount, byteCount int
}

// demandMeter compares the results drawn in the last rateWindow with the speed that the verifiers report.
type demandMeter struct{ samples []demandSample }

func (m *demandMeter) addSample(sample demandSample) {
	m.dropOldSamples(sample.drawnAt)
	m.samples = append(m.samples, sample)
}

func (m *demandMeter) dropOldSamples(now time.Time) {
	m.samples = slices.DeleteFunc(m.samples, func(sample demandSample) bool { return now.Sub(sample.drawnAt).Abs() >= rateWindow })
}

// measureRates returns the verifiers' transactions per second, or 0 unless the median verifier has a queue.
// Its reported speed otherwise omits the contention among the verifiers of a machine.
func (m *demandMeter) measureRates(now time.Time, capacity scheduling.Capacity) (arrivalRate, serviceRate uint32) {
	m.dropOldSamples(now)
	var transactionCount, workSeconds float64
	for _, sample := range m.samples {
		transactionCount += float64(sample.transactionCount)
		workSeconds += float64(sample.byteCount) * time.Duration(capacity.ByteTimeNs).Seconds()
	}
	if capacity.QueueMs == 0 || workSeconds == 0 {
		return 0, 0
	}
	return uint32(transactionCount / rateWindow.Seconds()), uint32(min(transactionCount*float64(capacity.ReportingCount)/workSeconds, math.MaxUint32))
}

const rateWindow = 600 * time.Millisecond
