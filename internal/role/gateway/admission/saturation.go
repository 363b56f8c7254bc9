package admission

import "time"

const (
	// A surge is a seal rate of surgeRatio times the usual one, and of that many times what typicalGatewayCount gateways assume.
	surgeRatio, typicalGatewayCount = 1.3, 6
	// A wait of busyTime above the unloaded one shows that the bottleneck has work.
	busyTime = 300 * time.Millisecond
	// A backlog that has grown by the work of minGrowthTime is no noise.
	minGrowthTime = 350 * time.Millisecond
)

// checkpoint holds the counts of a Limiter at one seal. backlog includes the queue.
type checkpoint struct {
	at                              time.Time
	backlog, ownTotal, networkTotal int
}

// saturation detects a backlog that demand has caused. Every allowance for stalls and gaps assumes that the network could
// seal more than it does. That is refuted if the backlog grows while the bottleneck is busy and seals far more than usual,
// which no fault can cause.
type saturation struct {
	isSurging, isSaturated bool
	// rateSum divided by rateWeight is the network's mean seal rate in the last memory.
	rateSum, rateWeight float64
	// lowest has the smallest backlog since the bottleneck became busy, or is zero. Both ends of a comparison with it
	// are seals, so a gap between those does not count as growth.
	lowest checkpoint
}

// recordSample takes a sample s that e has recorded with decay, and the counts that followed it.
func (t *saturation) recordSample(s sample, decay float64, current checkpoint, e *estimator, assumedRate float64) {
	sampleRate := float64(s.networkCount) / s.interval.Seconds()
	t.rateSum, t.rateWeight = decay*t.rateSum+(1-decay)*sampleRate, decay*t.rateWeight+(1-decay)
	surgeRate := surgeRatio * max(t.rateSum/t.rateWeight, typicalGatewayCount*assumedRate)
	t.isSurging, t.isSaturated = sampleRate > surgeRate, false
	elapsed := current.at.Sub(t.lowest.at)
	switch {
	case s.wait < e.latency+busyTime:
		t.lowest = checkpoint{}
	case t.lowest.at.IsZero() || current.backlog <= t.lowest.backlog || elapsed < 0:
		t.lowest = current
	// A transaction that has waited through a stall does not show that the bottleneck was busy after it.
	case elapsed > 0 && (e.stallTime == 0 || elapsed >= s.wait):
		ownRate := float64(current.ownTotal-t.lowest.ownTotal) / elapsed.Seconds()
		networkRate := float64(current.networkTotal-t.lowest.networkTotal) / elapsed.Seconds()
		// The backlog of a stall also keeps the bottleneck busy, so one late seal could pass for growth and end the allowance.
		growthThreshold := minGrowthTime + min(e.stallTime, minGrowthTime)
		t.isSaturated = computeDuration(current.backlog-t.lowest.backlog, ownRate) > growthThreshold &&
			networkRate > max(surgeRate, stallRatio*e.networkRate)
	}
}
