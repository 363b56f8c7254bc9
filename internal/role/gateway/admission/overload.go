package admission

import (
	"time"
)

const (
	// A gateway is at risk from an excess of maxExcess until it falls below safeExcess. The oldest requests of a queue go
	// first only once the backlog has not grown in drainSpan.
	maxExcess, safeExcess, drainSpan = 1250 * time.Millisecond, 750 * time.Millisecond, 2 * time.Second
	// An excess is an overload after a congestion of confirmationTime, or at once from floodExcess.
	confirmationTime, floodExcess = 1500 * time.Millisecond, 3 * time.Second
	// A risk that has lasted for persistenceTime is an overload if the backlog has grown by minGrowth in the last two
	// thirds of that time.
	persistenceTime, minGrowth = 3 * time.Second, 350 * time.Millisecond
	// A seal rate that has grown by riseRatio in drainSpan may rise further.
	riseRatio = 1.2
	// The capacity may be any rate of the last peakSpan. For settlingTime after an interruption, it may be latencyGain
	// times as high, and at least minBatchRate batches per second, which is about what one core checks.
	peakSpan, settlingTime, minBatchRate = 7 * time.Second, time.Second, 8
	// Config.AssumedRate prevents a risk until a congestion has lasted for assumptionTime.
	assumptionTime = 900 * time.Millisecond
	// staleTime is the age from which getMinArrivalTime holds back a request.
	staleTime = time.Second
	// An overload ends overloadTime after its last refusal, because a slight one has long intervals without any.
	overloadTime = 10 * time.Second
	// maxQueueTime is the timeout of the queue. In an overload, or in a stall that exceeds it, the timeout is
	// overloadQueueTime, or congestionTime for a retry.
	maxQueueTime, overloadQueueTime = 2 * maxWait, 200 * time.Millisecond
)

// estimateCapacity returns the gateway's part of the likely capacity.
func (l *Limiter) estimateCapacity(now time.Time) float64 {
	e := &l.estimator
	capacity := l.computeOwnRate(max(e.meanRate, e.carriedRate))
	if e.congestedTime > assumptionTime {
		return capacity
	}
	return max(capacity, l.getAssumedRate(now))
}

// getMinArrivalTime returns the time before which queued requests are not admitted, or zero. While the arrivals exceed
// the seal rate at risk, a fluctuation of the pace would admit late what an overload is about to refuse.
func (l *Limiter) getMinArrivalTime(now time.Time) time.Time {
	if e := &l.estimator; e.isAtRisk && l.arrivalRate > e.share*e.meanRate {
		return now.Add(-staleTime)
	}
	return time.Time{}
}

// updateOverload begins or ends a risk and an overload, and refuses what has timed out.
func (l *Limiter) updateOverload(now time.Time) {
	e, capacity := &l.estimator, l.estimateCapacity(now)
	l.queueAge = l.queue.getAge(now)
	excess := e.computeExcess(capacity)
	e.isAtRisk = excess > maxExcess || e.isAtRisk && (excess > safeExcess || l.queue.count > 0 && e.computeGrowth(drainSpan) > 0)
	if !e.isOverloaded && (!e.isAtRisk || e.isStalled()) || e.gap > 2*e.getStallGap() {
		e.safeAt = e.totals.activeTime
	}
	// Without congestion, the measured capacity is about to rise.
	isFull := l.getAge(now) > e.latency+congestionTime || e.isCongested(e.totals.wait) || e.congestedTime > 0
	// The gateways that refuse first lower the excess of the others, which would then admit their backlogs late.
	isSteadyRisk := e.isAtRisk && e.interruptedAt < e.safeAt
	if excess > maxExcess && isFull && l.exceedsPeakRate(now, capacity) || (excess > maxExcess || isSteadyRisk) && l.hasPersistentExcess(now, capacity) {
		l.recordOverload(now)
	} else if !isWithin(l.overloadedAt, now, overloadTime) || l.isBelowCapacity(now) {
		e.isOverloaded = false
	}
	timeout, retryTimeout := maxQueueTime, maxQueueTime
	if e.isOverloaded || e.gap > maxQueueTime {
		timeout, retryTimeout = overloadQueueTime, congestionTime
	}
	for _, request := range l.queue.trim(now.Add(-timeout), now.Add(-retryTimeout), l.config.Window) {
		l.refuseTaken(now, request)
	}
}

