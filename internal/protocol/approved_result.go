package protocol

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/bitmap"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/wire"
)

// ApprovedResult is a result with the evidence of both defences: the signatures of f+1 executors
// (I8), and the approvals of each chunk's sample (I9). A result without chunks has a zero Draw.
type ApprovedResult struct {
	Result Result
	// Executors is in ascending order of Index.
	Executors []NodeSignature
	Draw      bls.Signature
	// Approvals holds the aggregate of each chunk's approvals. Signers are verifier indexes.
	Approvals []QuorumSignature
}

// Code implements wire.Coder.
func (a *ApprovedResult) Code(c *wire.Codec) {
	a.Result.Code(c)
	wire.List(c, &a.Executors, MaxRoleSize)
	a.Draw.Code(c)
	wire.List(c, &a.Approvals, MaxBlockBatches)
}

// HasApproval reports whether a holds the approvals of a chunk. A partial result, which nodes exchange
// while other chunks are still being verified, has no signers for those chunks.
func (a *ApprovedResult) HasApproval(chunkIndex int) bool {
	return chunkIndex < len(a.Approvals) && len(a.Approvals[chunkIndex].Signers) > 0
}

// IsComplete reports whether a holds the approvals of every chunk.
func (a *ApprovedResult) IsComplete() bool {
	for chunkIndex := range a.Result.Chunks {
		if !a.HasApproval(chunkIndex) {
			return false
		}
	}
	return true
}

// VerifyApprovedResult checks the executor quorum, the draw and the approvals of approved. The
// caller also checks the result itself, with CheckResult.
func (c *Committee) VerifyApprovedResult(approved *ApprovedResult) error {
	if !approved.IsComplete() {
		return newInvalidError("result at height %d: a chunk has no approvals", approved.Result.Header.Height)
	}
	_, err := c.MergeApprovals(nil, approved)
	return err
}

// MergeApprovals returns verified with the approvals that only received has, after checking them.
// verified is nil or valid evidence of the same result, and both may be partial. Whatever verified
// already holds is taken from it and ignored in received. Neither argument is modified.
func (c *Committee) MergeApprovals(verified, received *ApprovedResult) (*ApprovedResult, error) {
	var batch signatureBatch
	header := &received.Result.Header
	resultID := header.ComputeID()
	if verified == nil {
		if err := c.verifyExecutors(received, resultID); err != nil {
			return nil, err
		}
		if len(received.Approvals) == 0 {
			return received, nil
		}
		if err := c.checkDemoted(header.Demoted); err != nil {
			return nil, err
		}
		verified = &ApprovedResult{
			Result: received.Result, Executors: received.Executors, Draw: received.Draw, Approvals: make([]QuorumSignature, len(received.Approvals)),
		}
		batch.addSignature(c.SealKey, c.MakeDrawStatement(resultID), received.Draw)
	}
	if len(received.Approvals) != len(verified.Approvals) {
		return nil, newInvalidError("result at height %d: %d approvals, expected %d", header.Height, len(received.Approvals), len(verified.Approvals))
	}
	merged, assignment := *verified, c.AssignVerifiers(&verified.Result.Header, verified.Draw)
	merged.Approvals = slices.Clone(verified.Approvals)
	var signerKeys []*bls.PublicKey
	for chunkIndex := range merged.Approvals {
		if verified.HasApproval(chunkIndex) || !received.HasApproval(chunkIndex) {
			continue
		}
		approval := received.Approvals[chunkIndex]
		if approval.Signers.Limit() > len(c.Verifiers) || !assignment.IsApproved(chunkIndex, approval.Signers) {
			return nil, newInvalidError("approvals of chunk %d at height %d: no sampling stage is satisfied", chunkIndex, header.Height)
		}
		signerKeys = signerKeys[:0]
		for verifier := range approval.Signers.All() {
			signerKeys = append(signerKeys, c.VerifierKeys[verifier])
		}
		batch.addSignature(bls.AggregateKeys(signerKeys), c.MakeApprovalStatement(resultID, chunkIndex), approval.Signature)
		merged.Approvals[chunkIndex] = approval
	}
	if !bls.VerifyMany(batch.keys, batch.statements, batch.signatures) {
		return nil, newInvalidError("draw or approval signature at height %d", header.Height)
	}
	return &merged, nil
}

// signatureBatch holds the arguments of bls.VerifyMany.
type signatureBatch struct {
	keys       []*bls.PublicKey
	statements [][]byte
	signatures []bls.Signature
}

func (b *signatureBatch) addSignature(key *bls.PublicKey, statement []byte, signature bls.Signature) {
	b.keys, b.statements, b.signatures = append(b.keys, key), append(b.statements, statement), append(b.signatures, signature)
}

// verifyExecutors checks the chunks of approved against its header, and the executor quorum.
func (c *Committee) verifyExecutors(approved *ApprovedResult, resultID Hash) error {
	height := approved.Result.Header.Height
	if err := approved.Result.CheckChunksRoot(); err != nil {
		return err
	}
	if len(approved.Executors) < c.GetResultQuorum() || len(approved.Approvals) != len(approved.Result.Chunks) {
		return newInvalidError("result at height %d: %d executor signatures and %d approvals, expected %d and %d",
			height, len(approved.Executors), len(approved.Approvals), c.GetResultQuorum(), len(approved.Result.Chunks))
	}
	var batch eddsa.Batch
	if err := c.addSignatures(&batch, peer.Executor, c.MakeResultStatement(resultID), approved.Executors); err != nil {
		return err
	}
	if allValid, _ := batch.Verify(); !allValid {
		return newInvalidError("executor signature at height %d", height)
	}
	return nil
}

// checkDemoted checks the Demoted field of a header whose draw is not verified yet.
func (c *Committee) checkDemoted(demoted bitmap.Bitmap) error {
	if demoted.Limit() > len(c.Verifiers) || demoted.Count() > c.GetFaultBound(peer.Verifier) {
		return newInvalidError("demoted set: %d verifiers up to index %d", demoted.Count(), demoted.Limit()-1)
	}
	return nil
}
