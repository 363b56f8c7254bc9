package simplex

import "time"

// keptStallTime is the part of a stall that still counts for the backoff after a partition, in case the links are slow as well as unstable.
const keptStallTime = 4 * time.Second

// watchLinks is called every resendInterval. It keeps a long timeout from outlasting the fault of the network that has caused it.
func (e *Engine) watchLinks() {
	if e.phase == phaseRejoining {
		return
	}
	disconnectedCount := 0
	for _, id := range e.others {
		if !e.env.GetLink(id).Up {
			disconnectedCount++
		}
	}
	wasPartitioned, p, r := e.isPartitioned, e.pacemaker, e.views.getRound(e.views.current)
	// Faulty nodes alone cause no partition.
	if e.isPartitioned = disconnectedCount > e.getFaultBound(); wasPartitioned && !e.isPartitioned && p.shortenBackoff(e.env.Now()) {
		if !r.hasTimedOut {
			e.startViewTimer()
		}
		e.startProgressTimer()
		e.awaited = awaitedProposal{}
		e.advance()
	}
	// A lost vote or request would otherwise be repeated only after the backoff.
	if !r.hasTimedOut && e.env.Now().Sub(p.enteredAt) > p.getBaseTimeout() {
		e.voter.resendVotes()
	}
}

// shortenBackoff forgets all but keptStallTime of the stall, and reports whether that has shortened the view timeout.
func (p *pacemaker) shortenBackoff(now time.Time) (isShorter bool) {
	timeout := p.getTimeout()
	if now.Sub(p.stalledSince) > keptStallTime {
		p.stalledSince, p.stallTime = now.Add(-keptStallTime), min(p.stallTime, keptStallTime)
	}
	return p.getTimeout() < timeout
}
