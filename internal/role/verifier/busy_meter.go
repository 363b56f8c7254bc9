package verifier

import (
	"math"
	"time"
)

// busyMeter measures the share of the time with a needed check in progress.
type busyMeter struct {
	// window is the time constant of share.
	window       time.Duration
	updatedAt    time.Time
	share        float64
	runningCount int
}

// addChecks changes the number of checks in progress.
func (m *busyMeter) addChecks(now time.Time, change int) {
	retained := math.Exp(-max(now.Sub(m.updatedAt), 0).Seconds() / m.window.Seconds())
	m.updatedAt = now
	m.share *= retained
	if m.runningCount > 0 {
		m.share += 1 - retained
	}
	m.runningCount += change
}

func (m *busyMeter) getPercent(now time.Time) uint8 {
	m.addChecks(now, 0)
	return uint8(100 * m.share)
}
