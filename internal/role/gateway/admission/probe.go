package admission

import "time"

const (
	// probeInterval is the period at which an overloaded gateway measures a latency below maxProbeLatency.
	probeInterval, maxProbeLatency = 10 * time.Second, 1750 * time.Millisecond
	// A wait below the target within probeLookback makes a probe unnecessary, unless the latency may be overestimated.
	probeLookback = 2 * time.Second
	// probeGain replaces paceGain while the pipeline is refilled.
	probeGain = 3
)

// probe halves the transactions in flight, because a full pipeline hides a rise of the latency. All gateways probe at
// the same times, because they share the backlog.
type probe struct {
	// isOpen is set from startedAt until what was admitted before halvedUntil has been sealed.
	isOpen                 bool
	startedAt, halvedUntil time.Time
}

func (p *probe) isHalving(now time.Time) bool { return p.isOpen && now.Before(p.halvedUntil) }

// updateProbe begins or ends a probe. Only a probe raises the latency to a congested wait, and only to the shortest of
// several seconds, so a gap between seals is never taken for latency.
func (l *Limiter) updateProbe(now time.Time) {
	e, p := &l.estimator, &l.probe
	target := e.getTargetWait()
	if !p.isOpen {
		// The idle time of a probe grows with the latency.
		start := now.Truncate(probeInterval * (1 + e.latency/maxProbeLatency))
		if !e.isOverloaded || !isWithin(start, now, 4*UpdateInterval) || start.Equal(p.startedAt) {
			return
		}
		wait := e.findMinWait(probeLookback)
		isLatencyLow := e.latency < queueingTarget && wait < target*9/10 || wait < target*2/3
		if !isLatencyLow && l.queue.count > 0 && l.inFlightCount < 2*l.getTargetCount(now) {
			*p = probe{isOpen: true, startedAt: start, halvedUntil: start.Add(wait / 2)}
		}
		return
	}
	e.probedAt = e.totals.activeTime
	switch {
	case e.totals.wait < target/2 || e.gap > maxWait || now.Before(p.startedAt):
		p.isOpen = false
	case p.isHalving(now):
		until := now.Add(3 * UpdateInterval)
		if until.After(p.halvedUntil) && l.inFlightCount > l.getTargetCount(now)*5/4 && isWithin(p.startedAt, now, maxWait) {
			p.halvedUntil = until
		}
	case len(l.groups) == 0 || l.groups[0].admittedAt.After(p.halvedUntil):
		p.isOpen = false
		if wait := e.findMinWait(now.Sub(p.startedAt) + probeLookback); wait > target*3/4 {
			// The target below that latency has lowered the rate.
			e.latency, e.paceRate = max(wait, e.minLatency), e.findPeakRate(historyTime)
		}
	}
}
