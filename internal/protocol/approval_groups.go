package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxApprovalGroups covers the chunks of a result and the rest of their last cycle.
const maxApprovalGroups = MaxBlockBatches + MaxRoleSize

// approvalGrouping is a bijection between chunks and groups for each verifier. The approvals of one group
// sign one statement, so their sum costs one pairing.
type approvalGrouping interface {
	GetGroup(chunkIndex, verifierIndex int) int
	GetChunk(group, verifierIndex int) int
}

// groupPerChunk is the approvalGrouping of Rules1.
type groupPerChunk struct{}

func (groupPerChunk) GetGroup(chunkIndex, _ int) int { return chunkIndex }
func (groupPerChunk) GetChunk(group, _ int) int      { return group }

func (r SamplingRules) getGrouping(assignment *sampling.Assignment) approvalGrouping {
	if r.committee.Parameters.RulesVersion < Rules2 {
		return groupPerChunk{}
	}
	return assignment
}

func (s Statements) encodeGroup(resultID Hash, group int) []byte {
	return s.Encode(DomainApproval, resultID, uint64(group))
}

// MakeApprovalStatement returns a verifier's claim that the chunk of the verified ticket is correct. A result
// has only one draw, so the statement and its signer identify the chunk.
func (r SamplingRules) MakeApprovalStatement(ticket *ChunkTicket, verifierIndex int) []byte {
	grouping := r.getGrouping(r.AssignVerifiers(&ticket.Header, ticket.Draw))
	return r.committee.Statements().encodeGroup(ticket.Header.ComputeID(), grouping.GetGroup(ticket.Proof.Path.Index, verifierIndex))
}

// SumApprovals returns the Approvals of the result with resultID from shares, which is indexed by chunk. The
// sums are verified, and omit the verifiers in invalid wherever their signature is wrong.
func (r SamplingRules) SumApprovals(resultID Hash, assignment *sampling.Assignment, shares [][]bls.Share) (sums []QuorumSignature, invalid []int) {
	var groups [][]bls.Share
	grouping := r.getGrouping(assignment)
	for chunkIndex, chunkShares := range shares {
		for _, share := range chunkShares {
			group := grouping.GetGroup(chunkIndex, share.Index)
			for len(groups) <= group {
				groups = append(groups, nil)
			}
			groups[group] = append(groups[group], share)
		}
	}
	sums, isValid := r.sumGroups(resultID, groups)
	if isValid {
		return sums, nil
	}
	groupInvalid := make([][]int, len(groups))
	parallel.ForEach(len(groups), func(group int) {
		if sum := &sums[group]; groups[group] != nil {
			sum.Signature, sum.Signers, groupInvalid[group] = bls.AggregateValid(r.committee.VerifierKeys, r.committee.Statements().encodeGroup(resultID, group), groups[group])
		}
	})
	return sums, slices.Concat(groupInvalid...)
}

// sumGroups sums all shares of each group, and reports whether every sum verifies. One multi-pairing costs about
// half as much as a pairing for each group, but does not name the invalid shares.
func (r SamplingRules) sumGroups(resultID Hash, groups [][]bls.Share) (sums []QuorumSignature, isValid bool) {
	sums = make([]QuorumSignature, len(groups))
	keys := make([]*bls.PublicKey, len(groups))
	parallel.ForEach(len(groups), func(group int) {
		if groups[group] != nil {
			sums[group].Signature, sums[group].Signers = bls.Aggregate(groups[group])
			keys[group] = r.sumVerifierKeys(sums[group].Signers)
		}
	})
	var batch signatureBatch
	for group, sum := range sums {
		if sum.Signers.Count() != len(groups[group]) {
			return sums, false
		}
		if groups[group] != nil {
			batch.addSignature(keys[group], r.committee.Statements().encodeGroup(resultID, group), sum.Signature)
		}
	}
	return sums, bls.VerifyMany(batch.keys, batch.statements, batch.signatures)
}

// sumVerifierKeys returns the aggregate key of signers, all of which must exist.
func (r SamplingRules) sumVerifierKeys(signers bitmap.Bitmap) *bls.PublicKey {
	keys := make([]*bls.PublicKey, 0, signers.Count())
	for verifier := range signers.All() {
		keys = append(keys, r.committee.VerifierKeys[verifier])
	}
	return bls.AggregateKeys(keys)
}

// ListApprovers returns the verifiers that approved names for each chunk. It verifies no signature, and fails
// if a verifier or a chunk does not exist, or if the approvers of a chunk satisfy no stage.
func (r SamplingRules) ListApprovers(approved *ApprovedResult) ([]bitmap.Bitmap, error) {
	header := &approved.Result.Header
	if err := r.checkDemoted(header.Demoted); err != nil {
		return nil, err
	}
	assignment := r.AssignVerifiers(header, approved.Draw)
	grouping, approvers := r.getGrouping(assignment), make([]bitmap.Bitmap, len(approved.Result.Chunks))
	for group, sum := range approved.Approvals {
		for verifier := range sum.Signers.All() {
			chunkIndex := grouping.GetChunk(group, verifier)
			if verifier >= len(r.committee.Verifiers) || chunkIndex >= len(approvers) {
				return nil, newInvalidError("approvals at height %d: verifier %d or its chunk %d does not exist", header.Height, verifier, chunkIndex)
			}
			approvers[chunkIndex].Set(verifier)
		}
	}
	for chunkIndex := range approvers {
		if !assignment.IsApproved(chunkIndex, approvers[chunkIndex]) {
			return nil, newInvalidError("approvals of chunk %d at height %d: no sampling stage is satisfied", chunkIndex, header.Height)
		}
	}
	return approvers, nil
}
