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
	assumingGatewayCount = 12
	// maxGatewayCount is the number of gateways up to which the waits meet the target.
	maxGatewayCount = 1000
)

// GetLimit returns the limit on the transactions in flight.
func (l *Limiter) GetLimit(now time.Time) int {
	e := &l.estimator
	target := e.getTargetWait().Seconds()
	// Any network seals one batch per second, and each gateway has an equal part of the capacity.
	minRate := max(l.getBatchShare(), e.networkRate/maxGatewayCount)
	limit := max(max(e.rate, minRate)*target, l.getAssumedRate(now)*e.getBaseTargetWait().Seconds(), 2)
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
