package admission

import (
	"math"
	"time"
)

const (
	// probeInterval is the period at which an overloaded gateway measures the latency.
	probeInterval = 10 * time.Second
	// In an overload, the limit is admitted evenly, at no more than pacingGain times per wait.
	pacingGain = 1.25
	// All gateways together assume the rates of at most assumingGatewayCount.
	assumingGatewayCount = 12
)

// GetLimit returns the limit on the transactions in flight.
func (l *Limiter) GetLimit(now time.Time) int {
	e := &l.estimator
	target := e.getTargetWait().Seconds()
	// Any gateway may admit one batch per second. The batches of hundreds exceed the capacity, which lengthens the wait.
	minRate := float64(l.config.BatchSize) * max(l.getAssumedShare(), math.Pow(target/max(e.lastWait.Seconds(), target), 2))
	limit := max(max(e.rate, minRate)*target, l.getAssumedRate(now)*e.getBaseTargetWait().Seconds(), 2)
	// Far above the limit, a probe would only halve the shares of the clients below theirs.
	if l.isProbing(now) && float64(l.inFlightCount) < 2*limit {
		limit /= 2
	}
	return int(min(limit, float64(l.config.Window)))
}

// getAssumedShare returns the part of an assumed rate that is left for this gateway, by its share of the unsealed work.
func (l *Limiter) getAssumedShare() float64 {
	return min(assumingGatewayCount*float64(l.inFlightCount+1)/float64(l.unsealedCount+1), 1)
}

// getAssumedRate returns the gateway's part of Config.AssumedRate, or 0 if the waits have recently refuted it.
func (l *Limiter) getAssumedRate(now time.Time) float64 {
	if isWithin(l.refutedAt, now, memory) {
		return 0
	}
	return l.getAssumedShare() * l.config.AssumedRate
}

// isProbing reports whether the backlog is being halved, because a full pipeline hides a rise of the latency. All
// gateways probe at the same times, because they share the backlog.
func (l *Limiter) isProbing(now time.Time) bool {
	e := &l.estimator
	duration := min(e.lastWait/2, e.lastWait-e.minLatency, maxWait/2)
	return e.isOverloaded && e.isCongested(e.lastWait) && isWithin(now.Truncate(probeInterval), now, duration)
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
