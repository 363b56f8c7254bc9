package sealing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// maxExecutorResults bounds the results that one executor can hold in memory at one height.
	maxExecutorResults = 4
	// maxResultLead is the number of heights above the tip at which results wait for their block.
	maxResultLead = 16
)

func (s *Sealer) handleSignedResult(sender peer.ID, message *protocol.SignedResult) {
	header := &message.Result.Header
	resultID := header.ComputeID()
	isSigned := func() bool {
		return s.committee.VerifyNodeSignature(sender, s.committee.MakeResultStatement(resultID), message.Signature)
	}
	state := s.getHeight(header.Height)
	if state == nil {
		if s.contradictsSeal(header, resultID) && isSigned() {
			s.decisions.voteToConvict(protocol.ConvictWrongResult, sender.Index)
		}
		return
	}
	c := state.findCandidate(resultID)
	if c != nil && c.hasSigner(sender.Index) {
		if c.drawShare != nil {
			s.env.Send(c.drawShare, sender)
		}
		return
	}
	if s.tip.ChainState.ConvictedExecutors.Has(sender.Index) || !s.isPlausible(state, &message.Result) || !isSigned() {
		return
	}
	if state.isProvenWrong(sender.Index, header, resultID) {
		s.decisions.voteToConvict(protocol.ConvictWrongResult, sender.Index)
	}
	if (c == nil && message.Result.CheckChunksRoot() != nil) || !state.reserveResult(sender.Index) {
		return
	}
	c = state.addCandidate(resultID, &message.Result)
	c.signatures = append(c.signatures, protocol.NodeSignature{Index: sender.Index, Signature: message.Signature})
	slices.SortFunc(c.signatures, func(a, b protocol.NodeSignature) int { return cmp.Compare(a.Index, b.Index) })
	if len(c.signatures) == s.committee.GetResultQuorum() {
		trace.Record(s.env, trace.ResultQuorum, state.height)
	}
	if len(c.signatures) >= s.committee.GetResultQuorum() && !c.shared {
		s.advanceHeights()
		s.prepareShare(state)
		s.aggregator.StartAggregations(state.height)
	}
}

// isPlausible bounds the memory of results that nothing has checked: result must be near the tip,
// or be of the finalized block and have no more chunks than that yields.
func (s *Sealer) isPlausible(state *heightState, result *protocol.Result) bool {
	if state.height > s.tip.Height {
		return state.height-s.tip.Height <= maxResultLead
	}
	block := s.loadBlock(state)
	return block != nil && result.Header.BlockID == block.Header.ComputeID() && len(result.Chunks) <= len(s.committee.SplitChunks(block, result.Header.Voided))
}

// dropAbandoned removes the results of other blocks than the finalized one with blockID. Honest
// executors sign before finalization, so such a result is no fault and must not use their quota.
func (h *heightState) dropAbandoned(blockID protocol.Hash) {
	h.candidates = slices.DeleteFunc(h.candidates, func(c *candidate) bool { return c.result.Header.BlockID != blockID })
}

// contradictsSeal reports whether header differs from a recently sealed result of the same input.
func (s *Sealer) contradictsSeal(header *protocol.ResultHeader, resultID protocol.Hash) bool {
	first := s.recentSealed[0].Height
	if header.Height < first || header.Height > s.getSealedHeight() {
		return false
	}
	sealed := &s.recentSealed[header.Height-first]
	return sealed.HasSameInput(header) && sealed.ComputeID() != resultID
}

// isProvenWrong reports whether signing header convicts executor: the result is refuted, or the
// executor signed another one for the same input.
func (h *heightState) isProvenWrong(executor int, header *protocol.ResultHeader, resultID protocol.Hash) bool {
	return slices.Contains(h.refuted, resultID) || slices.ContainsFunc(h.candidates, func(c *candidate) bool {
		return c.id != resultID && c.result.Header.HasSameInput(header) && c.hasSigner(executor)
	})
}

// reserveResult reports whether executor may add a result. At the limit it evicts the executor's
// oldest signature on a result that is not live. Honest executors sign again after each void.
func (h *heightState) reserveResult(executor int) bool {
	var evicted *candidate
	count := 0
	for _, c := range h.candidates {
		if c.hasSigner(executor) {
			count++
			if evicted == nil && !c.live {
				evicted = c
			}
		}
	}
	if count < maxExecutorResults {
		return true
	}
	if evicted == nil {
		return false
	}
	evicted.signatures = slices.DeleteFunc(evicted.signatures, func(signature protocol.NodeSignature) bool { return signature.Index == executor })
	h.dropUnsupported()
	return true
}

