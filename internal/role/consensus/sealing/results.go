package sealing

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

const (
	// maxExecutorResults bounds the results that one executor can hold in memory at one height.
	maxExecutorResults = 4
	// maxResultLead is the number of heights above the tip at which results wait for their block.
	maxResultLead = 16
)

// resultTracker collects the signatures and approvals of results, and decides which can be sealed. It neither signs,
// stores nor sends.
type resultTracker struct{ *heightTable }

// signatureOutcome is what follows from one SignedResult.
type signatureOutcome struct {
	// repeatedShare, if not nil, answers a repeated signature.
	repeatedShare *protocol.DrawShare
	// isConvicting is true if the signature proves the executor faulty, and isAdded if it was recorded.
	isConvicting, isAdded bool
	// isUnshared is true if the result now has f+1 signatures but no draw share.
	isUnshared bool
}

func (t *resultTracker) addSignature(sender peer.ID, message *protocol.SignedResult) (outcome signatureOutcome) {
	header := &message.Result.Header
	resultID := header.ComputeID()
	isSigned := func() bool {
		return t.committee.Signatures().VerifyNodeSignature(sender, t.committee.Statements().EncodeResult(resultID), message.Signature)
	}
	state := t.getHeight(header.Height)
	if state == nil {
		return signatureOutcome{isConvicting: t.contradictsSeal(header, resultID) && isSigned()}
	}
	r := state.findResult(resultID)
	if r != nil && r.hasSigner(sender.Index) {
		return signatureOutcome{repeatedShare: r.drawShare}
	}
	if t.tip.ChainState.ConvictedExecutors.Has(sender.Index) || !t.isPlausible(state, &message.Result) || !isSigned() {
		return outcome
	}
	outcome.isConvicting = state.isProvenWrong(sender.Index, header, resultID)
	if (r == nil && message.Result.CheckChunksRoot() != nil) || !state.reserveResult(sender.Index) {
		return outcome
	}
	r, outcome.isAdded = state.addResult(resultID, &message.Result), true
	r.signatures = append(r.signatures, protocol.NodeSignature{Index: sender.Index, Signature: message.Signature})
	slices.SortFunc(r.signatures, func(a, b protocol.NodeSignature) int { return cmp.Compare(a.Index, b.Index) })
	if len(r.signatures) == t.committee.GetResultQuorum() {
		trace.Record(t.env, trace.ResultQuorum, state.height)
	}
	outcome.isUnshared = len(r.signatures) >= t.committee.GetResultQuorum() && !r.shared
	return outcome
}

// isPlausible bounds the memory of results that nothing has checked: result must be near the tip,
// or be of the finalized block and have no more chunks than that yields.
func (t *resultTracker) isPlausible(state *heightState, result *protocol.Result) bool {
	if state.height > t.tip.Height {
		return state.height-t.tip.Height <= maxResultLead
	}
	block := t.loadBlock(state)
	return block != nil && result.Header.BlockID == block.Header.ComputeID() &&
		len(result.Chunks) <= len(t.committee.Results().SplitChunks(block, result.Header.Voided))
}

// updateResult recomputes r.status, after that of its parent.
func (t *resultTracker) updateResult(state *heightState, r *resultState) {
	header, parent, voided := &r.result.Header, t.findParent(r), t.getVoided(state)
	isParentSuperseded := parent != nil && parent.isSuperseded()
	if state.height == t.getSealedHeight()+1 {
		isParentSuperseded = header.Parent != t.sealedID
	}
	if isParentSuperseded || !isSubset(voided, header.Voided) {
		r.status = resultSuperseded
		return
	}
	r.status = resultInactive
	parentHeader := t.findLiveParent(r)
	if parentHeader == nil || !header.Voided.Equal(voided) || slices.Contains(state.refuted, r.id) {
		return
	}
	if r.approved == nil && r.committedAt.IsZero() &&
		len(t.commitments.ListUsableSigners(t.getChain(), header, r.signatures)) < t.committee.GetResultQuorum() {
		return
	}
	if r.validity == resultUnchecked {
		r.checkValidity(t.committee, parentHeader, t.loadBlock(state))
	}
	if r.validity != resultValid {
		return
	}
	if r.status = resultLive; r.committedAt.IsZero() {
		t.commitResult(state, r)
	}
}

// commitResult records that r became live. A result without chunks needs no approvals.
func (t *resultTracker) commitResult(state *heightState, r *resultState) {
	r.committedAt = t.env.Now()
	if r.result.Header.Voided.Count() > 0 {
		r.voidHeight = t.tip.Height
	}
	observeSince(t.metrics.resultQuorum, state.finalizedAt, r.committedAt)
	if len(r.result.Chunks) == 0 && r.approved == nil {
		r.approved, r.approvedAt = &protocol.ApprovedResult{Result: r.result, Executors: slices.Clone(r.signatures)}, r.committedAt
	}
}

func (t *resultTracker) needsApprovals(height uint64, resultID protocol.Hash) bool {
	state := t.getHeight(height)
	if state == nil {
		return false
	}
	r := state.findResult(resultID)
	return r == nil || r.approved == nil
}

// findSigned returns the result with resultID at height and its signatures, or nil without f+1 of those.
func (t *resultTracker) findSigned(height uint64, resultID protocol.Hash) (*protocol.Result, []protocol.NodeSignature) {
	if t.heights[height] == nil {
		return nil, nil
	}
	r := t.heights[height].findResult(resultID)
	if r == nil || len(r.signatures) < t.committee.GetResultQuorum() {
		return nil, nil
	}
	return &r.result, r.signatures
}

// findAwaitedRole returns the role whose signatures the lowest unsealed height lacks.
func (t *resultTracker) findAwaitedRole() peer.Role {
	state := t.heights[t.getSealedHeight()+1]
	if state == nil || !slices.ContainsFunc(state.results, func(r *resultState) bool { return r.isLive() }) {
		return peer.Executor
	}
	// Verifiers get no chunks before the draw, which needs the shares of the consensus nodes.
	if state.findApproved() == nil &&
		slices.ContainsFunc(state.results, func(r *resultState) bool { return r.isLive() && r.shared }) {
		return peer.Verifier
	}
	return peer.Consensus
}

// addApproved records the verified approved result with resultID. It returns nil if that was not needed.
func (t *resultTracker) addApproved(
	resultID protocol.Hash, approved *protocol.ApprovedResult,
) (*heightState, *resultState) {
	height := approved.Result.Header.Height
	if !t.needsApprovals(height, resultID) {
		return nil, nil
	}
	state := t.getHeight(height)
	r := state.addResult(resultID, &approved.Result)
	r.approved, r.approvedAt = approved, t.env.Now()
	return state, r
}

// dropIfEmptyAndInactive undoes addApproved for a result without chunks that has not become live, because no draw
// limits the number of those.
func (t *resultTracker) dropIfEmptyAndInactive(state *heightState, r *resultState) {
	if len(r.result.Chunks) == 0 && !r.isLive() && !t.commitments.HasVoted(state.height, r.id) {
		r.approved = nil
		state.dropUnsupported()
	}
}
