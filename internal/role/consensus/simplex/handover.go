package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// maxDeferredProposals bounds those of one view: one of the last leader, and one of the next.
const maxDeferredProposals = 2

// deferredProposal has crossed a change of the leader, which the nodes see at different times.
//
// That includes a proposal of the present leader, if this node has requested a successor. A successor that has the proposal extends it.
// Otherwise a quorum's requests have reached the successor first, so those nodes have not voted, and can vote for its proposal in that view.
type deferredProposal struct {
	*Proposal
	sender int
	// heldUntil is when all requests that have crossed the proposal have arrived. If they are no quorum, the leader stays.
	heldUntil time.Time
}

// deferProposal keeps proposal if its sender is the leader that this node is replacing or has just replaced, or the requested one.
func (e *Engine) deferProposal(sender int, proposal *Proposal) (isKept bool) {
	view := proposal.Block.Header.View
	election, r := e.elector.getElection(view), e.views.getRound(view)
	isChanging := election.isContested() && (sender == election.getLeader(election.Term) || sender == election.getLeader(election.RequestedTerm))
	isRepeat := slices.ContainsFunc(r.deferred, func(d deferredProposal) bool { return d.sender == sender })
	isKept = (isChanging || sender == election.previousLeader) && !isRepeat && r.proposal == nil && len(r.deferred) < maxDeferredProposals
	if isKept {
		holdTime := e.pacemaker.getHoldTime()
		r.deferred = append(r.deferred, deferredProposal{proposal, sender, e.env.Now().Add(holdTime)})
		e.env.After(holdTime, e.advance)
	}
	return isKept
}

// holdsProposal reports whether the node has deferred the proposal of the present leader of view.
func (e *Engine) holdsProposal(view protocol.View) bool {
	return slices.ContainsFunc(e.views.getRound(view).deferred, func(d deferredProposal) bool { return d.sender == e.elector.getLeader(view) })
}

// adoptDeferredProposals takes each one that is attested, that the leader has extended or voted for, or whose sender leads and
// is not about to be replaced. The leader itself takes any.
func (e *Engine) adoptDeferredProposals() {
	for view := e.views.current + lookahead; view >= e.views.current; view-- {
		r := e.views.rounds[view]
		if r == nil || r.proposal != nil {
			continue
		}
		index := slices.IndexFunc(r.deferred, func(d deferredProposal) bool {
			id, child := d.Block.Header.ComputeID(), e.views.getProposal(view+1)
			attestedID, _ := e.views.findAttested(view)
			if id == attestedID || child != nil && child.Header.Parent == id {
				return true
			}
			if leader := e.elector.getLeader(view); d.sender != leader {
				return leader == e.self || e.peers.states[leader].latestVotes[Notarize].BlockID == id
			}
			return !e.elector.isOpposed(view) || !e.env.Now().Before(d.heldUntil)
		})
		if index >= 0 {
			adopted := r.deferred[index]
			r.deferred = nil
			e.addProposal(adopted.sender, adopted.Proposal)
		}
	}
}
