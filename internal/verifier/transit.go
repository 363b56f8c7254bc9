package verifier

import (
	"time"
)

// baselineSampleCount is the number of pushes after which the older half of a baseline is forgotten, so
// that it follows a step of either clock.
const baselineSampleCount = 128

// transitMeter measures how much longer than the fastest recent one a push from one executor takes. The
// difference cancels the offset between the two clocks and the distance.
type transitMeter struct {
	// minima holds the shortest transit of the current and of the previous baselineSampleCount pushes.
	minima      [2]time.Duration
	sampleCount int
}

// addSample returns the excess of transit, which is the own clock's time of arrival less the executor's of departure.
func (m *transitMeter) addSample(transit time.Duration) (excess time.Duration) {
	if m.sampleCount == 0 {
		m.minima[0] = transit
	}
	if m.sampleCount%baselineSampleCount == 0 {
		m.minima = [2]time.Duration{transit, m.minima[0]}
	}
	m.sampleCount++
	m.minima[0] = min(m.minima[0], transit)
	return transit - min(m.minima[0], m.minima[1])
}
