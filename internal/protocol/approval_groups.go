package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol/peer"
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

func (c *Committee) getGrouping(assignment *sampling.Assignment) approvalGrouping {
	if c.Parameters.RulesVersion < Rules2 {
		return groupPerChunk{}
	}
	return assignment
}

func (c *Committee) makeGroupStatement(resultID Hash, group int) []byte {
	return c.MakeStatement(DomainApproval, resultID, uint64(group))
}

// MakeApprovalStatement returns a verifier's claim that the chunk of the verified ticket is correct. A result
// has only one draw, so the statement and its signer identify the chunk.
func (c *Committee) MakeApprovalStatement(ticket *ChunkTicket, verifierIndex int) []byte {
	grouping := c.getGrouping(c.AssignVerifiers(&ticket.Header, ticket.Draw))
	return c.makeGroupStatement(ticket.Header.ComputeID(), grouping.GetGroup(ticket.Proof.Path.Index, verifierIndex))
}

// SumApprovals returns the Approvals of the result with resultID from shares, which is indexed by chunk. The
// sums are verified, and omit the verifiers in invalid wherever their signature is wrong.
func (c *Committee) SumApprovals(resultID Hash, assignment *sampling.Assignment, shares [][]bls.Share) (sums []QuorumSignature, invalid []int) {
	var groups [][]bls.Share
	grouping := c.getGrouping(assignment)
	for chunkIndex, chunkShares := range shares {
		for _, share := range chunkShares {
			group := grouping.GetGroup(chunkIndex, share.Index)
			for len(groups) <= group {
				groups = append(groups, nil)
			}
			groups[group] = append(groups[group], share)
		}
	}
	sums, isValid := c.sumGroups(resultID, groups)
	if isValid {
		return sums, nil
	}
	groupInvalid := make([][]int, len(groups))
	parallel.ForEach(len(groups), func(group int) {
		if sum := &sums[group]; groups[group] != nil {
			sum.Signature, sum.Signers, groupInvalid[group] = bls.AggregateValid(c.VerifierKeys, c.makeGroupStatement(resultID, group), groups[group])
		}
	})
	return sums, slices.Concat(groupInvalid...)
}

// sumGroups sums all shares of each group, and reports whether every sum verifies. One multi-pairing costs about
// half as much as a pairing for each group, but does not name the invalid shares.
func (c *Committee) sumGroups(resultID Hash, groups [][]bls.Share) (sums []QuorumSignature, isValid bool) {
	sums = make([]QuorumSignature, len(groups))
	keys := make([]*bls.PublicKey, len(groups))
	parallel.ForEach(len(groups), func(group int) {
		if groups[group] != nil {
			sums[group].Signature, sums[group].Signers = bls.Aggregate(groups[group])
			keys[group] = c.sumVerifierKeys(sums[group].Signers)
		}
	})
	var batch signatureBatch
	for group, sum := range sums {
		if sum.Signers.Count() != len(groups[group]) {
			return sums, false
		}
		if groups[group] != nil {
			batch.addSignature(keys[group], c.makeGroupStatement(resultID, group), sum.Signature)
		}
	}
	return sums, bls.VerifyMany(batch.keys, batch.statements, batch.signatures)
}

// sumVerifierKeys returns the aggregate key of signers, all of which must exist.
func (c *Committee) sumVerifierKeys(signers bitmap.Bitmap) *bls.PublicKey {
	keys := make([]*bls.PublicKey, 0, signers.Count())
	for verifier := range signers.All() {
		keys = append(keys, c.VerifierKeys[verifier])
	}
	return bls.AggregateKeys(keys)
}

// ListApprovers returns the verifiers that approved names for each chunk. It verifies no signature, and fails
// if a verifier or a chunk does not exist, or if the approvers of a chunk satisfy no stage.
func (c *Committee) ListApprovers(approved *ApprovedResult) ([]bitmap.Bitmap, error) {
	header := &approved.Result.Header
	if err := c.checkDemoted(header.Demoted); err != nil {
		return nil, err
	}
	assignment := c.AssignVerifiers(header, approved.Draw)
	grouping, approvers := c.getGrouping(assignment), make([]bitmap.Bitmap, len(approved.Result.Chunks))
	for group, sum := range approved.Approvals {
		for verifier := range sum.Signers.All() {
			chunkIndex := grouping.GetChunk(group, verifier)
			if verifier >= len(c.Verifiers) || chunkIndex >= len(approvers) {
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

// checkDemoted checks the Demoted field of a header whose draw is not verified yet.
func (c *Committee) checkDemoted(demoted bitmap.Bitmap) error {
	if demoted.Limit() > len(c.Verifiers) || demoted.Count() > c.GetFaultBound(peer.Verifier) {
		return newInvalidError("demoted set: %d verifiers up to index %d", demoted.Count(), demoted.Limit()-1)
	}
	return nil
}
