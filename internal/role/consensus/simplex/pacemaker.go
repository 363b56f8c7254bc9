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
	// minLeaderSlack is the least pause for which a leader is replaced. That takes about as long.
	minLeaderSlack = 60 * time.Millisecond
	// failuresPerBatchTimeout replaced leaders add one batch timeout to that of their successors.
	failuresPerBatchTimeout = 8
	// latencyFactor is the number of voting rounds that a view may take beyond the idle interval.
	latencyFactor  = 4
	backoffFactor  = 1.5
	maxViewTimeout = time.Minute
	// The backoff adds at most 1/stallTimeDivisor of the time since the last finalization.
	stallTimeDivisor = 4
	// Regardless of that time, the backoff may reach measuredRoundCount times getMeasuredRound.
	measuredRoundCount = 8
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
	// lastVoteDelay is the latest sample of voteDelay, without its limit.
	lastVoteDelay time.Duration
	// roundTrips is measured at the start of each view.
	roundTrips roundTrips
	// timeoutCount counts the views and leaders that timed out since the last finalization, and proposedTimeoutCount
	// those of them whose proposal came before or after the timeout.
	timeoutCount, proposedTimeoutCount int
	faultBound                         int
	// stallTime is 0, or the time from stalledSince to the latest of those timeouts. stalledSince is finalizedAt, unless a partition has ended since.
	stallTime    time.Duration
	stalledSince time.Time
	// leaderFailureCount counts the leaders that were replaced for a failure in failedPeriod.
	leaderFailureCount int
	failedPeriod       uint64
	// returnedPeers holds the nodes whose return has reset those counts since the last finalization.
	returnedPeers bitmap.Bitmap
	// isStalled is true if a view has timed out since the highest notarization.
	isStalled bool
	// timedOutView is the latest view that has timed out, at timedOutAt.
	timedOutView protocol.View
	timedOutAt   time.Time
	// enteredAt is the start of the current view, and finalizedAt the time of the last finalization or of the node's start.
	enteredAt, finalizedAt time.Time
}

func newPacemaker(committee *protocol.Committee, now time.Time) *pacemaker {
	interval := time.Duration(committee.Parameters.BlockIntervalMs) * time.Millisecond
	return &pacemaker{
		blockInterval: interval, idleInterval: max(idleBlockIntervals*interval, minIdleInterval), latency: 4 * minLatency,
		faultBound: committee.GetFaultBound(peer.Consensus), finalizedAt: now, stalledSince: now,
	}
}

func (p *pacemaker) getBaseTimeout() time.Duration { return p.idleInterval + latencyFactor*p.latency }

// getTimeout returns the time for a view.
func (p *pacemaker) getTimeout() time.Duration { return p.applyBackoff(p.getBaseTimeout()) }

// getProposalTimeout returns the time by which a proposal may be late.
func (p *pacemaker) getProposalTimeout() time.Duration {
	return p.applyBackoff(p.getLeaderSlack())
}

// getLeaderSlack depends on nothing that a leader can influence. It grows with this node's vote delay, because the leader's
// machine is probably like this one.
func (p *pacemaker) getLeaderSlack() time.Duration { return minLeaderSlack + 2*p.voteDelay }

// getHoldTime returns the time within which the requests for a successor that cross a message have arrived.
func (p *pacemaker) getHoldTime() time.Duration { return p.roundTrips.longest + minLatency }

// getBatchTimeouts returns the time after which a batch should have been proposed, and the time for its notarization once the
// leader was sent its certificate. The latter grows with the failures of period, in case no leader can meet it.
func (p *pacemaker) getBatchTimeouts(period uint64) (forwardDelay, timeout time.Duration) {
	forwardDelay = p.roundTrips.longest + p.blockInterval
	timeout = forwardDelay + p.getLeaderSlack()
	if period == p.failedPeriod {
		timeout += timeout * time.Duration(p.leaderFailureCount) / failuresPerBatchTimeout
	}
	return forwardDelay, p.applyBackoff(timeout)
}

func (p *pacemaker) recordLeaderFailure(period uint64, now time.Time) {
	if period != p.failedPeriod {
		p.failedPeriod, p.leaderFailureCount = period, 0
	}
	p.leaderFailureCount++
	p.recordTimeout(now)
}

func (p *pacemaker) recordTimeout(now time.Time) {
	p.timeoutCount++
	p.stallTime = now.Sub(p.stalledSince).Abs()
}

// getMeasuredRound returns the time of one voting round by this node's disk and links. Faulty nodes cannot raise it
// while a quorum of honest ones is connected.
func (p *pacemaker) getMeasuredRound() time.Duration { return p.lastVoteDelay + p.roundTrips.quorum }

