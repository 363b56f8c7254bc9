package admission

import (
	"time"
)

const (
	// The pace exceeds the seal rate by paceGain times the part of the target count that is missing, and vice versa. It
	// falls to 0 at maxOvershoot times that count. A higher gain would pass on the bursts of seals.
	paceGain, maxOvershoot = 0.5, 1.6
	// The gain is higher by riskGain before an overload, and by 1 for each further second of spare capacity.
	riskGain = 1
	// A congestion of refutationTime refutes Config.AssumedRate.
	refutationTime = 3 * time.Second
	// All gateways together assume the rates of at most assumingGatewayCount.
	assumingGatewayCount = 12
	// maxGatewayCount is the number of gateways up to which the waits meet the target.
	maxGatewayCount = 1000
)

// GetLimit returns the limit on the transactions in flight.
func (l *Limiter) GetLimit(now time.Time) int {
	if l.isPaced() {
		return min(int(maxOvershoot*float64(l.getTargetCount(now))), l.config.Window)
	}
	return l.getTargetCount(now)
}

// isPaced reports whether refillPaceCredit decides on admissions. Otherwise the target count is a window.
func (l *Limiter) isPaced() bool {
	return l.estimator.hasExcess() || l.queueAge > 0
}

// getTargetCount returns the number of transactions that a backlog keeps in flight.
func (l *Limiter) getTargetCount(now time.Time) int {
	e := &l.estimator
	target := e.getTargetWait()
	count := max(max(l.computeOwnRate(max(e.paceRate, e.carriedRate)), l.getAssumedRate(now))*target.Seconds(), 2)
	// What a stall has accumulated shows the capacity after it.
	if !e.isOverloaded {
		count = max(count, l.getBatchShare()*min(e.gap+target/2, maxWait).Seconds())
	}
	// A rise of the latency must not throttle a load that the network has carried. The backlog of a stall stays in the
	// queue, because the pipeline would get it as a few huge blocks.
	if !e.hasExcess() && len(l.groups) > 0 {
		age := e.getTimeSince(l.groups[0].activeTime)
		count = max(count, l.computeOwnRate(e.carriedRate)*min(age+queueingTarget, maxWait).Seconds())
	}
	// Far above the target count, a probe would only halve the shares of the clients below theirs.
	if l.probe.isHalving(now) && float64(l.inFlightCount) < 2*count {
		count /= 2
	}
	return int(min(count, float64(l.config.Window)))
}

// computeOwnRate returns the gateway's part of networkRate. Any network seals one batch per second.
func (l *Limiter) computeOwnRate(networkRate float64) float64 {
	return max(l.estimator.share*networkRate, networkRate/maxGatewayCount, l.getBatchShare())
}

// getBatchShare returns Config.BatchSize, or less if the gateway has a small part of the unsealed work.
func (l *Limiter) getBatchShare() float64 {
	return min(assumingGatewayCount*float64(l.inFlightCount+1)/float64(l.estimator.unsealedCount+1), 1) * float64(l.config.BatchSize)
}

// getAssumedRate returns Config.AssumedRate, or 0 if it has recently been refuted.
func (l *Limiter) getAssumedRate(now time.Time) float64 {
	if isWithin(l.refutedAt, now, memory) {
		return 0
	}
	return l.config.AssumedRate
}

// isAssumedRateRefuted reports whether the waits keep missing the target, or too many gateways have assumed the rate.
// An excess refutes nothing: after a restart, the retries of all clients cause one before the first seal.
func (l *Limiter) isAssumedRateRefuted(now time.Time) bool {
	e := &l.estimator
	target := e.getTargetWait()
	return e.isOverloaded && isWithin(l.refutedAt, now, memory) ||
		l.getAge(now) > target && e.congestedTime > refutationTime && e.gap == 0 ||
		l.inFlightCount > 0 && computeDuration(e.unsealedCount, assumingGatewayCount*l.config.AssumedRate) > target
}

// computePace returns the transactions per second that the gateway admits from its queue.
func (l *Limiter) computePace(now time.Time) float64 {
	e, inFlightCount, targetCount := &l.estimator, float64(l.inFlightCount), float64(l.getTargetCount(now))
	target := e.getTargetWait().Seconds()
	if inFlightCount < targetCount {
		gain := paceGain + max(e.getTimeSince(e.filledAt)-spareTime, 0).Seconds()
		if l.probe.isOpen {
			gain = probeGain
		}
		if !e.isOverloaded {
			gain += riskGain
		}
		return targetCount / target * (1 + gain*(1-inFlightCount/targetCount))
	}
	if e.isStalled() || l.probe.isHalving(now) {
		return 0
	}
	// Only a measured rate may exceed the target count.
	rate := e.share * e.paceRate
	ratio := inFlightCount / max(rate*target, 1)
	return rate * max(min(1+paceGain*(1-ratio), 3*(maxOvershoot-ratio)), 0)
}

// refillPaceCredit returns how many transactions the pace allows now.
func (l *Limiter) refillPaceCredit(now time.Time) int {
	rate := l.computePace(now)
	l.paceCredit = min(l.paceCredit+rate*now.Sub(l.pacedAt).Abs().Seconds(), 2*rate*UpdateInterval.Seconds()+min(rate, 1))
	l.pacedAt = now
	return min(int(l.paceCredit), l.GetLimit(now)-l.inFlightCount)
}