// dropUnsupported removes the candidates that have neither a signature nor approvals.
func (h *heightState) dropUnsupported() {
	h.candidates = slices.DeleteFunc(h.candidates, func(c *candidate) bool { return len(c.signatures) == 0 && c.approved == nil })
}

// advanceHeights seals what it can, and then signs every share and vote that the rules allow.
func (s *Sealer) advanceHeights() {
	s.commitSeals()
	for _, state := range s.listLowestHeights(maxPendingHeights) {
		for _, c := range state.candidates {
			if s.updateCandidate(state, c, s.findParent(c), s.getVoided(state)); c.live {
				s.shareDraw(state, c)
				s.voteForSeal(state, c)
			}
		}
	}
	s.shareEarlyDraws()
	s.keepRecoveredHeights()
}

// findParent returns the unsealed parent of c, or nil if it is sealed or unknown.
func (s *Sealer) findParent(c *candidate) *candidate {
	if state := s.heights[c.result.Header.Height-1]; state != nil {
		return state.findCandidate(c.result.Header.Parent)
	}
	return nil
}

// findLiveParent returns the header of c's parent if that is the latest sealed result or live, or nil.
func (s *Sealer) findLiveParent(c *candidate) *protocol.ResultHeader {
	if c.result.Header.Parent == s.sealedID {
		return &s.seal.Header
	}
	if parent := s.findParent(c); parent != nil && parent.live {
		return &parent.result.Header
	}
	return nil
}

// updateCandidate recomputes c.live and c.superseded, after those of parent.
func (s *Sealer) updateCandidate(state *heightState, c, parent *candidate, voided bitmap.Bitmap) {
	header := &c.result.Header
	c.live, c.superseded = false, !isSubset(voided, header.Voided)
	if state.height == s.getSealedHeight()+1 {
		c.superseded = c.superseded || header.Parent != s.sealedID
	} else if parent != nil {
		c.superseded = c.superseded || parent.superseded
	}
	parentHeader := s.findLiveParent(c)
	if parentHeader == nil || c.superseded || !header.Voided.Equal(voided) || slices.Contains(state.refuted, c.id) {
		return
	}
	if c.approved == nil && c.committedAt.IsZero() && len(s.commitments.ListUsableSigners(s.getChain(), header, c.signatures)) < s.committee.GetResultQuorum() {
		return
	}
	if !c.checked {
		block := s.loadBlock(state)
		c.checked, c.valid = true, block != nil && s.committee.CheckResult(&c.result, parentHeader, block) == nil
	}
	if c.live = c.valid; c.live && c.committedAt.IsZero() {
		s.commitCandidate(state, c)
	}
}

// commitCandidate records that c became live. A result without chunks needs no approvals.
func (s *Sealer) commitCandidate(state *heightState, c *candidate) {
	c.committedAt = s.env.Now()
	observeSince(s.metrics.resultQuorum, state.finalizedAt, c.committedAt)
	if len(c.result.Chunks) == 0 && c.approved == nil {
		c.approved, c.approvedAt = &protocol.ApprovedResult{Result: c.result, Executors: slices.Clone(c.signatures)}, c.committedAt
	}
}

// shareDraw sends the draw share of the valid candidate c, if its signers have the attempts.
func (s *Sealer) shareDraw(state *heightState, c *candidate) {
	if c.shared || len(c.result.Chunks) == 0 {
		return
	}
	sendShare := func(share *protocol.DrawShare) {
		c.drawShare = share
		s.env.Send(share, s.executors...)
		trace.Record(s.env, trace.DrawShared, state.height)
	}
	// A conviction or an abstention may have come since the share was prepared.
	if c.prepared != nil && s.commitments.SpendAttempts(s.getChain(), &c.result.Header, c.prepared.signatures) != nil {
		c.shared = true
		sendShare(c.prepared.share)
	} else if record := s.commitments.SpendAttempts(s.getChain(), &c.result.Header, c.signatures); record != nil {
		c.shared = true
		s.signDraw(state, c, record, sendShare)
	}
}

// signDraw calls done with the draw share of c once record is synced.
func (s *Sealer) signDraw(state *heightState, c *candidate, record *safety.AttemptRecord, done func(*protocol.DrawShare)) {
	batch := s.makeHeightBatch(state, kindAttempt, c.id, record)
	s.signDurably(batch, s.config.Identity.ShareKey, s.committee.MakeDrawStatement(c.id), func(share bls.Signature) {
		done(&protocol.DrawShare{Height: state.height, ResultID: c.id, Share: share, Hint: share.ComputeHint()})
	})
}

func (s *Sealer) convictSigners(c *candidate) {
	for _, signature := range c.signatures {
		s.decisions.voteToConvict(protocol.ConvictWrongResult, signature.Index)
	}
}
