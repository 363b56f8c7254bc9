package simplex

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// maxViewProposals admits an optimistic proposal and its replacement.
const maxViewProposals = 2

// candidate is a proposal that this node may vote for.
type candidate struct {
	*pendingBlock
	parentView uint64
	// evidence is released when the verification starts.
	evidence                 []protocol.Certificate
	started, valid, accepted bool
	// isWaiting is true once the block lacked only certificates to be valid.
	isWaiting bool
}

func (e *Engine) handleProposal(sender peer.ID, proposal *Proposal) {
	view := proposal.Block.Header.View
	if e.isInWindow(view, proposalWindow) && sender.Index == e.schedule.GetLeader(view) {
		e.addProposal(proposal)
		e.advance()
	}
}

func (e *Engine) addProposal(proposal *Proposal) {
	// The copy keeps a stored block from referencing the evidence.
	block := proposal.Block
	header := &block.Header
	r, id := e.getRound(header.View), header.ComputeID()
	if slices.ContainsFunc(r.proposals, func(c *candidate) bool { return c.id == id }) {
		return
	}
	conflicts := slices.ContainsFunc(r.proposals, func(c *candidate) bool { return c.Header.Parent == header.Parent })
	if conflicts || len(r.proposals) == maxViewProposals || proposal.ParentView >= header.View || block.CheckPayloadHash() != nil {
		e.failView(header.View)
		return
	}
	r.proposals = append(r.proposals, &candidate{pendingBlock: e.addBlock(id, &block), parentView: proposal.ParentView, evidence: proposal.Evidence})
}

// verifyProposals starts to verify the proposals whose ancestors are known, even before the
// parent's notarization, so that the vote can follow that notarization at once.
func (e *Engine) verifyProposals() {
	for view := e.view; view <= e.view+nullifyLookahead; view++ {
		if r := e.rounds[view]; r != nil {
			for _, c := range r.proposals {
				if !c.started {
					e.verifyProposal(c)
				}
			}
		}
	}
}

func (e *Engine) verifyProposal(c *candidate) {
	ancestors, _, complete := e.listBranch(c.Header.Parent)
	if !complete || !e.hasValidParent(c) {
		return
	}
	finish := func(err error) {
		c.verified = c.verified || err == nil
		if c.valid = err == nil; !c.valid && c.Header.View > e.finalized.View {
			e.env.Logger().Debug("invalid proposal", "view", c.Header.View, "error", err)
			e.failView(c.Header.View)
		}
	}
	evidence := c.evidence
	c.started, c.evidence = true, nil
	if err := e.checkHeader(c, e.getHead(ancestors)); err != nil {
		finish(err)
		return
	}
	e.prepareVotes(c)
	e.Application.VerifyBlock(ancestors, c.Block, evidence, func() {
		c.isWaiting = true
		e.acceptNextProposal()
	}, func(err error) {
		finish(err)
		e.advance()
	})
}

// hasValidParent reports whether c's parent is final, notarized or verified. Any other parent may
// have arbitrary heights and totals, which Application must never see.
func (e *Engine) hasValidParent(c *candidate) bool {
	parentID, notarization := c.Header.Parent, e.getCertificate(Notarize, c.parentView)
	return parentID == e.Chain.GetTipID() || parentID == e.finalized.BlockID || e.blocks[parentID].verified ||
		notarization != nil && notarization.BlockID == parentID
}

func (e *Engine) checkHeader(c *candidate, parent *protocol.BlockHeader) error {
	minTimeMs := parent.TimeMs + e.Committee.Parameters.BlockIntervalMs
	if c.parentView != parent.View || c.Header.Height != parent.Height+1 || c.Header.TimeMs < minTimeMs {
		return fmt.Errorf("%w header: ParentView=%d, Height=%d and TimeMs=%d, expected %d, %d and at least %d",
			protocol.ErrInvalid, c.parentView, c.Header.Height, c.Header.TimeMs, parent.View, parent.Height+1, minTimeMs)
	}
	return nil
}

// checkJustification reports whether c's parent is notarized and every view between the two is
// nullified. If not, missingView is the first view that lacks its certificate, or 0 if no
// certificate can justify c.
func (e *Engine) checkJustification(c *candidate) (justified bool, missingView uint64) {
	notarization := e.finalized
	if c.parentView > e.finalized.View {
		if notarization = e.getCertificate(Notarize, c.parentView); notarization == nil {
			return false, c.parentView
		}
	}
	if notarization.View != c.parentView || notarization.BlockID != c.Header.Parent {
		return false, 0
	}
	for view := c.parentView + 1; view < c.Header.View; view++ {
		if e.getCertificate(Nullify, view) == nil {
			return false, view
		}
	}
	return true, 0
}

