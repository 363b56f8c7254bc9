package admission

import (
	"math"
	"time"
)

const (
	// queueingTarget is the time that the limit adds to the unloaded wait.
	queueingTarget = 700 * time.Millisecond
	// maxNetworkLatency is the unloaded wait between continents, without the wait for blocks.
	maxNetworkLatency = 800 * time.Millisecond
	// memory is the time constant with which an unconfirmed rate or latency is forgotten.
	memory = 20 * time.Second
)

// sample describes the wait of one transaction.
type sample struct {
	wait time.Duration
	// ownCount and networkCount are the transactions of this gateway and of all that were sealed during wait.
	ownCount, networkCount int
	// interval is the longer of wait and the time over which those were admitted. A burst of seals after a
	// stall thus shows no higher rate than the pipeline had to sustain.
	interval time.Duration
}

// estimator derives the limit from samples. It has no clock.
type estimator struct {
	// rate is the gateway's part of the capacity, in transactions per second.
	rate, minRate float64
	// networkRate is the average seal rate of all gateways, and normalRate its recent peak while waits were short.
	networkRate, normalRate float64
	// latency is the wait in a pipeline without a backlog. It exceeds getMaxLatency only after a smaller backlog
	// has failed to shorten the wait.
	latency, minLatency time.Duration
	// deficit is the time by which seals are behind normalRate, and stallTime the part of the current wait that
	// deficits have caused. More load never lowers the seal rate, so an overload causes none.
	deficit, stallTime time.Duration
	// lastWait is that of the latest sample.
	lastWait time.Duration
	// peak is the sample with the largest backlog since a wait last met the target.
	peak sample
}

func (e *estimator) getRate() float64 { return max(e.rate, e.minRate) }

func (e *estimator) getMaxLatency() time.Duration { return e.minLatency + maxNetworkLatency }

func (e *estimator) isNormal(wait time.Duration) bool { return wait < e.latency+congestionTime/2 }

// getExpectedWait returns the wait that the load does not cause.
func (e *estimator) getExpectedWait() time.Duration { return e.latency + max(e.stallTime, e.deficit) }

// getTargetWait leaves room for the rate to grow by half in each round trip, at any latency.
func (e *estimator) getTargetWait() time.Duration {
	return e.getExpectedWait() + max(queueingTarget, e.latency/2)
}

// computeLimit returns the number of transactions in flight that gives the target wait.
func (e *estimator) computeLimit() int {
	return int(e.getRate() * e.getTargetWait().Seconds())
}

// recordSeals takes the transactions that the network sealed in elapsed, after which transactions wait for age.
func (e *estimator) recordSeals(elapsed time.Duration, sealedCount int, age time.Duration) {
	increase := float64(sealedCount) / queueingTarget.Seconds()
	e.networkRate = e.networkRate*computeDecay(elapsed, queueingTarget) + increase
	if sealedCount > 0 && e.isNormal(age) {
		// The average is half of increase too high just after a seal.
		e.normalRate = max(e.normalRate, e.networkRate-increase/2)
	}
	sealedSeconds := float64(sealedCount) / max(e.normalRate, 1)
	maxDeficit := max(min(age, maxWait-queueingTarget)-e.latency, 0)
	e.deficit = min(max(e.deficit+elapsed-time.Duration(sealedSeconds*float64(time.Second)), 0), maxDeficit)
	// A gap that a large block has made up for was no stall.
	if sealedCount > 0 {
		e.stallTime = max(e.stallTime, e.deficit)
	}
	e.stallTime = min(e.stallTime, maxDeficit)
}

// forgetStall applies during refusals, when no stall may lengthen the wait.
func (e *estimator) forgetStall() { e.deficit, e.stallTime = 0, 0 }

// computeDecay bounds elapsed, because the time of a stall or of an idle gateway makes nothing obsolete.
func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-min(elapsed, queueingTarget).Seconds() / timeConstant.Seconds())
}

// recordSample takes the sample of the oldest of sealedCount transactions, elapsed after the previous one.
func (e *estimator) recordSample(s sample, sealedCount int, elapsed time.Duration) {
	e.lastWait = s.wait
	decay := computeDecay(elapsed, memory)
	rate := float64(s.ownCount) / s.interval.Seconds()
	// A wait within the target may only show a lack of demand. Longer ones move the rate half of the way to their
	// samples in each round trip.
	if s.wait > e.getTargetWait() {
		e.rate += (rate - e.rate) * float64(sealedCount) / float64(s.ownCount) / 2
	}
	e.rate = max(e.rate*decay, rate)
	// Only a wait that shows no stall at all proves that the load has fallen.
	if s.wait < e.latency+congestionTime/4 {
		e.normalRate *= computeDecay(elapsed, maxWait)
	}
	e.updateLatency(s, decay)
}

// updateLatency follows a shorter wait at once, and a longer one slowly. A latency above the target would
// shrink the limit without end, so it is adopted once half of the backlog has waited about as long.
func (e *estimator) updateLatency(s sample, decay float64) {
	isCongested := s.wait > e.latency+congestionTime
	switch {
	case !isCongested && e.latency < e.getMaxLatency():
		e.latency = min(s.wait-time.Duration(float64(s.wait-e.latency)*decay), e.getMaxLatency())
	case isCongested && e.latency > e.getMaxLatency():
		// An overload has no unloaded wait that could correct an adopted latency.
		e.latency = time.Duration(float64(e.latency) * decay)
	}
	e.latency = max(min(e.latency, s.wait), e.minLatency)
	switch {
	case s.wait <= e.latency+queueingTarget:
		e.peak = sample{}
	case s.networkCount <= e.peak.networkCount && s.networkCount > e.peak.networkCount/2:
	case s.networkCount >= e.peak.networkCount || s.wait <= max(e.peak.wait*3/4, e.getTargetWait()):
		e.peak = s
	default:
		e.latency = min(s.wait, maxWait)
		e.rate = max(e.rate, float64(e.peak.ownCount)/e.peak.interval.Seconds())
		e.peak = sample{}
	}
}
