package admission

import (
	"math"
	"time"
)

const (
	// The target wait is minTargetWait. In an overload or a likely one, it is the unloaded wait plus queueingTarget, because a long
	// backlog costs the verifiers capacity. It is at least latencyGain times the unloaded wait, or then overloadGain times,
	// so a limit below the capacity grows by that factor in each round trip.
	minTargetWait  = 1400 * time.Millisecond
	queueingTarget = 700 * time.Millisecond
	latencyGain    = 1.75
	overloadGain   = 1.5
	// A gateway's share of the seals shortens that target by up to shareBias, so the shares of busy gateways converge.
	shareBias = 150 * time.Millisecond
	// maxNetworkLatency is the unloaded wait between continents, without the wait for blocks.
	maxNetworkLatency = 1200 * time.Millisecond
	// A seal rate below stallRatio times its peak is a deficit. The large blocks of a backlog leave gaps between seals,
	// so only a deficit of minStallTime is a stall.
	stallRatio, minStallTime = 0.8, 700 * time.Millisecond
	// A backlog whose blocks are sealed together has ever longer gaps. From recurringGapCount gaps on, they are no stalls.
	recurringGapCount = 2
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

// estimator derives the seal rate and the target wait from samples. It has no clock.
type estimator struct {
	// rate is the gateway's part of the capacity, and networkRate the recent peak of all gateways' seal rate. Both
	// are in transactions per second.
	rate, networkRate float64
	// latency is the wait in a pipeline without a backlog. It exceeds getMaxLatency only after a smaller backlog
	// has failed to shorten the wait.
	latency, minLatency time.Duration
	// deficit is the time by which the seals are behind, and stallTime the part of the current wait that stalls have
	// caused. An overload keeps the seal rate, so it causes neither.
	deficit, stallTime time.Duration
	gaps               gapCounter
	// isNewestFirst is set in an overload and while one is likely, and isTargetShort if the pipeline is full too.
	isOverloaded, isNewestFirst, isTargetShort bool
	// lastWait is that of the latest sample.
	lastWait time.Duration
	// peak is the sample with the largest backlog since the pipeline was last uncongested.
	peak sample
}

// gapCounter counts the deficits of congestionTime that a burst of seals has made up for.
type gapCounter struct {
	count int
	// peakDeficit is the highest recent deficit, less the time since. isCounted is set until the next one exceeds it.
	peakDeficit time.Duration
	isCounted   bool
}

func (g *gapCounter) recordDeficit(elapsed, deficit time.Duration) {
	g.peakDeficit = max(g.peakDeficit-elapsed, deficit)
	if g.peakDeficit == deficit {
		g.isCounted = false
	} else if g.peakDeficit-deficit >= congestionTime && !g.isCounted {
		g.count, g.isCounted = g.count+1, true
	}
}

// hasRecurringGaps reports whether the backlog itself causes the deficits. More in flight would only lengthen them.
func (e *estimator) hasRecurringGaps() bool { return e.gaps.count >= recurringGapCount }

func (e *estimator) getMaxLatency() time.Duration { return e.minLatency + maxNetworkLatency }

// isCongested reports whether wait shows a backlog in the pipeline.
func (e *estimator) isCongested(wait time.Duration) bool { return wait > e.latency+congestionTime }

// getBaseTargetWait returns the target wait without a stall.
func (e *estimator) getBaseTargetWait() time.Duration {
	if e.isOverloaded || e.isTargetShort {
		bias := time.Duration(min(e.rate/max(e.networkRate, 1), 1) * float64(shareBias))
		return max(e.latency+queueingTarget-bias, time.Duration(overloadGain*float64(e.latency)))
	}
	return max(minTargetWait, time.Duration(latencyGain*float64(e.latency)))
}

func (e *estimator) getTargetWait() time.Duration {
	if e.hasRecurringGaps() {
		return e.getBaseTargetWait()
	}
	return max(min(e.getBaseTargetWait()+e.stallTime, maxWait), e.getBaseTargetWait())
}

// recordSeals takes the transactions that the network sealed in elapsed, after which the oldest has waited for wait.
func (e *estimator) recordSeals(elapsed time.Duration, sealedCount int, wait time.Duration) {
	maxDeficit := min(max(wait-e.latency, 0), maxWait)
	if e.isOverloaded {
		maxDeficit = 0
	}
	e.deficit = min(max(e.deficit+min(elapsed, maxWait)-computeDuration(sealedCount, stallRatio*e.networkRate), 0), maxDeficit)
	e.gaps.recordDeficit(elapsed, e.deficit)
	if e.deficit >= minStallTime && !e.hasRecurringGaps() {
		e.stallTime = max(e.stallTime, e.deficit)
	}
	e.stallTime = min(e.stallTime, maxDeficit)
}

// recordSample takes the sample of the oldest of sealedCount transactions, elapsed after the previous one.
func (e *estimator) recordSample(s sample, sealedCount int, elapsed time.Duration) {
	// The time of a stall or of an idle gateway makes nothing obsolete.
	decay := math.Exp(-min(elapsed, congestionTime).Seconds() / memory.Seconds())
	rate := float64(s.ownCount) / s.interval.Seconds()
	// A wait within the target may only show a lack of demand. Longer ones move the rate half of the way to their
	// samples in each round trip.
	if s.wait > e.getTargetWait() {
		e.rate += (rate - e.rate) * float64(sealedCount) / float64(s.ownCount) / 2
	}
	e.rate = max(e.rate*decay, rate)
	e.networkRate = max(e.networkRate*decay, float64(s.networkCount)/s.interval.Seconds())
	e.lastWait = s.wait
	if !e.isCongested(s.wait) {
		e.gaps.count = 0
	}
	e.updateLatency(s, decay)
}

// updateLatency follows a shorter wait at once, and a slightly longer one slowly. It adopts any wait that a much larger
// backlog had too, because a latency near the target or above it would keep the limit below the capacity.
func (e *estimator) updateLatency(s sample, decay float64) {
	// A probe halves the backlog. A smaller decrease can be one of the capacity.
	isMuchSmaller := s.networkCount < e.peak.networkCount*11/20
	if isMuchSmaller && s.wait > e.peak.wait*3/4 {
		e.latency = min(s.wait, maxWait)
		e.rate = max(e.rate, float64(e.peak.ownCount)/e.peak.interval.Seconds())
	}
	if isMuchSmaller || s.networkCount >= e.peak.networkCount || !e.isCongested(s.wait) {
		e.peak = s
	}
	if !e.isCongested(s.wait) && e.latency < e.getMaxLatency() {
		e.latency = min(s.wait-time.Duration(float64(s.wait-e.latency)*decay), e.getMaxLatency())
	}
	e.latency = max(min(e.latency, s.wait), e.minLatency)
}

// computeDuration returns the time that count transactions take at rate, which counts as at least 1 per second.
func computeDuration(count int, rate float64) time.Duration {
	return time.Duration(float64(count) / max(rate, 1) * float64(time.Second))
}
