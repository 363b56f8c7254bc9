package admission

import (
	"math"
	"time"
)

const (
	// The target wait is minTargetWait. While refusals are likely it is the unloaded wait plus queueingTarget, because
	// a long backlog costs the verifiers capacity. It is at least latencyGain times the unloaded wait, so a limit below
	// the capacity grows by that factor in each round trip.
	minTargetWait  = 1400 * time.Millisecond
	queueingTarget = 700 * time.Millisecond
	latencyGain    = 1.75
	// maxNetworkLatency is the unloaded wait between continents, without the wait for blocks.
	maxNetworkLatency = 1200 * time.Millisecond
	// A seal rate below stallRatio times its peak is a stall. A smaller decrease is noise.
	stallRatio = 0.8
	// The large blocks of a backlog leave gaps between seals, which look like stalls of less than minStallTime, and hardly ever
	// like one of longStallTime.
	minStallTime, longStallTime = 350 * time.Millisecond, 700 * time.Millisecond
	// A seal rate above riseRatio times an earlier one has risen. A smaller increase is noise. It is still rising for
	// riseTime, which is about the time in which a full pipeline yields the next sample.
	riseRatio, riseTime = 1.12, 900 * time.Millisecond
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
	// baseNetworkRate is the lowest networkRate since its last rise, and timeSinceRise the time since that rise.
	baseNetworkRate float64
	timeSinceRise   time.Duration
	// latency is the wait in a pipeline without a backlog. It exceeds getMaxLatency only after a smaller backlog
	// has failed to shorten the wait.
	latency, minLatency time.Duration
	// deficit is the time by which stalls have delayed the seals, and stallTime the part of the current wait that
	// deficits have caused. An overload keeps the seal rate, so it causes none.
	deficit, stallTime time.Duration
	// isRefusalLikely is set while the queue serves the newest first.
	isRefusalLikely bool
	// lastWait is that of the latest sample.
	lastWait time.Duration
	// peak is the sample with the largest backlog since a wait last met the target.
	peak sample
}

func (e *estimator) getMaxLatency() time.Duration { return e.minLatency + maxNetworkLatency }

func (e *estimator) getStallTime() time.Duration { return max(e.stallTime, e.deficit) }

// getBaseTargetWait returns the target wait without a stall.
func (e *estimator) getBaseTargetWait() time.Duration {
	target := minTargetWait
	if e.isRefusalLikely {
		target = e.latency + queueingTarget
	}
	return max(target, time.Duration(latencyGain*float64(e.latency)))
}

func (e *estimator) getTargetWait() time.Duration { return e.getBaseTargetWait() + e.getStallTime() }

// isWaitBounded reports whether boundedWait applies. It does not after a stall, or if the latency raises the target.
func (e *estimator) isWaitBounded() bool {
	return e.getStallTime() < minStallTime && e.latency <= congestionTime
}

// isRateRising reports whether the network's seal rate has just risen, as that of a cold pipeline does.
func (e *estimator) isRateRising() bool { return e.timeSinceRise <= riseTime }

// detectRateRise updates timeSinceRise, elapsed after its previous call.
func (e *estimator) detectRateRise(elapsed time.Duration) {
	e.timeSinceRise = min(e.timeSinceRise+min(elapsed, memory), memory)
	if e.networkRate > riseRatio*e.baseNetworkRate {
		e.baseNetworkRate, e.timeSinceRise = e.networkRate, 0
	}
	e.baseNetworkRate = min(e.baseNetworkRate, e.networkRate)
}

// recordSeals takes the transactions that the network sealed in elapsed, after which the oldest in flight waits for age,
// and the queue has delayed a transaction by up to queueAge.
func (e *estimator) recordSeals(elapsed time.Duration, sealedCount int, age, queueAge time.Duration) {
	e.detectRateRise(elapsed)
	// After a step, networkRate is far below the capacity, so that a few blocks seem to make up for any stall. A long one
	// therefore counts until the queue has drained too.
	if e.getStallTime() >= longStallTime {
		e.stallTime = e.getStallTime()
		age += queueAge
	}
	sealedTime := time.Duration(float64(sealedCount) / max(stallRatio*e.networkRate, 1) * float64(time.Second))
	maxDeficit := max(min(age-e.latency, maxWait-minTargetWait), 0)
	e.deficit = min(max(e.deficit+elapsed-sealedTime, 0), maxDeficit)
	// A gap that a large block has made up for was no stall.
	if sealedCount > 0 {
		e.stallTime = max(e.stallTime, e.deficit)
	}
	e.stallTime = min(e.stallTime, maxDeficit)
}

// forgetStall applies during refusals, when no stall may lengthen the wait.
func (e *estimator) forgetStall() { e.deficit, e.stallTime = 0, 0 }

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
	e.detectLatencyRise(s)
	e.updateLatency(s.wait, decay)
}

// updateLatency follows a shorter wait at once, and a slightly longer one slowly.
func (e *estimator) updateLatency(wait time.Duration, decay float64) {
	if wait < e.latency+congestionTime && e.latency < e.getMaxLatency() {
		e.latency = min(wait-time.Duration(float64(wait-e.latency)*decay), e.getMaxLatency())
	}
	e.latency = max(min(e.latency, wait), e.minLatency)
}

// detectLatencyRise adopts the wait of s as the latency if a much larger backlog has waited about as long. A latency
// near the target or above it would otherwise keep the limit below the capacity.
func (e *estimator) detectLatencyRise(s sample) {
	// A probe halves the backlog. A smaller decrease can be one of the capacity.
	isMuchSmaller := s.networkCount < e.peak.networkCount*11/20
	if isMuchSmaller && s.wait > e.peak.wait*3/4 {
		e.latency = min(s.wait, maxWait)
		e.rate = max(e.rate, float64(e.peak.ownCount)/e.peak.interval.Seconds())
	}
	if isMuchSmaller || s.networkCount >= e.peak.networkCount || s.wait <= e.getBaseTargetWait() {
		e.peak = s
	}
}