// applyBackoff lengthens timeout once the timeouts have proved too short: two views with a proposal timed
// out, or more views than faulty leaders explain. Leaders that never propose therefore cause no backoff. Faulty nodes can
// make many leaders fail quickly, so the backoff exceeds a part of the time that has really passed only if this node's
// own measurements show that votes are slow.
func (p *pacemaker) applyBackoff(timeout time.Duration) time.Duration {
	exponent := max(p.proposedTimeoutCount-1, p.timeoutCount-max(p.faultBound, 1), 0)
	limit := maxViewTimeout
	if p.stallTime > 0 {
		limit = min(limit, max(timeout+p.stallTime/stallTimeDivisor, measuredRoundCount*p.getMeasuredRound()))
	}
	return max(timeout, time.Duration(min(float64(timeout)*math.Pow(backoffFactor, float64(exponent)), float64(limit))))
}

// recordNotarization updates the estimate, which rises faster than it falls. A vote from before a timeout
// gives no sample, because it may span an outage. The limit of a sample does not depend on the estimate, because a
// leader can lengthen every sample by sending its proposals to some nodes early.
func (p *pacemaker) recordNotarization(r *round, now time.Time) {
	if !r.votedAt.After(p.timedOutAt) || r.cast[Nullify] != nil {
		return
	}
	sample := min(max(now.Sub(r.votedAt), minLatency), p.applyBackoff(minIdleInterval+2*p.roundTrips.longest+p.getLeaderSlack()))
	if sample > p.latency {
		p.latency += (sample - p.latency) / 4
	} else {
		p.latency -= (p.latency - sample) / 8
	}
}

func (p *pacemaker) recordVoteDelay(sample time.Duration) {
	p.lastVoteDelay = sample
	p.voteDelay += (min(max(sample, 0), maxVoteDelaySample) - p.voteDelay) / voteDelaySamples
}

// enterView moves to the lowest view above the highest notarization that has no nullification.
func (e *Engine) enterView() {
	view := e.views.skipNullified(max(e.views.current, e.views.notarized.View+1))
	if view == e.views.current {
		return
	}
	if e.views.current == 0 || e.elector.schedule.getPeriod(view) != e.elector.schedule.getPeriod(e.views.current) {
		e.startProgressTimer()
	}
	if e.views.current > 0 {
		e.metrics.views.Add(float64(view - e.views.current))
	}
	e.views.current, e.pacemaker.enteredAt = view, e.env.Now()
	e.pacemaker.roundTrips = e.measureRoundTrips()
	e.superviseSeals()
	e.elector.updateTerms()
	e.metrics.leader.Set(float64(e.elector.getLeader(view)))
	e.startViewTimer()
}

func (e *Engine) startViewTimer() {
	e.viewTimer.set(e.env, e.pacemaker.getTimeout(), e.handleTimeout)
}

// endOutage follows the return of the node with index while more than f were absent or rejoining. The timeouts since the last finalization then
// say nothing about the network's delay or the leaders, so the backoff and the penalties start again.
func (e *Engine) endOutage(index int) {
	// Each step happens only once, because nodes that wait are silent and so absent for each other, and a faulty node can claim
	// any number of restarts.
	if !e.pacemaker.returnedPeers.Has(index) {
		e.pacemaker.returnedPeers.Set(index)
		e.pacemaker.timeoutCount, e.pacemaker.proposedTimeoutCount = 0, 0
		e.health.clearPenalties()
		e.startProgressTimer()
	}
	if r := e.views.getRound(e.views.current); !r.hasTimedOut && !r.hasRestartedTimer {
		r.hasRestartedTimer = true
		e.startViewTimer()
	}
	e.nullifyFailingViews()
}

// getMaxProposalDelay returns how long a leader without work waits after the block with parentID. After a
// block with batches the network is busy, and an empty pool says only that this leader lacks certificates.
// That does not hold if the leader may be waiting for a seal, without which its block can have no draw.
func (e *Engine) getMaxProposalDelay(parentID protocol.Hash) time.Duration {
	parent := e.Chain.GetTip()
	if pending := e.blocks.pending[parentID]; pending != nil {
		parent = &pending.Header
	}
	if e.blocks.hasBatches(parentID) && !e.Committee.Chain().ExceedsDrawnHeights(parent.Height+1, parent.ChainState.SealedHeight) {
		return e.pacemaker.blockInterval
	}
	return e.pacemaker.idleInterval
}

