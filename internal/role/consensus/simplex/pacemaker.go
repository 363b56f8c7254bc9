package simplex

import (
	"math"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A leader without work waits idleBlockIntervals after the parent block, and at least minIdleInterval.
	minIdleInterval    = 250 * time.Millisecond
	idleBlockIntervals = 2
	// minLatency is the lowest estimate of one voting round.
	minLatency = 25 * time.Millisecond
	// latencyFactor is the number of voting rounds that a view may take beyond the idle interval.
	latencyFactor  = 4
	backoffFactor  = 1.5
	maxViewTimeout = time.Minute
	// resendInterval has no backoff, which would delay the end of a partition. A repeat costs less than
	// the views that it stands in for.
	resendInterval = 250 * time.Millisecond
	// maxRetryDelay bounds the backoff of repeated requests.
	maxRetryDelay = 500 * time.Millisecond
	// maxViewsPerTimeout bounds the views that one unproven claim to abstain nullifies after each timeout.
	maxViewsPerTimeout = 64
	// voteDelay averages about voteDelaySamples samples, each at most maxVoteDelaySample.
	voteDelaySamples   = 64
	maxVoteDelaySample = 250 * time.Millisecond
)

// pacemaker computes timeouts. They affect only speed (I2).
type pacemaker struct {
	blockInterval, idleInterval time.Duration
	// latency estimates the time from this node's Notarize vote to the notarization.
	latency time.Duration
	// voteDelay is the moving average of the time that this node takes to sign and sync a vote. It depends only on the
	// node's own processor and disk, so a faulty leader cannot raise it by sending a proposal late.
	voteDelay time.Duration
	// roundTrips is measured at the start of each view.
	roundTrips roundTrips
	// timeoutCount counts the views that timed out since the last finalization, and proposedTimeoutCount
	// those of them whose proposal came before or after the timeout.
	timeoutCount, proposedTimeoutCount int
	faultBound                         int
	// returnedPeers holds the nodes whose return has reset those counts since the last finalization.
	returnedPeers bitmap.Bitmap
	// isStalled is true if a view has timed out since the highest notarization.
	isStalled bool
	// timedOutView is the latest view that has timed out, at timedOutAt.
	timedOutView protocol.View
	timedOutAt   time.Time
	// enteredAt is the start of the current view.
	enteredAt time.Time
}

func newPacemaker(committee *protocol.Committee) *pacemaker {
	interval := time.Duration(committee.Parameters.BlockIntervalMs) * time.Millisecond
	return &pacemaker{
		blockInterval: interval, idleInterval: max(idleBlockIntervals*interval, minIdleInterval), latency: 4 * minLatency,
		faultBound: committee.GetFaultBound(peer.Consensus),
	}
}

func (p *pacemaker) getBaseTimeout() time.Duration { return p.idleInterval + latencyFactor*p.latency }

// getTimeout returns the time for a view that has a proposal.
func (p *pacemaker) getTimeout() time.Duration { return p.applyBackoff(p.getBaseTimeout()) }

// getProposalTimeout returns the time for the proposal of a leader that has work. It enters the view
// within one voting round of this node, and its proposal takes another.
func (p *pacemaker) getProposalTimeout() time.Duration {
	return p.applyBackoff(max(2*p.latency, latencyFactor*minLatency))
}

// applyBackoff lengthens timeout once the timeouts have proved too short: two views with a proposal timed
// out, or more views than faulty leaders explain. Leaders that never propose therefore cause no backoff.
func (p *pacemaker) applyBackoff(timeout time.Duration) time.Duration {
	exponent := max(p.proposedTimeoutCount-1, p.timeoutCount-max(p.faultBound, 1), 0)
	return max(timeout, time.Duration(min(float64(timeout)*math.Pow(backoffFactor, float64(exponent)), float64(maxViewTimeout))))
}

// recordNotarization updates the estimate, which rises faster than it falls. A vote from before a timeout
// gives no sample, because it may span an outage.
func (p *pacemaker) recordNotarization(r *round, now time.Time) {
	if !r.votedAt.After(p.timedOutAt) || r.cast[Nullify] != nil {
		return
	}
	sample := min(max(now.Sub(r.votedAt), minLatency), p.getTimeout())
	if sample > p.latency {
		p.latency += (sample - p.latency) / 4
	} else {
		p.latency -= (p.latency - sample) / 8
	}
}

func (p *pacemaker) recordVoteDelay(sample time.Duration) {
	p.voteDelay += (min(max(sample, 0), maxVoteDelaySample) - p.voteDelay) / voteDelaySamples
}

