package admission

import (
	"math"
	"time"
)

const (
	// The deadline is latencyGain times the unloaded wait plus deadlineMargin, and at least minDeadline.
	minDeadline, deadlineMargin = 1700 * time.Millisecond, time.Second
	// An overload ends overloadTime after its last refusal, because a slight one has long intervals without any.
	overloadTime = 10 * time.Second
	// currentRateTime is the time constant of trend.currentRate.
	currentRateTime = 250 * time.Millisecond
	// The seal rate is below the capacity for settlingTime after a deficit of minGapTime, or after a rise by riseRatio.
	settlingTime, minGapTime, riseRatio = time.Second, 350 * time.Millisecond, 1.12
	// minBatchRate is about the batches per second that one core checks, and so what the smallest network seals.
	minBatchRate = 8
)

// trend follows the changes of the seal rate that estimator.rate shows only one wait later.
type trend struct {
	// currentRate is the gateway's latest seal rate, and baseRate the lowest estimator.networkRate since roseAt.
	currentRate, baseRate float64
	roseAt, interruptedAt time.Time
}

// recordSeals takes the gateway's transactions that were sealed in elapsed.
func (t *trend) recordSeals(now time.Time, elapsed time.Duration, completedCount int, e *estimator) {
	t.currentRate *= math.Exp(-elapsed.Seconds() / currentRateTime.Seconds())
	t.currentRate += float64(completedCount) / currentRateTime.Seconds()
	if e.deficit >= minGapTime {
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
	batchRate := l.getAssumedShare() * float64(l.config.BatchSize)
	capacity := max(l.estimator.rate, l.trend.currentRate, l.getAssumedRate(now), batchRate)
	if isWithin(l.trend.interruptedAt, now, settlingTime) {
		return max(latencyGain*capacity, minBatchRate*batchRate)
	}
	return capacity
}

// isDeadlineMissed reports whether an overload begins.
func (l *Limiter) isDeadlineMissed(now time.Time) bool {
	e, age := &l.estimator, l.getAge(now)
	// Without congestion, the limit is about to rise.
	if !e.isCongested(age) {
		return false
	}
	deadline := max(minDeadline, time.Duration(latencyGain*float64(e.latency))+deadlineMargin) + e.stallTime
	wait := max(l.groups[0].queueAge+age, l.queueAge+min(age, e.getBaseTargetWait()))
	// The backlog arrived within wait, so a longer drainTime means that it grows.
	drainTime := computeDuration(l.inFlightCount+l.queue.count, l.estimateCapacity(now))
	if drainTime <= wait {
		return false
	}
	return wait > deadline && !l.trend.isRising(now) || drainTime > time.Duration(latencyGain*float64(deadline))
}

// hasSpareCapacity reports whether the backlog is far below the limit, even below that of a probe.
func (l *Limiter) hasSpareCapacity(now time.Time) bool {
	e := &l.estimator
	return e.lastWait < e.latency+congestionTime/2 && l.queue.count == 0 && l.inFlightCount < l.GetLimit(now)*2/5
}

// enforceDeadline begins or ends an overload, and refuses what the queue should no longer hold.
func (l *Limiter) enforceDeadline(now time.Time) {
	l.queueAge = l.queue.getAge(now)
	if l.isDeadlineMissed(now) {
		l.recordOverload(now)
	} else if !isWithin(l.overloadedAt, now, overloadTime) || l.hasSpareCapacity(now) {
		l.estimator.isOverloaded = false
	}
	timeout := maxWait
	if l.estimator.isOverloaded {
		timeout = congestionTime
	}
	for _, request := range l.queue.trim(now.Add(-timeout), l.config.Window) {
		l.refuseTaken(now, request)
	}
	l.queueAge = l.queue.getAge(now)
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
