package admission

import (
	"time"
)

const (
	// probeInterval is the period at which an overloaded gateway measures a latency below maxProbeLatency.
	probeInterval, maxProbeLatency = 10 * time.Second, 1750 * time.Millisecond
	// In an overload, the limit is admitted evenly, at no more than pacingGain times per wait.
	pacingGain = 1.25
	// All gateways together assume the rates of at most assumingGatewayCount.
	assumingGatewayCount = 2 * typicalGatewayCount
	// A gateway's rate can rise by maxTakeoverRatio before its samples confirm that.
	maxTakeoverRatio = 2
	// orderingShare is the part of the unloaded wait that precedes the finalization.
	orderingShare = 0.6
	// maxGatewayCount is the number of gateways up to which the waits meet the target.
	maxGatewayCount = 1000
)

// GetLimit returns the limit on the transactions in flight.
func (l *Limiter) GetLimit(now time.Time) int {
	e := &l.estimator
	target := e.getTargetWait().Seconds()
	// Any network seals one batch per second, and each gateway has an equal part of the capacity.
	minRate := max(l.getBatchShare(), e.networkRate/maxGatewayCount)
	limit := max(max(e.rate, minRate, l.estimateShareRate(now))*target, l.getAssumedRate(now)*e.getBaseTargetWait().Seconds(), 2)
	// Far above the limit, a probe would only halve the shares of the clients below theirs.
	if l.isProbing(now) && float64(l.inFlightCount) < 2*limit {
		limit /= 2
	}
	return int(min(limit, float64(l.config.Window)))
}

// getBatchShare returns Config.BatchSize, or less if the gateway has a small part of the unsealed work.
func (l *Limiter) getBatchShare() float64 {
	return min(assumingGatewayCount*float64(l.inFlightCount+1)/float64(l.unsealedCount+1), 1) * float64(l.config.BatchSize)
}

// estimateShareRate returns the rate that the gateway's part of the network's backlog implies, or 0. That shows the clients
// of a failed gateway one wait before the samples do. The chain does not yet show what the others have just admitted, so
// a rise of the whole load would look the same. The estimate therefore needs a backlog of some age, at a usual seal rate.
func (l *Limiter) estimateShareRate(now time.Time) float64 {
	e, age := &l.estimator, l.getAge(now)
	if age < e.latency+busyTime || age > e.getBaseTargetWait() || e.isOverloaded || e.saturation.isSurging || l.trend.isRising(now) {
		return 0
	}
	unorderedCount := orderingShare * e.latency.Seconds() * e.networkRate
	share := float64(l.inFlightCount) / max(float64(l.unsealedCount)+unorderedCount, float64(l.inFlightCount), 1)
	return min(share*e.networkRate, maxTakeoverRatio*e.rate)
}

// getAssumedRate returns Config.AssumedRate, or 0 if it has recently been refuted.
func (l *Limiter) getAssumedRate(now time.Time) float64 {
	if isWithin(l.refutedAt, now, memory) {
		return 0
	}
	return l.config.AssumedRate
}

// isAssumedRateRefuted reports whether a wait misses the target, or too many gateways have assumed the rate.
func (l *Limiter) isAssumedRateRefuted(now time.Time) bool {
	target := l.estimator.getTargetWait()
	return l.getAge(now) > target && !l.trend.isRising(now) ||
		l.inFlightCount > 0 && computeDuration(l.unsealedCount, assumingGatewayCount*l.config.AssumedRate) > target
}

// isProbing reports whether the backlog is being halved, because a full pipeline hides a rise of the latency. All
// gateways probe at the same times, because they share the backlog.
func (l *Limiter) isProbing(now time.Time) bool {
	e := &l.estimator
	duration := min(e.lastWait*3/5, e.lastWait-e.minLatency, maxWait/2)
	// The idle time of a probe grows with the latency.
	interval := probeInterval * (1 + e.latency/maxProbeLatency)
	isLimited := e.isOverloaded && e.isCongested(e.lastWait) && l.trend.arrivalRate > e.rate
	return isLimited && isWithin(now.Truncate(interval), now, duration)
}

// refillPaceCredit returns how many transactions an overloaded gateway may admit now. The slots of a large seal, filled
// at once, would become one large block, which leaves each stage idle while it is in another.
func (l *Limiter) refillPaceCredit(now time.Time) int {
	wait := max(min(l.estimator.lastWait, l.estimator.getTargetWait()), UpdateInterval)
	rate := pacingGain * float64(l.GetLimit(now)) / wait.Seconds()
	l.paceCredit = min(l.paceCredit+rate*now.Sub(l.pacedAt).Abs().Seconds(), 2*rate*UpdateInterval.Seconds()+1)
	l.pacedAt = now
	return int(l.paceCredit)
}
