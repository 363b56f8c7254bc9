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
	if p.nextView > e.views.current+lookahead || e.views.getLeader(p.nextView) != e.self {
		return false
	}
	if len(p.proposals) > 0 && p.nextView > e.views.finalized.View+maxOptimisticViews {
		return false
	}
	// Other nodes have probably nullified that view too, and would nullify its child as an orphan. If both were
	// still notarized, every later view would follow them without a finalization.
	if slices.ContainsFunc(p.proposals, e.views.hasNullified) {
		return false
	}
	r := e.views.getRound(p.nextView)
	return r.proposal == nil && r.cast[Notarize] == nil && r.cast[Nullify] == nil
}

// getTransitTime returns the delay of a message from the leader of view, or 0 if that is unknown.
func (e *Engine) getTransitTime(view protocol.View) time.Duration {
	link := e.env.GetLink(peer.ID{Role: peer.Consensus, Index: e.views.getLeader(view)})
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
	e.addProposal(proposal)
	e.verifyProposals()
}

// reportUpcomingTurn calls OnUpcomingTurn if the node leads a view so soon after nextView that a request to
// the farthest node must leave now, to be answered one block interval earlier. Skipped views take no time.
func (e *Engine) reportUpcomingTurn(nextView protocol.View) {
	var delay time.Duration
	maxDelay := e.pacemaker.roundTrips.longest + 2*e.pacemaker.blockInterval
	for view := nextView; delay <= maxDelay && view <= nextView+lookahead && e.OnUpcomingTurn != nil; view++ {
		if e.views.hasCast(Ballot{Kind: Nullify, View: view}) {
			continue
		}
		if e.views.getLeader(view) == e.self {
			e.OnUpcomingTurn(delay)
		}
		delay += e.pacemaker.blockInterval
	}
}
