package simplex

import (
	"cmp"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// lateBlameViews exceeds the number of views that are notarized in one block interval.
const lateBlameViews = 2

// superviseLeader starts the timeout for the proposal that extends p, whenever that is another one.
func (e *Engine) superviseLeader(p pipeline) {
	election := e.elector.getElection(p.nextView)
	awaited := awaitedProposal{view: p.nextView, term: election.Term}
	if !e.canExtend(p) || e.elector.getLeader(p.nextView) == e.self || e.holdsProposal(p.nextView) {
		awaited = awaitedProposal{}
	}
	if awaited == e.awaited {
		return
	}
	previous := e.awaited
	if e.awaited = awaited; awaited.view == 0 {
		e.leaderTimer.stop()
		return
	}
	arrivedAt := cmp.Or(e.blocks.tipArrivedAt, e.env.Now())
	if head := e.blocks.pending[p.headID]; head != nil {
		arrivedAt = head.arrivedAt
	}
	timeout := max(e.getMaxProposalDelay(p.headID)-e.env.Now().Sub(arrivedAt).Abs(), 0) + e.pacemaker.getProposalTimeout()
	// Unless the leader has just sent the parent, it may learn of its turn half a round trip after this node.
	if previous.view+1 != awaited.view || len(p.proposals) == 0 || election.proposalCount == 0 {
		timeout += e.pacemaker.roundTrips.longest
	}
	e.leaderTimer.setAfterDrain(e.env, timeout, func() { e.handleLeaderTimeout(awaited.view) })
}

// awaitedProposal identifies the proposal whose timeout is running. The zero value is none.
type awaitedProposal struct {
	view protocol.View
	term uint16
}

// handleLeaderTimeout follows the lack of an acceptable proposal in view. A successor can use that view, unless the
// leader's last proposals have reached too few nodes to be attested. Those views are nullified in the same round of messages.
func (e *Engine) handleLeaderTimeout(view protocol.View) {
	for pending := e.views.current; pending <= view; pending++ {
		count := e.views.getRound(pending).voters[Notarize].Count()
		if count > 0 && count <= e.getFaultBound() {
			e.voteToNullify(pending, "unattested")
		}
	}
	e.elector.blameLeader(view, "silent")
	e.voter.signVotes()
}

// handleTerm gives the leader of a new term its own time for the current view.
func (e *Engine) handleTerm(period uint64, followsFailure bool) {
	e.metrics.leaderChanges.Inc()
	if followsFailure {
		e.pacemaker.recordLeaderFailure(period, e.env.Now())
	}
	if period != e.elector.schedule.getPeriod(e.views.current) {
		return
	}
	e.startProgressTimer()
	if r := e.views.getRound(e.views.current); r.cast[Notarize] == nil && !r.hasTimedOut {
		e.startViewTimer()
	}
}

// handleRequest sends the node's request for a term. That request may complete a quorum.
func (e *Engine) handleRequest() {
	e.voter.sendClaims()
	e.scheduleElection()
}

func (e *Engine) scheduleElection() {
	e.electionTimer.set(e.env, 0, func() {
		e.elector.updateTerms()
		e.advance()
	})
}

// watchWork blames a leader that delays or censors work, whatever its means. It repeats for as long as any work waits.
func (e *Engine) watchWork() {
	if e.isWatchingWork {
		return
	}
	e.isWatchingWork = true
	e.env.After(e.pacemaker.blockInterval, func() {
		e.isWatchingWork = false
		if e.Application.HasPendingWork() {
			e.checkWork()
			e.watchWork()
		}
	})
}

func (e *Engine) checkWork() {
	view := e.views.current
	ancestors, _, complete := e.blocks.listBranch(e.views.notarized.BlockID)
	leader := peer.ID{Role: peer.Consensus, Index: e.elector.getLeader(view)}
	forwardDelay, timeout := e.pacemaker.getBatchTimeouts(e.elector.schedule.getPeriod(view))
	if e.phase != phaseReady || leader.Index == e.self {
		return
	}
	// A leader could otherwise censor unseen by this node, whose request its replacement may need, by sending it no proposal.
	if !complete {
		e.blameUntilNextCheck("withheld")
	} else if max(e.Application.MeasureLateness(ancestors, leader, forwardDelay), e.measureUnfinalizedAge(ancestors, leader)-forwardDelay) > timeout {
		e.blameUntilNextCheck("late")
	}
}

// superviseSeals blames a leader that has had its time to include a seal that some node claims.
func (e *Engine) superviseSeals() {
	e.health.watchSeals()
	election := e.elector.getElection(e.views.current)
	if e.health.isSealOmitted() && election.proposalCount > lookahead && e.elector.getLeader(e.views.current) != e.self {
		e.blameUntilNextCheck("no seal")
	}
}

func (e *Engine) blameUntilNextCheck(reason string) {
	view, schedule := e.views.current, e.elector.schedule
	e.elector.blameLeader(min(view+lateBlameViews, schedule.getLastView(schedule.getPeriod(view))), reason)
}

// measureUnfinalizedAge returns the time since the first proposal of leader among the notarized ancestors, or 0. A faulty leader
// can get its blocks notarized and never finalized, by making one honest node sign Nullify in each view.
func (e *Engine) measureUnfinalizedAge(ancestors []*protocol.Block, leader peer.ID) time.Duration {
	for _, block := range ancestors {
		if proposal := e.views.getProposal(block.Header.View); proposal != nil && proposal.proposer == leader.Index {
			return e.env.Now().Sub(proposal.arrivedAt)
		}
	}
	return 0
}
