package simplex

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

// pendingProposal is a proposal that this node may vote for.
type pendingProposal struct {
	*pendingBlock
	// proposer is the index of the sender. For a fetched block, it is that of the presumed leader.
	proposer     int
	parentView   protocol.View
	isOptimistic bool
	// receivedAt precedes arrivedAt by the time for which the node has deferred the proposal.
	receivedAt time.Time
	// attachments is released when the verification starts.
	attachments                          protocol.Attachments
	started, isVerified, valid, accepted bool
}

func (e *Engine) handleProposal(sender peer.ID, proposal *Proposal) {
	e.proposalAges.recordArrival(sender.Index, proposal.Block.Header.TimeMs, e.env.Now())
	view := proposal.Block.Header.View
	if !e.views.isInWindow(view, proposalWindow) {
		return
	}
	isFromLeader := sender.Index == e.elector.getLeader(view)
	isDeferred := (!isFromLeader || e.elector.isOpposed(view)) && e.deferProposal(sender.Index, proposal)
	if isFromLeader && !isDeferred {
		e.addProposal(sender.Index, proposal)
	}
	if isFromLeader || isDeferred {
		e.advance()
	}
}

func (e *Engine) addProposal(proposer int, proposal *Proposal) {
	// The copy keeps a stored block from referencing the attachments.
	block := proposal.Block
	header := &block.Header
	r, id := e.views.getRound(header.View), header.ComputeID()
	isFromLeader := proposer == e.elector.getLeader(header.View)
	if isFromLeader {
		e.elector.getElection(header.View).proposalCount++
	}
	if r.proposal != nil && r.proposal.id == id {
		return
	}
	isRival := r.proposal != nil && r.proposal.proposer != proposer
	isRepeat := r.proposal != nil && !isRival || r.proposers.Has(proposer) && e.blocks.pending[id] == nil
	if isRepeat || proposal.ParentView >= header.View || block.CheckPayloadHash() != nil {
		if isFromLeader {
			e.failView(header.View)
		}
		return
	}
	r.proposers.Set(proposer)
	pending := e.blocks.addBlock(id, &block)
	// The node has voted for the proposal of a predecessor, but needs no fetch if this one is notarized.
	if isRival && r.cast[Notarize] != nil {
		return
	}
	if r.hasTimedOut {
		e.pacemaker.proposedTimeoutCount++
	}
	trace.Record(e.env, trace.ProposalReceived, header.Height)
	r.proposal = &pendingProposal{
		pendingBlock: pending, proposer: proposer, parentView: proposal.ParentView, receivedAt: pending.arrivedAt,
		isOptimistic: proposal.IsOptimistic, attachments: proposal.Attachments,
	}
}

// verifyProposals starts to verify the proposals whose ancestors are known.
func (e *Engine) verifyProposals() {
	for view := e.views.current; view <= e.views.current+lookahead; view++ {
		proposal := e.views.getProposal(view)
		if proposal != nil && !proposal.started {
			e.verifyProposal(proposal)
		}
	}
}

func (e *Engine) verifyProposal(c *pendingProposal) {
	ancestors, _, complete := e.blocks.listBranch(c.Header.Parent)
	if !complete || !e.hasWellFormedParent(c) {
		return
	}
	finish := func(err error) {
		c.isVerified, c.valid = true, c.valid || err == nil
		c.isWellFormed = c.isWellFormed || c.valid
		trace.Record(e.env, trace.ProposalVerified, c.Header.Height)
		if !c.valid && e.views.getProposal(c.Header.View) == c {
			e.env.Logger().Debug("invalid proposal", "view", c.Header.View, "error", err)
			e.failView(c.Header.View)
		}
	}
	attachments := c.attachments
	c.started, c.attachments = true, protocol.Attachments{}
	err := e.checkHeader(c, e.blocks.getHead(ancestors), attachments.IsAttested)
	if err != nil {
		finish(err)
		return
	}
	e.voter.prepareVotes(c)
	e.Application.VerifyBlock(ancestors, c.Block, attachments, func() {
		c.isWellFormed = true
		e.advance()
	}, func(err error) {
		finish(err)
		e.advance()
	})
}

// hasWellFormedParent reports whether c's parent is final, notarized or well-formed. Any other parent may
// have arbitrary heights and totals, which Application must never see.
func (e *Engine) hasWellFormedParent(c *pendingProposal) bool {
	parentID, notarization := c.Header.Parent, e.views.getNotarization(c.parentView)
	return parentID == e.Chain.GetTipID() || e.blocks.pending[parentID].isWellFormed ||
		notarization != nil && notarization.BlockID == parentID
}

func (e *Engine) checkHeader(c *pendingProposal, parent *protocol.BlockHeader, isAttested bool) error {
	minTimeMs := parent.TimeMs + e.Committee.Parameters.BlockIntervalMs
	if c.parentView != parent.View || c.Header.Height != parent.Height+1 || c.Header.TimeMs < minTimeMs {
		return fmt.Errorf("%w header: ParentView=%d, Height=%d and TimeMs=%d, expected %d, %d and at least %d",
			protocol.ErrInvalid, c.parentView, c.Header.Height, c.Header.TimeMs, parent.View, parent.Height+1, minTimeMs)
	}
	// An honest node has checked the age of an attested block, which may since have waited through an outage.
	if isAttested {
		return nil
	}
	return e.proposalAges.checkAge(c.proposer, c.Header.TimeMs, c.receivedAt)
}

// voteForProposals votes for each proposal of the lookahead that is valid and justified.
func (e *Engine) voteForProposals() {
	for view := e.views.current; view <= e.views.current+lookahead; view++ {
		r := e.views.rounds[view]
		if r != nil && r.proposal != nil && r.proposal.valid && r.cast[Notarize] == nil {
			e.voteForProposal(r)
		}
	}
}

func (e *Engine) voteForProposal(r *round) {
	c := r.proposal
	ballot := Ballot{Kind: Notarize, View: c.Header.View, BlockID: c.id}
	justified, _ := e.views.checkJustification(c)
	if !justified || e.rejoin.mustAbstain(ballot) {
		return
	}
	now := e.env.Now()
	limitMs := uint64(now.UnixMilli()) + e.Committee.Parameters.ClockSkewMs
	if c.Header.TimeMs > limitMs {
		delayMs := min(c.Header.TimeMs-limitMs, uint64(maxViewTimeout.Milliseconds()))
		e.skewTimer.set(e.env, time.Duration(delayMs)*time.Millisecond, e.advance)
		return
	}
	e.blocks.storeBranch(c.id)
	r.votedAt = now
	e.voter.castVote(ballot)
}

// acceptProposals calls OnAccepted with the new proposals of p.
func (e *Engine) acceptProposals(p pipeline) {
	for _, proposal := range p.proposals {
		if !proposal.accepted && e.OnAccepted != nil {
			e.OnAccepted(proposal.Block)
		}
		proposal.accepted = true
	}
}
