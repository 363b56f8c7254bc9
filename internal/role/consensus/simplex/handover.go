package simplex

import "slices"

// maxDeferredProposals bounds those of one view: one of the last leader, and one of the next.
const maxDeferredProposals = 2

// deferredProposal has crossed a change of the leader, which the nodes see at different times.
type deferredProposal struct {
	*Proposal
	sender int
}

// deferProposal keeps proposal if its sender is the leader that this node has just replaced, or has requested.
func (e *Engine) deferProposal(sender int, proposal *Proposal) (isKept bool) {
	view := proposal.Block.Header.View
	election, r := e.elector.getElection(view), e.views.getRound(view)
	isExpected := election.previousLeader == sender || election.RequestedTerm > election.Term && election.getLeader(election.RequestedTerm) == sender
	isRepeat := slices.ContainsFunc(r.deferred, func(d deferredProposal) bool { return d.sender == sender })
	if isKept = isExpected && !isRepeat && r.proposal == nil && len(r.deferred) < maxDeferredProposals; isKept {
		r.deferred = append(r.deferred, deferredProposal{proposal, sender})
	}
	return isKept
}

// adoptDeferredProposals takes each one whose sender now leads, that is attested, or that the leader has extended.
func (e *Engine) adoptDeferredProposals() {
	for view := e.views.current + lookahead; view >= e.views.current; view-- {
		r := e.views.rounds[view]
		if r == nil || r.proposal != nil {
			continue
		}
		index := slices.IndexFunc(r.deferred, func(d deferredProposal) bool {
			id, child := d.Block.Header.ComputeID(), e.views.getProposal(view+1)
			attestedID, _ := e.views.findAttested(view)
			return d.sender == e.elector.getLeader(view) || id == attestedID || child != nil && child.Header.Parent == id
		})
		if index >= 0 {
			adopted := r.deferred[index]
			r.deferred = nil
			e.addProposal(adopted.sender, adopted.Proposal)
		}
	}
}