// voteForProposal votes for the first proposal of the current view that is valid and justified.
func (e *Engine) voteForProposal() {
	r := e.getRound(e.view)
	for _, c := range r.proposals {
		ballot := Ballot{Kind: Notarize, View: e.view, BlockID: c.id}
		if r.cast[Notarize] != nil || !c.valid || e.mustAbstain(ballot) {
			continue
		}
		if justified, _ := e.checkJustification(c); !justified {
			continue
		}
		now := e.env.Now()
		if limitMs := uint64(now.UnixMilli()) + e.Committee.Parameters.ClockSkewMs; c.Header.TimeMs > limitMs {
			delayMs := min(c.Header.TimeMs-limitMs, uint64(maxViewTimeout.Milliseconds()))
			e.skewTimer.set(e.env, time.Duration(delayMs)*time.Millisecond, e.advance)
			continue
		}
		e.storeBranch(c.id)
		r.votedAt = now
		e.castVote(ballot)
		e.acceptProposal(c)
	}
}

// acceptNextProposal accepts the valid proposal that the node will vote for once the block of its
// current vote is notarized. A proposal with any other view or parent may never be justified.
func (e *Engine) acceptNextProposal() {
	view, parentID, found := e.findNextSlot()
	if !found {
		return
	}
	for _, c := range e.getRound(view).proposals {
		if (c.valid || c.isWaiting) && c.Header.Parent == parentID {
			e.acceptProposal(c)
		}
	}
}

func (e *Engine) acceptProposal(c *candidate) {
	if !c.accepted && e.OnAccepted != nil {
		c.accepted = true
		e.OnAccepted(c.Block)
	}
}

// findNextSlot returns the next view that is not nullified, and the block that the node voted for in
// the current one. found is false without that vote, or after its Nullify vote in either view.
func (e *Engine) findNextSlot() (view uint64, parent protocol.Hash, found bool) {
	current := e.getRound(e.view)
	if current.cast[Notarize] == nil || current.cast[Nullify] != nil {
		return 0, parent, false
	}
	view = e.view + 1
	for e.getCertificate(Nullify, view) != nil {
		view++
	}
	return view, current.cast[Notarize].BlockID, e.getRound(view).cast[Nullify] == nil
}

// findProposalSlot returns the view that this node should propose in now, and the parent. In the
// current view it extends the highest notarized block. In the next view that is not nullified, it
// optimistically extends the block that it has just voted for.
func (e *Engine) findProposalSlot() (view uint64, parent protocol.Hash, found bool) {
	current := e.getRound(e.view)
	if e.schedule.GetLeader(e.view) == e.self && current.cast[Notarize] == nil && e.needsProposal(current, e.notarized.BlockID) {
		return e.view, e.notarized.BlockID, true
	}
	view, parent, found = e.findNextSlot()
	return view, parent, found && e.schedule.GetLeader(view) == e.self && len(e.getRound(view).proposals) == 0
}

// needsProposal reports whether r, which this node leads, lacks a proposal that can win votes.
func (e *Engine) needsProposal(r *round, parent protocol.Hash) bool {
	return r.cast[Nullify] == nil && len(r.proposals) < maxViewProposals && !slices.ContainsFunc(r.proposals, func(c *candidate) bool {
		justified, _ := e.checkJustification(c)
		return justified || c.Header.Parent == parent
	})
}

// proposeBlock proposes once the block interval has passed and there is work, or once
// getMaxProposalDelay has passed.
func (e *Engine) proposeBlock() {
	e.awaitingWork = false
	view, parentID, found := e.findProposalSlot()
	if !found {
		return
	}
	ancestors, _, complete := e.listBranch(parentID)
	if !complete {
		return
	}
	parent, now := e.getHead(ancestors), e.env.Now()
	age := e.getAge(parent, now)
	if age < e.pacemaker.blockInterval {
		e.proposalTimer.set(e.env, e.pacemaker.blockInterval-age, e.advance)
		return
	}
	block, evidence, hasWork := e.Application.BuildBlock(ancestors)
	if delay := e.getMaxProposalDelay(parentID); !hasWork && age < delay {
		e.awaitingWork = true
		e.proposalTimer.set(e.env, delay-age, e.advance)
		return
	}
	header := &block.Header
	header.View, header.Height, header.Parent = view, parent.Height+1, parentID
	header.TimeMs = max(uint64(now.UnixMilli()), parent.TimeMs+e.Committee.Parameters.BlockIntervalMs)
	header.PayloadHash = block.Payload.ComputeHash()
	proposal := &Proposal{Block: *block, ParentView: parent.View, Evidence: evidence}
	e.env.Send(proposal, e.others...)
	e.addProposal(proposal)
	e.verifyProposals()
}

// getAge returns the time since parent was proposed. Its arrival is a lower bound, so that a block
// time ahead of this node's clock delays nothing.
func (e *Engine) getAge(parent *protocol.BlockHeader, now time.Time) time.Duration {
	arrivedAt := e.tipArrivedAt
	if pending := e.blocks[parent.ComputeID()]; pending != nil {
		arrivedAt = pending.arrivedAt
	}
	return max(now.Sub(arrivedAt), now.Sub(time.UnixMilli(int64(parent.TimeMs))), 0)
}
