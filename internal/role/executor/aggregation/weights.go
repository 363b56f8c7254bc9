package aggregation

import (
	"math"
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// A verifier's slowdown averages at most maxSampleCount checks, which fade with the time constant sampleLifetime.
	maxSampleCount, sampleLifetime = 16, 3 * time.Second
	// Each duration of a check counts 1/paddingDivisor of a report interval more, so that short ones are all equal.
	paddingDivisor = 40
	// An excess backlog of backlogIntervals report intervals divides a weight by e. A shorter time than the delay from
	// a report to the draw would make the weight oscillate.
	backlogIntervals = 2
)

// speed averages the logarithm of the ratio between the checks of one verifier and the reference. It has no clock.
type speed struct {
	sum, count float64
	updatedAt  time.Time
}

func (s *speed) getRetainedShare(now time.Time) float64 {
	return math.Exp(-now.Sub(s.updatedAt).Seconds() / sampleLifetime.Seconds())
}

// addSample records a check that took duration.
func (s *speed) addSample(now time.Time, duration time.Duration, r reference) {
	if r.check == 0 {
		return
	}
	retained, padding := min(s.getRetainedShare(now), (maxSampleCount-1)/max(s.count, 1)), r.interval/paddingDivisor
	s.sum = retained*s.sum + math.Log(float64(duration+padding)/float64(r.check+padding))
	s.count, s.updatedAt = retained*s.count+1, now
}

// getSlowdown returns the mean ratio. It includes one sample of 1, so it returns to 1 without checks.
func (s *speed) getSlowdown(now time.Time) float64 {
	retained := s.getRetainedShare(now)
	return math.Exp(retained * s.sum / (retained*s.count + 1))
}

// reference holds the reports of the typical verifier. Weights are relative to it, so a general backlog lowers none.
type reference struct{ interval, check, backlog time.Duration }

// computeWeight returns a positive weight. slowdown sets it in advance, and the backlog corrects it.
func (r reference) computeWeight(slowdown float64, backlog time.Duration) int {
	excess := max(backlog-r.backlog*3/2-2*r.check, 0)
	share := math.Pow(min(knobMargin/slowdown, 1), knobExponent) * math.Exp(-float64(excess)/float64(r.interval)/knobBacklog)
	return max(int(math.Ceil(share*protocol.FullWeight-0.25)), 1)
}