// enterView moves to the lowest view above the highest notarization that has no nullification.
func (e *Engine) enterView() {
	view := e.views.skipNullified(max(e.views.current, e.views.notarized.View+1))
	if view == e.views.current {
		return
	}
	if e.views.current > 0 {
		e.metrics.views.Add(float64(view - e.views.current))
	}
	e.views.current, e.pacemaker.enteredAt = view, e.env.Now()
	e.pacemaker.roundTrips = e.measureRoundTrips()
	e.delegator.delegateViews()
	e.startViewTimer()
}

func (e *Engine) startViewTimer() {
	proposalTimeout := e.pacemaker.getProposalTimeout() + e.getMaxProposalDelay(e.views.notarized.BlockID)
	e.viewTimer.set(e.env, proposalTimeout, func() { e.checkProposal(proposalTimeout) })
}

// endOutage follows the return of the node with index while more than f were absent or rejoining. The timeouts since the last finalization then
// say nothing about the network's delay or the leaders, so the backoff and the penalties start again.
func (e *Engine) endOutage(index int) {
	// Each step happens only once, because nodes that wait are silent and so absent for each other, and a faulty node can claim
	// any number of restarts.
	if !e.pacemaker.returnedPeers.Has(index) {
		e.pacemaker.returnedPeers.Set(index)
		e.pacemaker.timeoutCount, e.pacemaker.proposedTimeoutCount = 0, 0
		e.reputation.clearPenalties()
	}
	if r := e.views.getRound(e.views.current); !r.hasTimedOut && !r.hasRestartedTimer {
		r.hasRestartedTimer = true
		e.startViewTimer()
	}
	e.skipLeaders()
	e.nullifyFailingViews()
}

// skipLeaders votes Nullify in each view whose leader is not expected to propose in time. It judges a leader at the
// last moment at which the nullification delays nothing, and again only once no earlier view is pending. A vote in
// between could cross the proposal of a leader that has recovered, which would then be abandoned.
//
// A delegate does not judge the views that it leads, and only joins the votes of others. If it alone refused to
// propose, they would wait for a timeout.
func (e *Engine) skipLeaders() {
	if e.nextView == e.views.current {
		e.judgedView = e.nextView - 1
	}
	absent := e.reputation.findAbsentPeers()
	// Without a quorum no view can be skipped, and the votes would only outlast the outage.
	if absent.Count() > e.getFaultBound() {
		return
	}
	skipped := e.reputation.updateSkippedLeaders(absent)
	// The last proposal has taken half a round trip to this node, and the Nullify votes take another half.
	slack := e.pacemaker.roundTrips.quorum + e.pacemaker.blockInterval
	for view := e.nextView; view <= e.views.current+lookahead && slack > 0; view++ {
		isSkipped := e.views.getLeader(view) != e.self && e.reputation.shouldSkipView(view, skipped)
		// Any received proposal would not do, because a penalized leader could send one early.
		proposal := e.views.getProposal(view)
		if view > e.judgedView && isSkipped && (proposal == nil || !proposal.isWellFormed) {
			e.voteToNullify(view, "skipped")
		}
		e.judgedView = max(e.judgedView, view)
		if !e.views.hasCast(Ballot{Kind: Nullify, View: view}) {
			slack -= e.pacemaker.blockInterval
		}
	}
	// A vote can become overdue without any event.
	dueTime, isPending := e.reputation.findNextDueTime(e.views.getLeader(e.nextView))
	if isPending && e.nextView == e.views.current {
		e.skipTimer.set(e.env, dueTime.Sub(e.env.Now()), func() {
			e.skipLeaders()
			e.voter.signVotes()
		})
	}
}

// checkProposal is called when the current view has lasted elapsed, by which its proposal is due.
func (e *Engine) checkProposal(elapsed time.Duration) {
	if e.views.getProposal(e.views.current) == nil {
		e.handleTimeout()
		return
	}
	e.viewTimer.set(e.env, max(e.pacemaker.getTimeout()-elapsed, 0), e.handleTimeout)
}

// getMaxProposalDelay returns how long a leader without work waits after the block with parentID. After a
// block with batches the network is busy, and an empty pool says only that this leader lacks certificates.
// That does not hold if the leader may be waiting for a seal, without which its block can have no draw.
func (e *Engine) getMaxProposalDelay(parentID protocol.Hash) time.Duration {
	parent := e.Chain.GetTip()
	if pending := e.blocks.pending[parentID]; pending != nil {
		parent = &pending.Header
	}
	if e.blocks.hasBatches(parentID) && !e.Committee.ExceedsDrawnHeights(parent.Height+1, parent.ChainState.SealedHeight) {
		return e.pacemaker.blockInterval
	}
	return e.pacemaker.idleInterval
}