func (e *Engine) handleTimeout() {
	e.metrics.timeouts.Inc()
	e.env.Logger().Debug("view timed out", "view", e.views.current, "leader", e.elector.getLeader(e.views.current))
	e.pacemaker.isStalled, e.pacemaker.timedOutView, e.pacemaker.timedOutAt = true, e.views.current, e.env.Now()
	e.pacemaker.recordTimeout(e.env.Now())
	r := e.views.getRound(e.views.current)
	r.hasTimedOut = true
	if r.proposal != nil {
		e.pacemaker.proposedTimeoutCount++
	}
	if r.cast[Nullify] != nil {
		e.voter.resendVotes()
	} else {
		e.failView(e.views.current)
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
	e.markFailed(view)
	e.nullifyFailingViews()
}

// markFailed blames no leader for the proposal of its predecessor. A view beyond the lookahead stays usable for the successor.
func (e *Engine) markFailed(view protocol.View) {
	r := e.views.getRound(view)
	if !r.failed && view >= e.views.current && (r.proposal == nil || r.proposal.proposer == e.elector.getLeader(view)) {
		e.elector.blameLeader(view, "failed")
	}
	r.failed = r.failed || view <= e.views.current+lookahead
}

// nullifyFailingViews votes Nullify, without waiting for a timeout, in each view of the lookahead that cannot be
// expected to succeed. Nullify votes blame no leader, because f faulty ones and one false suspicion suffice for them.
func (e *Engine) nullifyFailingViews() {
	if e.phase == phaseRejoining {
		return
	}
	e.blameForLateSplits()
	for view := e.views.current; view <= e.views.current+lookahead; view++ {
		r := e.views.getRound(view)
		if r.cast[Nullify] != nil || r.certificates[Nullify] != nil {
			continue
		}
		// A proposal whose parentView is below the finalized view conflicts with the finalized block.
		skipsFinalizedView := r.proposal != nil && r.proposal.parentView < e.views.finalized.View && view > e.views.finalized.View
		if !r.failed && (skipsFinalizedView || e.leavesNoQuorum(r)) {
			e.markFailed(view)
		}
		switch {
		case r.failed:
			e.voteToNullify(view, "failed")
		case r.voters[Nullify].Count() > e.getFaultBound() || e.lacksFinalizers(view) || e.followsTimeout(view) || e.isAbandoned(view):
			e.voteToNullify(view, "joined")
		case r.proposal != nil && e.views.isOrphan(r.proposal):
			e.voteToNullify(view, "orphan")
		case e.rejoin.record.mayHaveForgotten(Notarize, view) || e.lacksVoters(view):
			e.voteToNullify(view, "abstention")
		}
	}
}

// blameForLateSplits blames a leader whose proposal turns out to have split the votes after this node has joined the Nullify
// votes of others, which overtake relayed Notarize votes. The successor may need the request of every honest node.
func (e *Engine) blameForLateSplits() {
	for view := max(e.views.notarized.View+1, max(e.views.current, lookahead)-lookahead); view <= e.views.current+lookahead; view++ {
		r := e.views.rounds[view]
		if r == nil || r.failed || r.proposal == nil || r.cast[Nullify] == nil && r.certificates[Nullify] == nil {
			continue
		}
		if r.proposal.proposer == e.elector.getLeader(view) && e.leavesNoQuorum(r) {
			r.failed = true
			e.elector.blameLeader(view, "split")
		}
	}
}

// leavesNoQuorum reports whether the dissenters of r and the absent nodes leave no quorum. A node that is both counts once,
// so faulty nodes alone never cause that.
func (e *Engine) leavesNoQuorum(r *round) bool {
	dissenterCount := r.countDissenters()
	return dissenterCount > 0 && dissenterCount+e.health.findAbsentPeers().Without(r.voters[Notarize]).Count() > e.getFaultBound()
}

// followsTimeout reports whether view, in which this node has not voted, has a Nullify vote and may have an orphan of the view that
// has timed out. A faulty leader can send a few nodes a whole lookahead of those, each of which would otherwise cost a timeout.
func (e *Engine) followsTimeout(view protocol.View) bool {
	r := e.views.getRound(view)
	return e.pacemaker.isStalled && view <= e.pacemaker.timedOutView+lookahead && r.voters[Nullify].Count() > 0 && r.cast[Notarize] == nil
}

// isAbandoned reports whether the leader of view has signed Nullify there, and so sends no proposal. A failed predecessor can have caused that.
func (e *Engine) isAbandoned(view protocol.View) bool {
	r := e.views.getRound(view)
	return e.pacemaker.timeoutCount > 0 && r.proposal == nil && r.cast[Notarize] == nil && r.voters[Nullify].Has(e.elector.getLeader(view))
}

// lacksFinalizers reports whether view, in which this node has not voted, can get no finalization from the nodes that are
// present and do not abstain, because some have signed Nullify. Faulty nodes alone never cause that.
func (e *Engine) lacksFinalizers(view protocol.View) bool {
	r := e.views.getRound(view)
	if r.voters[Nullify].Count() == 0 || r.cast[Notarize] != nil {
		return false
	}
	absent := e.health.findAbsentPeers()
	return absent.Count() <= e.getFaultBound() && absent.Union(r.voters[Nullify]).Union(e.peers.findAbstainers(view)).Count() > e.getFaultBound()
}

// lacksVoters reports whether abstaining peers leave no quorum for view. Once a view has timed out, the absent peers
// count too, since they cannot say that they abstain. Faulty nodes alone never reach that count.
func (e *Engine) lacksVoters(view protocol.View) bool {
	count := e.peers.findAbstainers(view).Count()
	if count > 0 && e.pacemaker.isStalled && view <= e.pacemaker.timedOutView+maxViewsPerTimeout {
		count += e.peers.countAbsentPeers(view)
	}
	return count > e.getFaultBound()
}

func (e *Engine) voteToNullify(view protocol.View, reason string) {
	if e.voter.castVote(Ballot{Kind: Nullify, View: view}) {
		trace.Record(e.env, trace.NullifyVote, 0, "view", view, "leader", e.elector.getLeader(view), "reason", reason)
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
