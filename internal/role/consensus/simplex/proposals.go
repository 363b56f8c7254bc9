package simplex

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

// maxViewProposals admits an optimistic proposal and its replacement.
const maxViewProposals = 2

// pendingProposal is a proposal that this node may vote for.
type pendingProposal struct {
	*pendingBlock
	parentView uint64
	// batchCertificates is released when the verification starts.
	batchCertificates        []protocol.Certificate
	started, valid, accepted bool
	// isWaiting is true once the block lacked only certificates to be valid.
	isWaiting bool
}

func (e *Engine) handleProposal(sender peer.ID, proposal *Proposal) {
	view := proposal.Block.Header.View
	if e.views.isInWindow(view, proposalWindow) && sender.Index == e.schedule.GetLeader(view) {
		e.addProposal(proposal)
		e.advance()
	}
}

func (e *Engine) addProposal(proposal *Proposal) {
	// The copy keeps a stored block from referencing the batch certificates.
	block := proposal.Block
	header := &block.Header
	r, id := e.views.getRound(header.View), header.ComputeID()
	if slices.ContainsFunc(r.proposals, func(c *pendingProposal) bool { return c.id == id }) {
		return
	}
	conflicts := slices.ContainsFunc(r.proposals, func(c *pendingProposal) bool { return c.Header.Parent == header.Parent })
	if conflicts || len(r.proposals) == maxViewProposals || proposal.ParentView >= header.View || block.CheckPayloadHash() != nil {
		e.failView(header.View)
		return
	}
	if r.hasTimedOut && len(r.proposals) == 0 {
		e.pacemaker.proposedTimeoutCount++
	}
	trace.Record(e.env, trace.ProposalReceived, header.Height)
	r.proposals = append(r.proposals, &pendingProposal{pendingBlock: e.blocks.addBlock(id, &block), parentView: proposal.ParentView, batchCertificates: proposal.BatchCertificates})
}

// verifyProposals starts to verify the proposals whose ancestors are known, even before the
// parent's notarization, so that the vote can follow that notarization at once.
func (e *Engine) verifyProposals() {
	for view := e.views.current; view <= e.views.current+nullifyLookahead; view++ {
		if r := e.views.rounds[view]; r != nil {
			for _, c := range r.proposals {
				if !c.started {
					e.verifyProposal(c)
				}
			}
		}
	}
}

func (e *Engine) verifyProposal(c *pendingProposal) {
	ancestors, _, complete := e.blocks.listBranch(c.Header.Parent)
	if !complete || !e.hasValidParent(c) {
		return
	}
	finish := func(err error) {
		c.verified = c.verified || err == nil
		trace.Record(e.env, trace.ProposalVerified, c.Header.Height)
		if c.valid = err == nil; !c.valid && c.Header.View > e.views.finalized.View {
			e.env.Logger().Debug("invalid proposal", "view", c.Header.View, "error", err)
			e.failView(c.Header.View)
		}
	}
	batchCertificates := c.batchCertificates
	c.started, c.batchCertificates = true, nil
	if err := e.checkHeader(c, e.blocks.getHead(ancestors)); err != nil {
		finish(err)
		return
	}
	e.voter.prepareVotes(c)
	e.Application.VerifyBlock(ancestors, c.Block, batchCertificates, func() {
		c.isWaiting = true
		e.acceptNextProposal()
	}, func(err error) {
		finish(err)
		e.advance()
	})
}

// hasValidParent reports whether c's parent is final, notarized or verified. Any other parent may
// have arbitrary heights and totals, which Application must never see.
func (e *Engine) hasValidParent(c *pendingProposal) bool {
	parentID, notarization := c.Header.Parent, e.views.getCertificate(Notarize, c.parentView)
	return parentID == e.Chain.GetTipID() || parentID == e.views.finalized.BlockID || e.blocks.pending[parentID].verified ||
		notarization != nil && notarization.BlockID == parentID
}

func (e *Engine) checkHeader(c *pendingProposal, parent *protocol.BlockHeader) error {
	minTimeMs := parent.TimeMs + e.Committee.Parameters.BlockIntervalMs
	if c.parentView != parent.View || c.Header.Height != parent.Height+1 || c.Header.TimeMs < minTimeMs {
		return fmt.Errorf("%w header: ParentView=%d, Height=%d and TimeMs=%d, expected %d, %d and at least %d",
			protocol.ErrInvalid, c.parentView, c.Header.Height, c.Header.TimeMs, parent.View, parent.Height+1, minTimeMs)
	}
	return e.proposalAges.checkAge(e.Committee, e.schedule.GetLeader(c.Header.View), c.Header.TimeMs, c.arrivedAt)
}

