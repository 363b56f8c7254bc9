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
	// Up to maxFullSlowdown, a verifier keeps its full weight. Each one that rests lengthens the samples of all.
	maxFullSlowdown = 1.25
	// A share above minFullShare counts as full, so that noise lowers no weight.
	minFullShare = 0.8
	// An excess backlog of backlogDelays median delays divides a weight by e. That time is at least half a report
	// interval, and at most maxBacklogTimeIntervals. Near the capacity it is thus well above the time from a report to
	// the draw, or the weight would oscillate. An oscillation costs nothing while the others can take the work.
	backlogDelays, maxBacklogTimeIntervals = 4, 4
	// A verifier returns with returnSampleRate samples of returnSlowdown for each second of its ejection.
	returnSampleRate, returnSlowdown = 2, 8
	// The checks of a verifier of at most maxSlowWeight are hedged at the draw.
	maxSlowWeight = protocol.FullWeight / 4
)

// speed averages the logarithm of the ratio between the checks of one verifier and the reference. It has no clock.
type speed struct {
	sum, count float64
	updatedAt  time.Time
}

func (s *speed) getRetainedShare(now time.Time) float64 {
	return math.Exp(-max(now.Sub(s.updatedAt), 0).Seconds() / sampleLifetime.Seconds())
}

// addSample records a check that took duration.
func (s *speed) addSample(now time.Time, duration time.Duration, r reference) {
	if r.check == 0 || now.Before(s.updatedAt) {
		return
	}
	retained := min(s.getRetainedShare(now), (maxSampleCount-1)/max(s.count, 1))
	s.sum = retained*s.sum + math.Log(r.computeRatio(duration))
	s.count, s.updatedAt = retained*s.count+1, now
}

// resetForReturn makes the weight low after an ejection, so that no block waits for the verifier to miss again.
func (s *speed) resetForReturn(now time.Time, ejection time.Duration) {
	s.count = min(returnSampleRate*ejection.Seconds(), maxSampleCount)
	s.sum, s.updatedAt = s.count*math.Log(returnSlowdown), now.Add(ejection)
}

// getSlowdown returns the mean ratio. It includes one sample of 1, so it returns to 1 without checks.
func (s *speed) getSlowdown(now time.Time) float64 {
	retained := s.getRetainedShare(now)
	return math.Exp(retained * s.sum / (retained*s.count + 1))
}

// reference holds the reports of the typical verifier. Weights are relative to it, so a general backlog lowers none.
type reference struct {
	interval, check, backlog time.Duration
	// delay is that of the median check, with its push and its wait.
	delay time.Duration
	// load is the used share of the verifiers' capacity, from 0 to 1.
	load float64
}

// computeRatio returns the factor by which check exceeds the typical one.
func (r reference) computeRatio(check time.Duration) float64 {
	padding := r.interval / paddingDivisor
	return float64(check+padding) / float64(r.check+padding)
}

// computeWeight returns a positive weight for a verifier with backlog. slowdown sets it in advance,
// and the backlog corrects it. The speed is squared, because a slower verifier needs a lower utilization to answer as
// early as the others.
func (r reference) computeWeight(slowdown float64, backlog time.Duration) int {
	excess := max(backlog-r.backlog*3/2-2*r.check, 0)
	relativeSpeed := min(maxFullSlowdown/slowdown, 1)
	backlogTime := min(max(backlogDelays*r.delay, r.interval/2), maxBacklogTimeIntervals*r.interval)
	share := relativeSpeed * relativeSpeed * math.Exp(-float64(excess)/float64(backlogTime))
	if share > minFullShare {
		return protocol.FullWeight
	}
	weight := max(int(math.Ceil(share*protocol.FullWeight)), 1)
	if weight <= maxSlowWeight && r.load < maxSpareLoad {
		return 1 // Its checks would be hedged, and the others can take them.
	}
	return weight
}