// exceedsPeakRate reports whether the arrivals have an excess at the highest rate that the network may have.
func (l *Limiter) exceedsPeakRate(now time.Time, capacity float64) bool {
	e := &l.estimator
	last := e.history.getLast()
	capacity = max(capacity, l.getAssumedRate(now))
	for _, r := range e.history.listSince(last.activeTime - peakSpan) {
		capacity = max(capacity, e.share*r.shortRate)
	}
	if e.getTimeSince(e.interruptedAt) < settlingTime {
		capacity = max(latencyGain*capacity, minBatchRate*l.getBatchShare())
	}
	// A congestion refutes a higher capacity only if the excess has caused it.
	excess, isGrowing := e.computeExcess(capacity), l.arrivalRate > capacity
	if e.isCongested(l.queueAge) && (excess > maxWait || excess > floodExcess && isGrowing) {
		return true
	}
	// The rate of a cold pipeline may rise once more by as much as in the last second.
	rise := max(last.shortRate-e.history.findBefore(e.totals.activeTime-time.Second).shortRate, 0)
	// One large request shows no growth.
	return isGrowing && l.queueAge > overloadQueueTime && e.congestedTime > confirmationTime && e.computeExcess(capacity+e.share*rise) > maxExcess
}

// hasPersistentExcess recognizes what bursts of seals hide from exceedsPeakRate: a slight overload, or a backlog of many
// seconds whose clients have stopped sending.
func (l *Limiter) hasPersistentExcess(now time.Time, capacity float64) bool {
	e := &l.estimator
	last := e.history.getLast()
	if l.queueAge <= persistenceTime/2 {
		return false
	}
	// A slight overload ends whenever the capacity is above its mean for some seconds.
	isCongested := e.isCongested(last.wait)
	if isCongested && isWithin(l.overloadedAt, now, 2*memory) {
		return true
	}
	riskTime := last.activeTime - e.safeAt
	if riskTime <= persistenceTime || last.meanRate >= riseRatio*e.history.findBefore(last.activeTime-drainSpan).meanRate {
		return false
	}
	excess := e.computeExcess(max(l.computeOwnRate(max(e.paceRate, e.findPeakRate(peakSpan))), l.getAssumedRate(now)))
	isGrowing := computeDuration(e.computeGrowth(riskTime*2/3), capacity) > minGrowth
	return excess > floodExcess || isCongested && isGrowing && (excess > minGrowth || riskTime > peakSpan)
}

// isBelowCapacity reports whether the backlog is far below the target count, for another reason than a probe.
func (l *Limiter) isBelowCapacity(now time.Time) bool {
	e := &l.estimator
	return e.hasSpareCapacity() && !e.isCongested(e.totals.wait) && !l.probe.isOpen &&
		l.queue.count == 0 && l.inFlightCount < l.getTargetCount(now)*3/5
}

func (l *Limiter) recordOverload(now time.Time) {
	l.estimator.isOverloaded, l.overloadedAt = true, now
}

// refuseTaken refuses the undecided transactions of request that have left the queue. They may return when those in
// flight have been sealed. A refusal in a stall begins no overload, so none follows the stall.
func (l *Limiter) refuseTaken(now time.Time, request *queuedRequest) {
	if l.estimator.isOverloaded || !l.estimator.isStalled() {
		l.recordOverload(now)
	}
	start := request.decidedCount
	request.decidedCount = request.takenCount
	request.Refuse(start, request.takenCount, min(l.estimator.getTargetWait(), maxWait))
}