// voteForProposal votes for the first proposal of the current view that is valid and justified.
func (e *Engine) voteForProposal() {
	r := e.views.getRound(e.views.current)
	for _, c := range r.proposals {
		ballot := Ballot{Kind: Notarize, View: e.views.current, BlockID: c.id}
		if r.cast[Notarize] != nil || !c.valid || e.rejoin.mustAbstain(ballot) {
			continue
		}
		if justified, _ := e.views.checkJustification(c); !justified {
			continue
		}
		now := e.env.Now()
		if limitMs := uint64(now.UnixMilli()) + e.Committee.Parameters.ClockSkewMs; c.Header.TimeMs > limitMs {
			delayMs := min(c.Header.TimeMs-limitMs, uint64(maxViewTimeout.Milliseconds()))
			e.skewTimer.set(e.env, time.Duration(delayMs)*time.Millisecond, e.advance)
			continue
		}
		e.blocks.storeBranch(c.id)
		r.votedAt = now
		e.voter.castVote(ballot)
		e.acceptProposal(c)
	}
}

// acceptNextProposal accepts the valid proposal that the node will vote for once the block of its
// current vote is notarized. A proposal with any other view or parent may never be justified.
func (e *Engine) acceptNextProposal() {
	view, parentID, found := e.views.findNextSlot(e.getFaultBound())
	if !found {
		return
	}
	for _, c := range e.views.getRound(view).proposals {
		if (c.valid || c.isWaiting) && c.Header.Parent == parentID {
			e.acceptProposal(c)
		}
	}
}

func (e *Engine) acceptProposal(c *pendingProposal) {
	if !c.accepted && e.OnAccepted != nil {
		c.accepted = true
		e.OnAccepted(c.Block)
	}
}

// reportUpcomingTurn calls OnUpcomingTurn if it is due. The views that the node skips take no time.
func (e *Engine) reportUpcomingTurn() {
	for view, distance := e.views.current, 0; distance <= protocol.AnnouncementViews && e.OnUpcomingTurn != nil; view++ {
		if e.schedule.GetLeader(view) == e.self && view > e.upcomingView {
			e.upcomingView = view
			e.OnUpcomingTurn()
		}
		if r := e.views.rounds[view]; r == nil || r.cast[Nullify] == nil {
			distance++
		}
	}
}

// findProposalSlot returns the view that this node should propose in now, and the parent. In the
// current view it extends the highest notarized block. In the next view that is not nullified, it
// optimistically extends the block that it has just voted for.
func (e *Engine) findProposalSlot() (view uint64, parent protocol.Hash, found bool) {
	current := e.views.getRound(e.views.current)
	if e.schedule.GetLeader(e.views.current) == e.self && current.cast[Notarize] == nil && e.views.needsProposal(current, e.views.notarized.BlockID) {
		return e.views.current, e.views.notarized.BlockID, true
	}
	view, parent, found = e.views.findNextSlot(e.getFaultBound())
	return view, parent, found && e.schedule.GetLeader(view) == e.self && len(e.views.getRound(view).proposals) == 0
}

// getTransitTime returns the delay of a message from the leader of view, or 0 if that is unknown.
func (e *Engine) getTransitTime(view uint64) time.Duration {
	if link := e.env.GetLink(peer.ID{Role: peer.Consensus, Index: e.schedule.GetLeader(view)}); link.Up {
		return link.RoundTrip / 2
	}
	return 0
}

// proposeBlock proposes once the block interval has passed and there is work, or once
// getMaxProposalDelay has passed.
func (e *Engine) proposeBlock() {
	e.awaitingWork = false
	view, parentID, found := e.findProposalSlot()
	if !found {
		return
	}
	ancestors, _, complete := e.blocks.listBranch(parentID)
	if !complete {
		return
	}
	parent, now := e.blocks.getHead(ancestors), e.env.Now()
	age := e.blocks.getAge(parent, e.getTransitTime(parent.View), now)
	if age < e.pacemaker.blockInterval {
		e.proposalTimer.set(e.env, e.pacemaker.blockInterval-age, e.advance)
		return
	}
	block, batchCertificates, hasWork := e.Application.BuildBlock(ancestors)
	if delay := e.getMaxProposalDelay(parentID); !hasWork && age < delay {
		e.awaitingWork = true
		e.proposalTimer.set(e.env, delay-age, e.advance)
		return
	}
	header := &block.Header
	header.View, header.Height, header.Parent = view, parent.Height+1, parentID
	header.TimeMs = max(uint64(now.UnixMilli()), parent.TimeMs+e.Committee.Parameters.BlockIntervalMs)
	header.PayloadHash = block.Payload.ComputeHash()
	proposal := &Proposal{Block: *block, ParentView: parent.View, BatchCertificates: batchCertificates}
	e.env.Send(proposal, e.others...)
	trace.Record(e.env, trace.Proposed, header.Height, "view", view, "batch_count", len(batchCertificates))
	e.addProposal(proposal)
	e.verifyProposals()
}
