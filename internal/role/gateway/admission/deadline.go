package admission

import (
	"math"
	"time"
)

const (
	// The deadline is latencyGain times the unloaded wait plus deadlineMargin, and at least minDeadline.
	minDeadline, deadlineMargin = 1850 * time.Millisecond, 1150 * time.Millisecond
	// An overload ends overloadTime after its last refusal, because a slight one has long intervals without any.
	overloadTime = 10 * time.Second
	// These are the time constants of the rates in trend.
	arrivalRateTime, sealRateTime = 500 * time.Millisecond, 250 * time.Millisecond
	// The seal rate may be below the capacity for settlingTime after a deficit of minGapTime, or after a rise by riseRatio.
	settlingTime, minGapTime, riseRatio = time.Second, 350 * time.Millisecond, 1.2
	// minBatchRate is about the batches per second that one core checks, and so what the smallest network seals.
	minBatchRate = 8
)

// trend holds the gateway's current rates. Those of estimator show a change only one wait later.
type trend struct {
	// baseRate is the lowest estimator.networkRate since roseAt.
	arrivalRate, sealRate, baseRate float64
	roseAt, interruptedAt           time.Time
}

func (t *trend) recordArrivals(count int) {
	t.arrivalRate += float64(count) / arrivalRateTime.Seconds()
}

// recordSeals takes the gateway's transactions that were sealed in elapsed.
func (t *trend) recordSeals(now time.Time, elapsed time.Duration, completedCount int, e *estimator) {
	t.arrivalRate *= math.Exp(-elapsed.Seconds() / arrivalRateTime.Seconds())
	t.sealRate = t.sealRate*math.Exp(-elapsed.Seconds()/sealRateTime.Seconds()) + float64(completedCount)/sealRateTime.Seconds()
	if e.deficit >= minGapTime && !e.hasRecurringGaps() {
		t.interruptedAt = now
	}
	if e.networkRate > riseRatio*t.baseRate {
		t.baseRate, t.roseAt = e.networkRate, now
	}
	t.baseRate = min(t.baseRate, e.networkRate)
}

// isRising reports whether the seal rate is rising, as that of a cold pipeline does.
func (t *trend) isRising(now time.Time) bool { return isWithin(t.roseAt, now, settlingTime) }

// estimateCapacity returns the highest rate at which the backlog may drain.
func (l *Limiter) estimateCapacity(now time.Time) float64 {
	capacity := max(l.estimator.rate, l.trend.sealRate, l.getAssumedRate(now), l.getBatchShare())
	if isWithin(l.trend.interruptedAt, now, settlingTime) {
		return max(latencyGain*capacity, minBatchRate*l.getBatchShare())
	}
	return capacity
}

// enforceDeadline selects the order of the queue, begins or ends an overload, and refuses what has timed out.
func (l *Limiter) enforceDeadline(now time.Time) {
	e, age, capacity := &l.estimator, l.getAge(now), l.estimateCapacity(now)
	l.queueAge = l.queue.getAge(now)
	deadline := max(minDeadline, time.Duration(latencyGain*float64(e.latency))+deadlineMargin) + e.stallTime
	drainTime := computeDuration(l.inFlightCount+l.queue.weight, capacity)
	wait := l.queueAge + min(age, max(e.getBaseTargetWait(), minTargetWait))
	// The time that it takes to confirm an overload adds to no admitted transaction's wait, if the newest go first.
	isAtRisk := l.trend.arrivalRate > capacity && drainTime > deadline*3/4
	isLate := wait > deadline && !l.trend.isRising(now) || drainTime > deadline*8/5
	// Without congestion, the limit is about to rise.
	if isAtRisk && isLate && e.isCongested(age) {
		l.recordOverload(now)
	} else if !isWithin(l.overloadedAt, now, overloadTime) || l.hasSpareCapacity(now) {
		e.isOverloaded = false
	}
	// A large seal hides the risk for a moment, just when its slots are filled.
	if isAtRisk {
		l.atRiskAt = now
	}
	e.isNewestFirst = isWithin(l.atRiskAt, now, congestionTime) || e.isOverloaded
	e.isTargetShort = e.isNewestFirst && e.isCongested(age) && !l.trend.isRising(now)
	timeout := maxWait
	if e.isOverloaded {
		timeout = congestionTime
	}
	for _, request := range l.queue.trim(now.Add(-timeout), l.config.Window) {
		l.refuseTaken(now, request)
	}
}

// hasSpareCapacity reports whether the backlog is far below the limit, even below that of a probe.
func (l *Limiter) hasSpareCapacity(now time.Time) bool {
	e := &l.estimator
	return e.lastWait < e.latency+congestionTime/2 && l.queue.count == 0 && l.inFlightCount < l.GetLimit(now)*2/5
}

func (l *Limiter) recordOverload(now time.Time) {
	l.estimator.isOverloaded, l.overloadedAt, l.refutedAt = true, now, now
}

// refuseTaken refuses the undecided transactions of request that have left the queue. They may return when those in
// flight have been sealed.
func (l *Limiter) refuseTaken(now time.Time, request *queuedRequest) {
	l.recordOverload(now)
	start := request.decidedCount
	request.decidedCount = request.takenCount
	request.Refuse(start, request.takenCount, min(l.estimator.getBaseTargetWait(), maxWait))
}
