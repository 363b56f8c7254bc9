package simplex

import "time"

// This file holds the one rule on which progress rests. See "Progress" in the package documentation.

// progressTimeoutFactor is the number of view timeouts in which a leader must get a block finalized.
const progressTimeoutFactor = 2

// startProgressTimer is called for each new leader and each finalization. On expiry the node rejects the leader, whatever that has sent.
func (e *Engine) startProgressTimer() {
	e.progressTimer.setAfterDrain(e.env, progressTimeoutFactor*e.pacemaker.getTimeout(), func() {
		election := e.elector.getElection(e.views.current)
		election.minTerm = max(election.minTerm, election.Term+1)
		e.startProgressTimer()
		e.scheduleElection()
	})
}

// recordFinalization credits the leader, unless an honest node requests its successor. Faulty nodes could otherwise keep their
// leader by completing the finalizations of only one honest node, whose request the others need.
func (e *Engine) recordFinalization() {
	e.pacemaker.finalizedAt, e.pacemaker.stalledSince = e.env.Now(), e.env.Now()
	if election := e.elector.getElection(e.views.current); e.elector.countRequests(election) <= e.getFaultBound() {
		election.minTerm = 0
		e.startProgressTimer()
	}
}

// isFinalizationOverdue reports whether the last finalization is older than the progress timeout without its backoff.
func (p *pacemaker) isFinalizationOverdue(now time.Time) bool {
	return now.Sub(p.finalizedAt) > progressTimeoutFactor*p.getBaseTimeout()
}
