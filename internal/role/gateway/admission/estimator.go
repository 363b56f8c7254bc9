package admission

import (
	"math"
	"time"
)

const (
	// Without an excess, the target wait is minTargetWait, and at least latencyGain times the unloaded wait. With one, it
	// is the unloaded wait plus queueingTarget, and at least riskLatencyGain times that wait, or overloadGain times in an
	// overload. A rate below the capacity grows by that factor in each round trip.
	minTargetWait, queueingTarget              = 1400 * time.Millisecond, 700 * time.Millisecond
	latencyGain, riskLatencyGain, overloadGain = 1.75, 2.0, 1.5
	// A gateway's share shortens the target by up to shareBias, so the shares of busy gateways converge.
	shareBias = 150 * time.Millisecond
	// maxNetworkLatency is the unloaded wait between continents, without the wait for blocks.
	maxNetworkLatency = 1200 * time.Millisecond
	// A wait that exceeds the unloaded one by congestionMargin shows a queue in the pipeline.
	congestionMargin = 250 * time.Millisecond
	// The pipeline has spare capacity if no wait has approached the target for spareTime.
	spareTime = time.Second
	// carriedRateSpan is the span of estimator.carriedRate.
	carriedRateSpan = 2 * time.Second
	// In an overload, estimator.paceRate follows record.longRate with the time constant smoothingTime. It is at least
	// minPaceRatio times the rate of the last second, which no burst of seals reaches.
	smoothingTime, minPaceRatio = time.Second, 0.7
	// memory is the time constant with which an unconfirmed rate or latency is forgotten.
	memory = 20 * time.Second
)

// estimator derives the unloaded wait, the target wait and the network's rates from a meter.
type estimator struct {
	meter
	// latency is the wait in a pipeline without a backlog. It exceeds getMaxLatency only after a probe.
	latency, minLatency time.Duration
	// paceRate is the rate at which all gateways together admit a backlog. carriedRate is the last one that the network
	// sealed without congestion. It stands for the capacity until the congestion has lasted for maxWait.
	paceRate, carriedRate float64
	// congestedTime is the duration of the current congestion, without its first interruption, which may be a stall.
	congestedTime  time.Duration
	wasInterrupted bool
	// Each of these is the last active time of its event: a wait near the target, a probe, and a stall or no risk.
	filledAt, probedAt, safeAt time.Duration
	isAtRisk, isOverloaded     bool
}

func newEstimator() estimator {
	return estimator{meter: meter{history: history{{}}}, filledAt: -memory / 2, probedAt: -memory}
}

func (e *estimator) getMaxLatency() time.Duration { return e.minLatency + maxNetworkLatency }

func (e *estimator) isCongested(wait time.Duration) bool { return wait > e.latency+congestionMargin }

func (e *estimator) hasExcess() bool { return e.isAtRisk || e.isOverloaded }

func (e *estimator) hasSpareCapacity() bool { return e.getTimeSince(e.filledAt) >= spareTime }

// getStallGap returns the longest gap between two seals that the target count in flight can cause.
func (e *estimator) getStallGap() time.Duration { return e.latency + queueingTarget }

func (e *estimator) isStalled() bool { return e.gap > e.getStallGap() }

func (e *estimator) getTargetWait() time.Duration {
	if !e.hasExcess() {
		return max(minTargetWait, scaleDuration(e.latency, latencyGain))
	}
	gain := riskLatencyGain
	if e.isOverloaded {
		gain = overloadGain
	}
	return max(e.latency+queueingTarget-scaleDuration(shareBias, min(e.share, 1)), scaleDuration(e.latency, gain))
}

// recordDemand takes count arrivals, or cancellations if it is negative.
func (e *estimator) recordDemand(count int) {
	if !e.isStalled() {
		e.totals.demandCount += count
	}
}

// recordWait takes the wait of the newest of the transactions that were sealed elapsed after the previous ones. A late
// seal does not lengthen that wait, unlike a queue. The latency follows a shorter one at once, and an uncongested one slowly.
func (e *estimator) recordWait(wait, elapsed time.Duration) {
	e.totals.wait, e.totals.minWait = wait, min(e.totals.minWait, wait)
	if !e.isCongested(wait) && e.latency < e.getMaxLatency() {
		e.latency = min(wait-scaleDuration(wait-e.latency, computeDecay(min(elapsed, congestionTime), memory)), e.getMaxLatency())
	}
	e.latency = max(min(e.latency, wait), e.minLatency)
}

// recordInterval takes the transactions that the network sealed in elapsed. The oldest in flight had waited for age.
func (e *estimator) recordInterval(elapsed time.Duration, sealedCount int, age time.Duration) {
	// An excess can leave more than the target count in flight, and so cause longer gaps.
	if e.hasExcess() {
		e.advanceClock(elapsed, 2*e.getStallGap())
	} else {
		e.advanceClock(elapsed, e.getStallGap())
	}
	if sealedCount > 0 {
		gap := min(e.gap, e.getStallGap())
		e.updateCongestion(gap, age)
		e.recordSeals(sealedCount, e.congestedTime)
		e.updatePaceRate(gap)
		switch {
		case e.isOverloaded:
			e.carriedRate = 0
		case e.congestedTime > maxWait:
			e.carriedRate = min(e.carriedRate, e.meanRate)
		case !e.isCongested(age) && !e.isAtRisk:
			e.carriedRate = e.computeRate(carriedRateSpan)
		}
	}
	e.updateShare()
}

func (e *estimator) updateCongestion(gap, age time.Duration) {
	switch {
	case e.gap > 2*e.getStallGap():
		e.congestedTime = 0
	case !e.isCongested(e.totals.wait):
		e.congestedTime, e.wasInterrupted = max(e.congestedTime-4*gap, 0), false
	case gap > minGapTime && !e.wasInterrupted && !e.hasExcess():
		e.wasInterrupted = true
	default:
		e.congestedTime = min(e.congestedTime+gap, 2*maxWait)
	}
	// At risk, a gateway that alone saw spare capacity in a congestion would take the others' shares, and admit its backlog late.
	if age > e.latency+max(queueingTarget, e.latency/2)*4/5 || e.isAtRisk && !e.isOverloaded && e.isCongested(e.totals.wait) {
		e.filledAt = e.totals.activeTime
	}
}

// updatePaceRate keeps the recent peak of the seal rate, except in a full pipeline in an overload. Only there does the seal
// rate show the capacity, rather than what the gateways have admitted.
func (e *estimator) updatePaceRate(gap time.Duration) {
	switch {
	case e.hasSpareCapacity():
		e.paceRate = max(e.paceRate*computeDecay(gap, memory), e.meanRate, e.computeRate(minRateSpan))
	case e.getTimeSince(e.probedAt) < longRateSpan/2:
	case e.isOverloaded && e.getTimeSince(e.safeAt) > longRateSpan:
		rate := e.history.getLast().longRate
		e.paceRate = rate + (e.paceRate-rate)*computeDecay(gap, smoothingTime)
	case e.isAtRisk && e.congestedTime > 0:
		e.paceRate = e.meanRate + max(e.paceRate-e.meanRate, 0)*computeDecay(gap, smoothingTime)
	default:
		e.paceRate = max(e.paceRate*computeDecay(gap, memory), e.meanRate)
	}
	e.paceRate = max(e.paceRate, minPaceRatio*e.computeRate(time.Second))
}

func computeDecay(elapsed, timeConstant time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / timeConstant.Seconds())
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
