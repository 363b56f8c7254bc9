package sealing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire/bitmap"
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
	r := state.findResult(resultID)
	if r != nil && r.hasSigner(sender.Index) {
		if r.drawShare != nil {
			s.env.Send(r.drawShare, sender)
		}
		return
	}
	if s.tip.ChainState.ConvictedExecutors.Has(sender.Index) || !s.isPlausible(state, &message.Result) || !isSigned() {
		return
	}
	if state.isProvenWrong(sender.Index, header, resultID) {
		s.decisions.voteToConvict(protocol.ConvictWrongResult, sender.Index)
	}
	if (r == nil && message.Result.CheckChunksRoot() != nil) || !state.reserveResult(sender.Index) {
		return
	}
	r = state.addResult(resultID, &message.Result)
	r.signatures = append(r.signatures, protocol.NodeSignature{Index: sender.Index, Signature: message.Signature})
	slices.SortFunc(r.signatures, func(a, b protocol.NodeSignature) int { return cmp.Compare(a.Index, b.Index) })
	if len(r.signatures) == s.committee.GetResultQuorum() {
		trace.Record(s.env, trace.ResultQuorum, state.height)
	}
	if len(r.signatures) >= s.committee.GetResultQuorum() && !r.shared {
		s.advanceHeights()
		s.prepareShare(state)
	}
	s.sums.offerWaiting()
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
	h.results = slices.DeleteFunc(h.results, func(r *resultState) bool { return r.result.Header.BlockID != blockID })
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
	return slices.Contains(h.refuted, resultID) || slices.ContainsFunc(h.results, func(r *resultState) bool {
		return r.id != resultID && r.result.Header.HasSameInput(header) && r.hasSigner(executor)
	})
}

// reserveResult reports whether executor may add a result. At the limit it evicts the executor's
// oldest signature on a result that is not live. Honest executors sign again after each void.
func (h *heightState) reserveResult(executor int) bool {
	var evicted *resultState
	count := 0
	for _, r := range h.results {
		if r.hasSigner(executor) {
			count++
			if evicted == nil && !r.isLive() {
				evicted = r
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

// dropUnsupported removes the results that have neither a signature nor approvals.
func (h *heightState) dropUnsupported() {
	h.results = slices.DeleteFunc(h.results, func(r *resultState) bool { return len(r.signatures) == 0 && r.approved == nil })
}

// advanceHeights seals what it can, and then signs every share and vote that the rules allow.
func (s *Sealer) advanceHeights() {
	s.commitSeals()
	for _, state := range s.listLowestHeights(maxPendingHeights) {
		for _, r := range state.results {
			if s.updateResult(state, r, s.findParent(r), s.getVoided(state)); r.isLive() {
				s.shareDraw(state, r)
				s.voteForSeal(state, r)
			}
		}
	}
	s.shareEarlyDraws()
	s.keepRecoveredHeights()
}

// findParent returns the unsealed parent of r, or nil if it is sealed or unknown.
func (s *Sealer) findParent(r *resultState) *resultState {
	if state := s.heights[r.result.Header.Height-1]; state != nil {
		return state.findResult(r.result.Header.Parent)
	}
	return nil
}

// findLiveParent returns the header of r's parent if that is the latest sealed result or live, or nil.
func (s *Sealer) findLiveParent(r *resultState) *protocol.ResultHeader {
	if r.result.Header.Parent == s.sealedID {
		return &s.seal.Header
	}
	if parent := s.findParent(r); parent != nil && parent.isLive() {
		return &parent.result.Header
	}
	return nil
}

// updateResult recomputes r.status, after that of parent.
func (s *Sealer) updateResult(state *heightState, r, parent *resultState, voided bitmap.Bitmap) {
	header := &r.result.Header
	isParentSuperseded := parent != nil && parent.isSuperseded()
	if state.height == s.getSealedHeight()+1 {
		isParentSuperseded = header.Parent != s.sealedID
	}
	if isParentSuperseded || !isSubset(voided, header.Voided) {
		r.status = resultSuperseded
		return
	}
	r.status = resultInactive
	parentHeader := s.findLiveParent(r)
	if parentHeader == nil || !header.Voided.Equal(voided) || slices.Contains(state.refuted, r.id) {
		return
	}
	if r.approved == nil && r.committedAt.IsZero() && len(s.commitments.ListUsableSigners(s.getChain(), header, r.signatures)) < s.committee.GetResultQuorum() {
		return
	}
	if r.validity == resultUnchecked {
		r.checkValidity(s.committee, parentHeader, s.loadBlock(state))
	}
	if r.validity != resultValid {
		return
	}
	if r.status = resultLive; r.committedAt.IsZero() {
		s.commitResult(state, r)
	}
}

// commitResult records that r became live. A result without chunks needs no approvals.
func (s *Sealer) commitResult(state *heightState, r *resultState) {
	r.committedAt = s.env.Now()
	observeSince(s.metrics.resultQuorum, state.finalizedAt, r.committedAt)
	if len(r.result.Chunks) == 0 && r.approved == nil {
		r.approved, r.approvedAt = &protocol.ApprovedResult{Result: r.result, Executors: slices.Clone(r.signatures)}, r.committedAt
	}
}

// shareDraw sends the draw share of the valid result r, if its signers have the attempts.
func (s *Sealer) shareDraw(state *heightState, r *resultState) {
	if r.shared || len(r.result.Chunks) == 0 {
		return
	}
	sendShare := func(share *protocol.DrawShare) {
		r.drawShare = share
		s.env.Send(share, s.executors...)
		trace.Record(s.env, trace.DrawShared, state.height)
	}
	// A conviction or an abstention may have come since the share was prepared.
	if r.prepared != nil && s.commitments.SpendAttempts(s.getChain(), &r.result.Header, r.prepared.signatures) != nil {
		r.shared = true
		sendShare(r.prepared.share)
	} else if record := s.commitments.SpendAttempts(s.getChain(), &r.result.Header, r.signatures); record != nil {
		r.shared = true
		s.signDraw(state, r, record, sendShare)
	}
}

// signDraw calls done with the draw share of r once record is synced.
func (s *Sealer) signDraw(state *heightState, r *resultState, record *safety.AttemptRecord, done func(*protocol.DrawShare)) {
	batch := s.makeHeightBatch(state, kindAttempt, r.id, record)
	s.signDurably(batch, s.config.Identity.ShareKey, s.committee.MakeDrawStatement(r.id), func(share bls.Signature) {
		done(&protocol.DrawShare{Height: state.height, ResultID: r.id, Share: share, Hint: share.ComputeHint()})
	})
}

func (s *Sealer) convictSigners(r *resultState) {
	for _, signature := range r.signatures {
		s.decisions.voteToConvict(protocol.ConvictWrongResult, signature.Index)
	}
}
