package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxApprovalGroups covers the chunks of a result and the rest of their last lap.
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
	sums, groupInvalid := make([]QuorumSignature, len(groups)), make([][]int, len(groups))
	parallel.ForEach(len(groups), func(group int) {
		if sum := &sums[group]; groups[group] != nil {
			sum.Signature, sum.Signers, groupInvalid[group] = bls.AggregateValid(c.VerifierKeys, c.makeGroupStatement(resultID, group), groups[group])
		}
	})
	return sums, slices.Concat(groupInvalid...)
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
