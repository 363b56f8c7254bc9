package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// deferredProposal has crossed a change of the leader, which the nodes see at different times.
//
// That includes a proposal of the present leader, if this node has requested a successor. A successor that has the proposal extends it.
// Otherwise a quorum's requests have reached the successor first, so those nodes have not voted, and can vote for its proposal in that view.
type deferredProposal struct {
	*Proposal
	sender int
	// heldUntil is when all requests that have crossed the proposal have arrived. If they are no quorum, the leader stays.
	heldUntil  time.Time
	receivedAt time.Time
}

// deferProposal keeps proposal if its sender is the leader that this node is replacing or has just replaced, or the requested one.
func (e *Engine) deferProposal(sender int, proposal *Proposal) (isKept bool) {
	view := proposal.Block.Header.View
	election, r := e.elector.getElection(view), e.views.getRound(view)
	if sender != election.previousLeader && (!election.isContested() || !election.isInHandover(sender)) {
		return false
	}
	r.deferred = slices.DeleteFunc(r.deferred, func(d deferredProposal) bool { return !election.isInHandover(d.sender) })
	isRepeat := r.proposers.Has(sender) || slices.ContainsFunc(r.deferred, func(d deferredProposal) bool { return d.sender == sender })
	isKept = !isRepeat && r.cast[Notarize] == nil
	if isKept {
		holdTime := e.pacemaker.getHoldTime()
		r.deferred = append(r.deferred, deferredProposal{proposal, sender, e.env.Now().Add(holdTime), e.env.Now()})
		e.env.After(holdTime, e.advance)
	}
	return isKept
}

// holdsProposal reports whether the node has deferred the proposal of the present leader of view.
func (e *Engine) holdsProposal(view protocol.View) bool {
	return slices.ContainsFunc(e.views.getRound(view).deferred, func(d deferredProposal) bool { return d.sender == e.elector.getLeader(view) })
}

// adoptDeferredProposals takes each one that isBacked, or whose sender leads and is not about to be replaced. The leader
// itself takes any that has crossed the start of its term.
func (e *Engine) adoptDeferredProposals() {
	for view := e.views.current + lookahead; view >= e.views.current; view-- {
		r := e.views.rounds[view]
		if r == nil || len(r.deferred) == 0 {
			continue
		}
		leader := e.elector.getLeader(view)
		index := slices.IndexFunc(r.deferred, func(d deferredProposal) bool {
			if d.sender == leader && (!e.elector.isOpposed(view) || !e.env.Now().Before(d.heldUntil)) {
				return true
			}
			hasCrossed := leader == e.self && d.heldUntil.Sub(e.elector.getElection(view).enteredAt) < 2*e.pacemaker.getHoldTime()
			return r.proposal == nil && (hasCrossed || e.isBacked(view, d.Block.Header.ComputeID(), d.sender))
		})
		if index >= 0 {
			adopted := r.deferred[index]
			r.deferred = slices.Delete(r.deferred, index, index+1)
			if e.addProposal(adopted.sender, adopted.Proposal); r.proposal != nil && r.proposal.id == adopted.Block.Header.ComputeID() {
				r.proposal.receivedAt = adopted.receivedAt
			}
		}
	}
}

// isBacked reports whether the block with id, which proposer has sent in view, is attested, is the parent of the next proposal, or
// has the vote of another node that now leads.
func (e *Engine) isBacked(view protocol.View, id protocol.Hash, proposer int) bool {
	attestedID, _ := e.views.findAttested(view)
	child, leader := e.views.getProposal(view+1), e.elector.getLeader(view)
	return id == attestedID || child != nil && child.Header.Parent == id ||
		leader != proposer && e.peers.states[leader].latestVotes[Notarize].BlockID == id
}

// releaseStaleProposals frees each view for its present leader, unless the proposal of a predecessor has this node's vote, is about to get
// it, or isBacked. It reports whether it has freed any. Children come first, so that a released one backs no parent.
func (e *Engine) releaseStaleProposals() (hasReleased bool) {
	for view := e.views.current + proposalWindow; view >= e.views.current; view-- {
		r := e.views.rounds[view]
		if r == nil || r.proposal == nil || r.proposal.proposer == e.elector.getLeader(view) {
			continue
		}
		if c := r.proposal; r.cast[Notarize] != nil || e.views.isVerifying(c) || e.isBacked(view, c.id, c.proposer) {
			// The sender's claim to have the notarization of the parent ends with its term too.
			c.isOptimistic = true
		} else {
			r.proposal, hasReleased = nil, true
		}
	}
	return hasReleased
}

// isVerifying reports whether the verification of c is running, or waits only for that of an ancestor.
func (v *viewTable) isVerifying(c *pendingProposal) bool {
	if c.started {
		return !c.isVerified
	}
	parent := v.getProposal(c.parentView)
	return parent != nil && parent.id == c.Header.Parent && v.isVerifying(parent)
}
