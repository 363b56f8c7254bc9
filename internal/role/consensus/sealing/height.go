package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// heightState is all that the node knows about one unsealed height.
type heightState struct {
	height      uint64
	block       *protocol.Block // Nil until loadBlock.
	finalizedAt time.Time       // Zero if the block was finalized before the state existed.
	// acceptedID is the ID of the latest block that this node votes to notarize.
	acceptedID       protocol.Hash
	hasPreparedShare bool
	// votedBranch is the latest block that has this node's synced Finalize vote, or is an ancestor of one.
	votedBranch votedBlock
	// finalVoided is the voided set, once the tip's ChainState has pruned it.
	finalVoided *bitmap.Bitmap
	results     []*resultState
	// refuted holds the IDs of the results that failed a challenge.
	refuted []protocol.Hash
	// votes holds the latest seal vote of each consensus node, by index.
	votes     map[int]*sealVote
	combining bool
	// seal is verified and of this height, but its result may be unknown. receivedSeals has one notice per sender.
	seal            *sealNotice
	receivedSeals   []receivedSeal
	isVerifyingSeal bool
	// storedKeys holds the keys to delete when the height is sealed.
	storedKeys [][]byte
}

// resultValidity is the outcome of ResultRules.CheckResult.
type resultValidity uint8

const (
	resultUnchecked resultValidity = iota
	resultValid
	resultInvalid
)

// resultStatus says whether a result can be sealed on the node's chain.
type resultStatus uint8

const (
	// resultInactive is neither of the others, for example because the result is ahead of the node's chain.
	resultInactive resultStatus = iota
	// resultLive means that the result and its unsealed ancestors are valid, committed, not refuted and
	// have the voided sets of the finalized chain.
	resultLive
	// resultSuperseded means that the result can never be sealed, because a finalized void or a seal
	// replaced its input or an ancestor's.
	resultSuperseded
)

// resultState is all that the node knows about a result whose chunks match its header.
type resultState struct {
	id     protocol.Hash
	result protocol.Result
	// signatures holds the verified executor signatures, in ascending order of Index.
	signatures []protocol.NodeSignature
	validity   resultValidity
	// updateResult maintains status.
	status resultStatus
	// committedAt is zero until the result has an executor quorum.
	committedAt time.Time
	// voidHeight is 0 unless the result skips batches. It is then not below the blocks that voided them.
	voidHeight uint64
	// keepHeight is 0 unless the chain has kept the height before it recorded a seal. It is then not below the block that did.
	keepHeight uint64
	approved   *protocol.ApprovedResult
	approvedAt time.Time
	// shared is set when its record is written, and the signatures once theirs is synced.
	shared    bool
	prepared  *preparedShare
	drawShare *protocol.DrawShare
	vote      *sealVote
	// voteSigning means that this process has started to sign the vote.
	voteSigning bool
}

func (r *resultState) isLive() bool       { return r.status == resultLive }
func (r *resultState) isSuperseded() bool { return r.status == resultSuperseded }

// checkValidity sets r.validity. block is nil if it could not be read.
func (r *resultState) checkValidity(committee *protocol.Committee, parent *protocol.ResultHeader, block *protocol.Block) {
	r.validity = resultInvalid
	if block != nil && committee.Results().CheckResult(&r.result, parent, block) == nil {
		r.validity = resultValid
	}
}

func (r *resultState) hasSigner(executor int) bool {
	return slices.ContainsFunc(r.signatures, func(signature protocol.NodeSignature) bool { return signature.Index == executor })
}

// listConvictions returns the decision that convicts each signer of r.
func (r *resultState) listConvictions() (convictions []protocol.Decision) {
	for _, signature := range r.signatures {
		convictions = append(convictions, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: signature.Index})
	}
	return convictions
}

func (h *heightState) findResult(resultID protocol.Hash) *resultState {
	for _, r := range h.results {
		if r.id == resultID {
			return r
		}
	}
	return nil
}

// addResult returns the state of result, whose chunks must match its header.
func (h *heightState) addResult(resultID protocol.Hash, result *protocol.Result) *resultState {
	r := h.findResult(resultID)
	if r == nil {
		r = &resultState{id: resultID, result: *result}
		h.results = append(h.results, r)
	}
	return r
}

// findApproved returns the live, approved result, or nil.
func (h *heightState) findApproved() *resultState {
	for _, r := range h.results {
		if r.isLive() && r.approved != nil {
			return r
		}
	}
	return nil
}

func isSubset(subset, superset bitmap.Bitmap) bool {
	return len(subset) == 0 || superset.Union(subset).Equal(superset)
}

// dropAbandoned removes the results of other blocks than the finalized one with blockID. Honest
// executors sign before finalization, so such a result is no fault and must not use their quota.
func (h *heightState) dropAbandoned(blockID protocol.Hash) {
	h.results = slices.DeleteFunc(h.results, func(r *resultState) bool { return r.result.Header.BlockID != blockID })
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
	evicted.signatures = slices.DeleteFunc(evicted.signatures, func(signature protocol.NodeSignature) bool {
		return signature.Index == executor
	})
	h.dropUnsupported()
	return true
}

// dropUnsupported removes the results that have neither a signature nor approvals.
func (h *heightState) dropUnsupported() {
	h.results = slices.DeleteFunc(h.results, func(r *resultState) bool {
		return len(r.signatures) == 0 && r.approved == nil
	})
}
