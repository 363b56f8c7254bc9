package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

// mayPropose reports whether this node leads the next view of p, and may still win votes there.
func (e *Engine) mayPropose(p pipeline) bool {
	if !e.canExtend(p) || e.elector.getLeader(p.nextView) != e.self || e.elector.hasResigned(e.elector.getElection(p.nextView)) {
		return false
	}
	r := e.views.getRound(p.nextView)
	return r.proposal == nil && r.cast[Notarize] == nil
}

// canExtend reports whether the leader of the next view of p need not wait for votes.
func (e *Engine) canExtend(p pipeline) bool {
	if p.nextView > e.views.current+lookahead {
		return false
	}
	if len(p.proposals) > 0 && p.nextView > e.views.finalized.View+maxOptimisticViews {
		return false
	}
	// Other nodes have probably nullified that view too, and would nullify its child as an orphan. If both were
	// still notarized, every later view would follow them without a finalization.
	return !slices.ContainsFunc(p.proposals, e.views.hasNullified) && !e.views.hasCast(Ballot{Kind: Nullify, View: p.nextView})
}

// getTransitTime returns the delay of the proposal of view, or 0 if that is unknown.
func (e *Engine) getTransitTime(view protocol.View) time.Duration {
	proposal := e.views.getProposal(view)
	if proposal == nil {
		return 0
	}
	link := e.env.GetLink(peer.ID{Role: peer.Consensus, Index: proposal.proposer})
	if !link.Up {
		return 0
	}
	return link.RoundTrip / 2
}

// proposeBlock extends p once the block interval has passed and there is work, or once getMaxProposalDelay
// has passed.
func (e *Engine) proposeBlock(p pipeline) {
	e.awaitingWork = false
	if !e.mayPropose(p) {
		return
	}
	ancestors, _, complete := e.blocks.listBranch(p.headID)
	if !complete {
		return
	}
	parent, now := e.blocks.getHead(ancestors), e.env.Now()
	age := e.blocks.getAge(parent, e.getTransitTime(parent.View), now)
	if delay := max(e.pacemaker.blockInterval-age, e.getSkipDelay(parent, p.nextView)); delay > 0 {
		e.proposalTimer.set(e.env, delay, e.advance)
		return
	}
	block, attachments, hasWork := e.Application.BuildBlock(ancestors)
	maxDelay := e.getMaxProposalDelay(p.headID)
	if !hasWork && age < maxDelay {
		e.awaitingWork = true
		e.proposalTimer.set(e.env, maxDelay-age, e.advance)
		return
	}
	header := &block.Header
	header.View, header.Height, header.Parent = p.nextView, parent.Height+1, p.headID
	header.TimeMs = max(uint64(now.UnixMilli()), parent.TimeMs+e.Committee.Parameters.BlockIntervalMs)
	header.PayloadHash = block.Payload.ComputeHash()
	proposal := &Proposal{
		Block: *block, ParentView: parent.View, IsOptimistic: len(p.proposals) > 0,
		Attachments: attachments,
	}
	e.env.Send(proposal, e.others...)
	trace.Record(e.env, trace.Proposed, header.Height, "view", header.View, "batch_count", len(block.Payload.Batches))
	e.addProposal(e.self, proposal)
	e.verifyProposals()
	e.elector.resignIfSlow(header.View)
}

// reportUpcomingTurn calls OnUpcomingTurn if the node leads nextView, or a view so soon after it that a request to the farthest
// node must leave now.
func (e *Engine) reportUpcomingTurn(nextView protocol.View) {
	lastView := nextView + min(protocol.View(e.pacemaker.roundTrips.longest/e.pacemaker.blockInterval)+1, lookahead)
	if e.OnUpcomingTurn != nil && (e.elector.getLeader(nextView) == e.self || e.elector.getLeader(lastView) == e.self) {
		e.OnUpcomingTurn()
	}
}
