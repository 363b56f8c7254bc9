package admission

import (
	"math"
	"time"
)

const (
	// rateMemory is the time constant of the current seal rates.
	rateMemory = 2 * time.Second
	// minMeasuredTime keeps a single seal from giving an arbitrarily high rate.
	minMeasuredTime = 100 * time.Millisecond
)

// rateMeter is an exponentially weighted rate over selected intervals. The other intervals only reduce
// the weight of what it holds, so a new measurement replaces an old one at once.
type rateMeter struct {
	count, seconds float64
	// pendingCount is that of the current interval.
	pendingCount int
}

func computeDecay(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

func (m *rateMeter) endInterval(elapsed, memory time.Duration, isMeasured bool) {
	decay := computeDecay(elapsed, memory)
	if m.count, m.seconds = m.count*decay, m.seconds*decay; isMeasured {
		m.count, m.seconds = m.count+float64(m.pendingCount), m.seconds+elapsed.Seconds()
	}
	m.pendingCount = 0
}

func (m *rateMeter) getRate() float64 { return m.count / max(m.seconds, minMeasuredTime.Seconds()) }
