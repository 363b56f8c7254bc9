package aggregation

import (
	"math"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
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
	// An excess backlog of backlogIntervals report intervals divides a weight by e. That time must be well above the
	// delay from a report to the draw, or the weight would oscillate.
	backlogIntervals = 4
	// A check is short up to 1/shortCheckDivisor of a report interval, so that it ends before the next block arrives.
	shortCheckDivisor = 5
	// With spare capacity, a result replaces up to 1/maxOutlierDivisor of the verifiers for a weight of at most
	// maxOutlierWeight. Without, it replaces up to 1/minOutlierDivisor for the least weight, which covers f false reports.
	maxOutlierWeight, maxOutlierDivisor, minOutlierDivisor = protocol.FullWeight / 4, 8, 32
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
	retained := min(s.getRetainedShare(now), (maxSampleCount-1)/max(s.count, 1))
	s.sum = retained*s.sum + math.Log(r.computeRatio(duration))
	s.count, s.updatedAt = retained*s.count+1, now
}

// getSlowdown returns the mean ratio. It includes one sample of 1, so it returns to 1 without checks.
func (s *speed) getSlowdown(now time.Time) float64 {
	retained := s.getRetainedShare(now)
	return math.Exp(retained * s.sum / (retained*s.count + 1))
}

// reference holds the reports of the typical verifier. Weights are relative to it, so a general backlog lowers none.
type reference struct{ interval, check, backlog time.Duration }

// computeRatio returns the factor by which check exceeds the typical one.
func (r reference) computeRatio(check time.Duration) float64 {
	padding := r.interval / paddingDivisor
	return float64(check+padding) / float64(r.check+padding)
}

func (r reference) isShort() bool { return r.check <= r.interval/shortCheckDivisor }

// computeWeight returns a positive weight for a verifier that reports check and backlog. slowdown sets it in advance,
// and the backlog corrects it. The speed is squared, because a slower verifier needs a lower utilization to answer as
// early as the others.
func (r reference) computeWeight(slowdown float64, check, backlog time.Duration) int {
	excess := max(backlog-r.backlog*3/2-2*r.check, 0)
	if excess > r.interval/4 && r.isShort() {
		slowdown = max(slowdown, r.computeRatio(check)) // The others can take the load, so one check is evidence enough.
	}
	relativeSpeed := min(maxFullSlowdown/slowdown, 1)
	share := relativeSpeed * relativeSpeed * math.Exp(-float64(excess)/float64(backlogIntervals*r.interval))
	if share > minFullShare {
		return protocol.FullWeight
	}
	return max(int(math.Ceil(share*protocol.FullWeight)), 1)
}

// listOutliers returns the verifiers of a very low weight that take part in a result with demoted. It returns nil if
// they are too many, because each replaced one costs about three checks.
func (a *assessment) listOutliers(demoted bitmap.Bitmap) (outliers bitmap.Bitmap) {
	count := len(a.weights)
	maxWeight, maxCount := 1, max(count/minOutlierDivisor, 1)
	freeCount := min(peer.ComputeFaultBound(count)-a.failed.Count()-a.restingCount, count/maxOutlierDivisor)
	if freeCount > maxCount && a.reference.isShort() {
		maxWeight, maxCount = maxOutlierWeight, freeCount
	}
	for verifier, weight := range a.weights {
		if weight > 0 && weight <= maxWeight && !demoted.Has(verifier) {
			outliers.Set(verifier)
		}
	}
	if outliers.Count() > maxCount {
		return nil
	}
	return outliers
}
