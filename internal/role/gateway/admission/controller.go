package admission

import (
	"math"
	"time"
)

const (
	// The pipeline is saturated while its queue time is at least saturatedQueueTime.
	saturatedQueueTime = 200 * time.Millisecond
	// The allowed wait is the latency plus allowedQueueTime, within these bounds. The lower one grows by
	// two block intervals.
	allowedQueueTime               = time.Second
	minAllowedWait, maxAllowedWait = 1400 * time.Millisecond, 5 * time.Second
	// In overload, the wait is held waitMargin below the allowed one.
	waitMargin = 450 * time.Millisecond
	// maxBurstTime is the time for which any load is only deferred.
	maxBurstTime = 500 * time.Millisecond
	// The pipeline is underused while it seals at most underusedShare of its peak rate, and its queue time
	// has been below idleQueueTime for rateMemory. The median verifier reports more while slower ones limit sealing.
	underusedShare = 0.75
	idleQueueTime  = 50 * time.Millisecond
	// A pipeline without a queue is unloaded while its backlog arrived at no more than maxUnloadedRatio times the
	// seal rate, which lags. Above that, a stage that reports no queue is the bottleneck.
	maxUnloadedRatio = 1.75
	// peakMemory is the time constant with which the peak seal rate decays.
	peakMemory = 10 * time.Second
	// The limit includes baseTime of the whole network's seals and a part of one batch, so that it can grow
	// from a rate of 0 and so that the shares of competing gateways converge.
	baseTime         = 20 * time.Millisecond
	baseBatchDivisor = 16
)

// Signal is what a gateway knows of the load on the network.
type Signal struct {
	// QueueTime is the time that a new transaction would wait for a processor.
	QueueTime time.Duration
	// NetworkBacklog is the number of unsealed transactions from all gateways.
	NetworkBacklog uint64
	// ServiceRate is the transactions per second that executors and verifiers finish, and Load the ratio of the
	// arrival rate to it. Both are 0 unless either has a lasting queue.
	ServiceRate, Load float64
}

// controller derives the state of the pipeline and the gateway's limit from signals and seals.
type controller struct {
	config                           Config
	updatedAt, saturatedAt, queuedAt time.Time
	// saturatedByOthersAt is the latest saturation to which this gateway did not contribute.
	saturatedByOthersAt time.Time
	// capacity and networkCapacity are seal rates under backpressure, and sealRate is that at all times.
	capacity, networkCapacity, sealRate rateMeter
	peakSealRate                        float64
	latency                             latencyMeter
	shedder                             shedder

	queueTime time.Duration
	// hasExcess is set while requests add to a backlog that exceeds the allowed wait at the known capacity.
	hasExcess, isOverloaded bool
	// deferralLimit is the number in flight from which requests wait at the gateway, where they can still be refused.
	deferralLimit int
	// hasRequest and hasRefused cover the time since the last update.
	hasRequest, hasRefused bool
	// confirmedAt is the time of the latest signal of overload.
	confirmedAt time.Time
}

func (c *controller) isSaturated() bool { return c.queueTime >= saturatedQueueTime }

func (c *controller) isSaturatedByOthers() bool {
	return c.updatedAt.Sub(c.saturatedByOthersAt).Abs() < rateMemory
}

// isLight reports whether waitingCount transactions are too few to cause a queue.
func (c *controller) isLight(waitingCount int) bool { return waitingCount <= c.config.BatchSize/2 }

func (c *controller) recordCompletion() {
	c.capacity.pendingCount++
	c.sealRate.pendingCount++
}

// applySignal ends an interval.
func (c *controller) applySignal(now time.Time, signal Signal, inFlight *backlog, deferredCount int, deferredAge time.Duration) {
	elapsed, age := min(now.Sub(c.updatedAt).Abs(), rateMemory), inFlight.getAge(now)
	if c.updatedAt, c.queueTime = now, signal.QueueTime; c.isSaturated() {
		c.saturatedAt = now
		if c.isLight(inFlight.count+deferredCount) && signal.NetworkBacklog > uint64(2*c.config.BatchSize) {
			c.saturatedByOthersAt = now
		}
	}
	if c.queueTime >= idleQueueTime {
		c.queuedAt = now
	}
	hasBackpressure := c.isSaturated() || c.isOverloaded || deferredCount > 0
	c.updateRates(elapsed, hasBackpressure, inFlight.count)
	c.updateLatency(elapsed, age, inFlight.count+deferredCount, hasBackpressure)
	c.updateShedder(elapsed, signal)
	c.updateOverload(now, signal, inFlight.count+deferredCount, age, deferredAge)
	c.deferralLimit = c.computeDeferralLimit(elapsed, age, inFlight.count, deferredCount)
}

func (c *controller) updateShedder(elapsed time.Duration, signal Signal) {
	if !c.hasRequest {
		signal.Load = 0 // The reported rates still include a burst that has ended.
	}
	if c.isIdle() {
		c.shedder = shedder{priorSealRate: c.latency.peakRate}
	} else if c.shedder.applySignal(elapsed, signal); c.isOverloaded || c.isQueueDueToFault() {
		c.shedder.refusedShare = 0
	}
}

func (c *controller) isIdle() bool { return c.updatedAt.Sub(c.queuedAt).Abs() >= rateMemory }

// isQueueDueToFault reports whether the time that faults have cost explains the queue time.
func (c *controller) isQueueDueToFault() bool {
	return c.latency.getExtraLatency() >= max(c.queueTime, saturatedQueueTime)
}