func (e *Engine) handleTimeout() {
	e.metrics.timeouts.Inc()
	e.env.Logger().Debug("view timed out", "view", e.views.current, "leader", e.views.getLeader(e.views.current))
	e.pacemaker.isStalled, e.pacemaker.timedOutView, e.pacemaker.timedOutAt = true, e.views.current, e.env.Now()
	e.pacemaker.timeoutCount++
	r := e.views.getRound(e.views.current)
	r.hasTimedOut = true
	if r.proposal != nil {
		e.pacemaker.proposedTimeoutCount++
	}
	if r.cast[Nullify] != nil {
		e.voter.resendVotes()
	} else {
		e.failView(e.views.current)
		e.skipLeaders()
		e.voter.signVotes()
	}
	e.scheduleResend()
}

func (e *Engine) scheduleResend() {
	e.viewTimer.set(e.env, resendInterval, func() {
		e.voter.resendVotes()
		e.scheduleResend()
	})
}

// failView blames the leader of an open view, and votes Nullify as soon as that is allowed.
func (e *Engine) failView(view protocol.View) {
	if r := e.views.getRound(view); !r.failed {
		r.failed = true
		e.reputation.penalizeLeader(view, false)
	}
	e.nullifyFailingViews()
}

// nullifyFailingViews votes Nullify, without waiting for a timeout, in each view of the lookahead that cannot be
// expected to succeed. Nullify votes never penalize the leader: f faulty votes and one honest node's penalty would
// then renew that penalty forever.
func (e *Engine) nullifyFailingViews() {
	if e.phase == phaseRejoining {
		return
	}
	for view := e.views.current; view <= e.views.current+lookahead; view++ {
		r := e.views.getRound(view)
		if r.cast[Nullify] != nil || r.certificates[Nullify] != nil {
			continue
		}
		if !r.failed && r.countDissenters() > e.getFaultBound() {
			r.failed = true
			e.reputation.penalizeLeader(view, true)
		}
		switch {
		case r.failed:
			e.voteToNullify(view, "failed")
		case r.voters[Nullify].Count() > e.getFaultBound() || e.lacksFinalizers(r):
			e.voteToNullify(view, "joined")
		case r.proposal != nil && e.views.isOrphan(r.proposal):
			e.voteToNullify(view, "orphan")
		case e.rejoin.record.mayHaveForgotten(Notarize, view) || e.lacksVoters(view):
			e.voteToNullify(view, "abstention")
		}
	}
}

// lacksFinalizers reports whether r, in which this node has not voted, can get no finalization from the nodes that are
// present, because some have signed Nullify. Faulty nodes alone never cause that.
func (e *Engine) lacksFinalizers(r *round) bool {
	if r.voters[Nullify].Count() == 0 || r.cast[Notarize] != nil {
		return false
	}
	absent := e.reputation.findAbsentPeers()
	return absent.Count() <= e.getFaultBound() && absent.Count()+r.voters[Nullify].Without(absent).Count() > e.getFaultBound()
}

// lacksVoters reports whether abstaining peers leave no quorum for view. Once a view has timed out, the absent peers
// count too, since they cannot say that they abstain. Faulty nodes alone never reach that count.
func (e *Engine) lacksVoters(view protocol.View) bool {
	count := e.peers.countAbstainers(view)
	if count > 0 && e.pacemaker.isStalled && view <= e.pacemaker.timedOutView+maxViewsPerTimeout {
		count += e.peers.countAbsentPeers(view)
	}
	return count > e.getFaultBound()
}

func (e *Engine) voteToNullify(view protocol.View, reason string) {
	if e.voter.castVote(Ballot{Kind: Nullify, View: view}) {
		trace.Record(e.env, trace.NullifyVote, 0, "view", view, "leader", e.views.getLeader(view), "reason", reason)
	}
}

// countDissenters returns the number of Notarize votes for other blocks than this node's or, if it
// has not voted, than the block with the most votes.
func (r *round) countDissenters() int {
	supportCount := 0
	for _, t := range r.tallies {
		if own := r.cast[Notarize]; t.ballot.Kind == Notarize && (own == nil || *own == t.ballot) {
			supportCount = max(supportCount, t.Count())
		}
	}
	return r.voters[Notarize].Count() - supportCount
}
