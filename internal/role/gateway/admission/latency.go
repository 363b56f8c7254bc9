package admission

import "time"

const (
	// sustainedMemory is the time constant of the seal rate against which a deficit counts.
	sustainedMemory = 10 * time.Second
	// Soon after a step, that rate is still low, and sustainedShare of the peak rate replaces it.
	sustainedShare = 0.9
	// A deficit of minStallTime is a stall. After a saturation, whose gaps between seals are longer, it takes
	// minSaturatedStallTime.
	minStallTime, minSaturatedStallTime = 400 * time.Millisecond, 800 * time.Millisecond
	// Waits keep growing for up to recoveryTime after a stall, while its backlog passes through the stages.
	recoveryTime = 2 * time.Second
	// A load above surgeFactor times the sustained rate is a surge.
	surgeFactor = 2
	// latencyDecay is in seconds per second.
	latencyDecay = 0.2
	maxLatency   = maxAllowedWait - allowedQueueTime
)

// latencyMeter measures the part of the wait that the load did not cause. More load never lowers the
// network's seal rate, and a fault does, whether or not it also fills queues. The network's rate, unlike
// the gateway's, is unchanged when clients fail over.
type latencyMeter struct {
	sustainedRate, recentRate rateMeter
	// peakRate is the decaying maximum of recentRate.
	peakRate float64
	// deficit is the time by which sealing is behind sustainedRate.
	deficit time.Duration
	// remainingStallTime is positive until recoveryTime after a stall.
	remainingStallTime time.Duration
	// stallWait is the wait that the latest stall caused. Outside overload, it falls only with the backlog's age.
	stallWait time.Duration
}

func (m *latencyMeter) updateRates(elapsed time.Duration) {
	m.recentRate.pendingCount = m.sustainedRate.pendingCount
	m.recentRate.endInterval(elapsed, rateMemory, true)
	m.sustainedRate.endInterval(elapsed, sustainedMemory, true)
	m.peakRate = max(m.peakRate*computeDecay(elapsed, sustainedMemory), m.recentRate.getRate())
}

// endInterval takes queueAge, the part of the backlog's age above the normal latency. All of it
// is latency if isUnloaded is set.
func (m *latencyMeter) endInterval(elapsed, queueAge time.Duration, isUnloaded, wasSaturated bool) {
	sealedSeconds := float64(m.sustainedRate.pendingCount) / max(m.sustainedRate.getRate(), sustainedShare*m.peakRate, 1)
	m.deficit = max(min(m.deficit+elapsed-time.Duration(sealedSeconds*float64(time.Second)), queueAge), 0)
	m.updateRates(elapsed)
	if m.remainingStallTime = max(m.remainingStallTime-elapsed, 0); m.deficit >= minSaturatedStallTime || m.deficit >= minStallTime && !wasSaturated {
		m.remainingStallTime = recoveryTime
	}
	if m.stallWait = max(m.decayStallWait(elapsed), min(m.stallWait, queueAge)); isUnloaded || m.isStalled() {
		m.stallWait = max(m.stallWait, queueAge)
	}
}

// endOverloadedInterval is endInterval while the load or admission causes the gaps between seals,
// so that a deficit means nothing. isUnderused is set if the pipeline has no queue and seals far less than it did.
func (m *latencyMeter) endOverloadedInterval(elapsed, queueAge time.Duration, isUnderused bool) {
	m.updateRates(elapsed)
	if m.deficit, m.remainingStallTime, m.stallWait = 0, 0, m.decayStallWait(elapsed); isUnderused {
		m.stallWait = max(m.stallWait, queueAge)
	}
}

func (m *latencyMeter) decayStallWait(elapsed time.Duration) time.Duration {
	return max(min(m.stallWait, maxLatency)-time.Duration(latencyDecay*float64(elapsed)), 0)
}

// isSurge reports whether waitingCount transactions within age are a surge, whose first blocks take long to seal.
func (m *latencyMeter) isSurge(waitingCount int, age time.Duration) bool {
	return float64(waitingCount) > surgeFactor*m.sustainedRate.getRate()*age.Seconds()
}

func (m *latencyMeter) isStalled() bool { return m.remainingStallTime > 0 }

// getExtraLatency returns the time that faults add to the normal latency.
func (m *latencyMeter) getExtraLatency() time.Duration { return max(m.deficit, m.stallWait) }