func (c *controller) computeDeferralLimit(elapsed, age time.Duration, inFlightCount, deferredCount int) int {
	limit := c.countSealable(c.getTargetWait())
	switch {
	// A queue that a fault has caused leads to no refusal. Deferral would only delay the clients that have
	// failed over, whom the gateway's seal rate does not include yet.
	case c.isOverloaded || c.isQueueDueToFault():
		return math.MaxInt
	case c.isSaturated() || c.isSaturatedByOthers():
		return limit
	case deferredCount == 0 || c.updatedAt.Sub(c.saturatedAt).Abs() >= c.getAllowedWait():
		return math.MaxInt
	case age < c.getTargetWait():
		// Reports are delayed, so releasing everything would overshoot by the whole deferred queue.
		growth := 1 + elapsed.Seconds()/c.getTargetWait().Seconds()
		return max(limit, int(growth*float64(inFlightCount))+1)
	}
	return limit
}

func (c *controller) updateRates(elapsed time.Duration, hasBackpressure bool, inFlightCount int) {
	// Neither a stall nor a rate that only the limit bounds shows a lower capacity.
	if (c.sealRate.pendingCount > 0 || inFlightCount == 0) && (c.isSaturated() || !c.isOverloaded) {
		c.peakSealRate *= computeDecay(elapsed, peakMemory)
	}
	c.capacity.endInterval(elapsed, rateMemory, hasBackpressure)
	c.networkCapacity.endInterval(elapsed, rateMemory, hasBackpressure)
	c.sealRate.endInterval(elapsed, rateMemory, true)
	c.peakSealRate = max(c.peakSealRate, c.sealRate.getRate())
}

func (c *controller) updateLatency(elapsed, age time.Duration, waitingCount int, hasBackpressure bool) {
	queueAge, sealRate := age-c.getNormalLatency(), c.sealRate.getRate()
	isSurge := c.latency.isSurge(waitingCount, age) && float64(waitingCount) > c.getMinCapacity()*age.Seconds()
	if c.isOverloaded || hasBackpressure && isSurge && !c.latency.isStalled() {
		c.latency.endOverloadedInterval(elapsed, queueAge, c.isIdle() && sealRate <= underusedShare*c.peakSealRate)
	} else {
		isUnloaded := c.isIdle() && float64(waitingCount) <= maxUnloadedRatio*sealRate*age.Seconds()
		c.latency.endInterval(elapsed, queueAge, isUnloaded, c.updatedAt.Sub(c.saturatedAt).Abs() < rateMemory)
	}
}

func (c *controller) updateOverload(now time.Time, signal Signal, waitingCount int, age, deferredAge time.Duration) {
	allowedWait := c.getAllowedWait()
	// A stall adds to the age, and afterwards as much to the queue time.
	extraLatency := allowedWait - c.getMinAllowedWait()
	expectedWait := age + max(signal.QueueTime, deferredAge, extraLatency) - extraLatency
	isLate := expectedWait >= allowedWait || c.isSaturated() && deferredAge >= maxBurstTime+extraLatency
	if c.latency.isStalled() {
		isLate = max(age, signal.QueueTime) >= maxAllowedWait
	}
	// Refusing the rest of a burst that has ended would shorten no other wait.
	c.hasExcess = c.hasRequest && waitingCount > c.countSealable(allowedWait)
	isExceeded := c.hasExcess && (age >= maxBurstTime && isLate || c.isSaturatedByOthers()) ||
		max(signal.NetworkBacklog, uint64(waitingCount)) >= uint64(c.config.Window)
	// A refusal without a queue or a long wait only shows that the limit is below the capacity.
	hasQueue := c.isSaturated() || age >= allowedWait-allowedQueueTime+saturatedQueueTime/2
	if isExceeded || c.isOverloaded && c.hasRefused && hasQueue {
		c.isOverloaded, c.confirmedAt = true, now
	}
	c.hasRequest, c.hasRefused = false, false
	c.isOverloaded = c.isOverloaded && now.Sub(c.confirmedAt).Abs() < rateMemory
}

func (c *controller) getMinAllowedWait() time.Duration {
	return minAllowedWait + 2*c.config.BlockInterval
}

func (c *controller) getNormalLatency() time.Duration {
	return c.getMinAllowedWait() - allowedQueueTime
}

func (c *controller) getAllowedWait() time.Duration {
	return max(min(c.getMinAllowedWait()+c.latency.getExtraLatency(), maxAllowedWait), c.getMinAllowedWait())
}

// getTargetWait returns the wait in a steady overload.
func (c *controller) getTargetWait() time.Duration { return c.getAllowedWait() - waitMargin }

// getMinCapacity returns the transactions per second that any network is assumed to seal. The seal rate of a
// lighter load equals its arrival rate, and so does not measure the capacity.
func (c *controller) getMinCapacity() float64 {
	return float64(c.config.BatchSize) / c.getMinAllowedWait().Seconds()
}

// countSealable returns the most transactions that the gateway can expect to get sealed within wait.
func (c *controller) countSealable(wait time.Duration) int {
	return max(c.config.BatchSize, int(max(c.capacity.getRate(), c.peakSealRate, c.getMinCapacity())*wait.Seconds()))
}

// computeLimit returns the number of transactions that the gateway gets sealed within duration in overload.
func (c *controller) computeLimit(duration time.Duration) int {
	baseCount := 1 + c.config.BatchSize/baseBatchDivisor + int(c.networkCapacity.getRate()*baseTime.Seconds())
	return baseCount + int(c.capacity.getRate()*duration.Seconds())
}
