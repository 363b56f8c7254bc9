package protocol

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// ApprovedResult is a result with the evidence of both defences: the signatures of f+1 executors
// (I8), and the approvals of each chunk's sample (I9). A result without chunks has a zero Draw.
type ApprovedResult struct {
	Result Result
	// Executors is in ascending order of Index.
	Executors []NodeSignature
	Draw      bls.Signature
	// Approvals holds the sum of each group of approvals, which is zero for an empty group. Signers are
	// verifier indexes. ListApprovers arranges them by chunk.
	Approvals []QuorumSignature
}

// Code implements wire.Coder.
func (a *ApprovedResult) Code(c *wire.Codec) {
	a.Result.Code(c)
	wire.List(c, &a.Executors, MaxRoleSize)
	a.Draw.Code(c)
	wire.List(c, &a.Approvals, maxApprovalGroups)
}

// VerifyApprovedResult checks the executor quorum, the draw and the approvals of approved. The
// caller also checks the result itself, with CheckResult.
func (s SignatureChecker) VerifyApprovedResult(approved *ApprovedResult) error {
	header := &approved.Result.Header
	resultID := header.ComputeID()
	if err := s.verifyExecutors(approved, resultID); err != nil || len(approved.Result.Chunks)+len(approved.Approvals) == 0 {
		return err
	}
	if _, err := s.committee.Sampling().ListApprovers(approved); err != nil {
		return err
	}
	var batch signatureBatch
	batch.addSignature(s.committee.SealKey, s.committee.Statements().EncodeDraw(resultID), approved.Draw)
	for group, sum := range approved.Approvals {
		// The last group must have signers, so that nobody can pad a stored record.
		if len(sum.Signers) == 0 && sum.Signature == (bls.Signature{}) && group < len(approved.Approvals)-1 {
			continue
		}
		batch.addSignature(s.committee.Sampling().sumVerifierKeys(sum.Signers), s.committee.Statements().encodeGroup(resultID, group), sum.Signature)
	}
	if !bls.VerifyMany(batch.keys, batch.statements, batch.signatures) {
		return newInvalidError("draw or approval signature at height %d", header.Height)
	}
	return nil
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
func (s SignatureChecker) verifyExecutors(approved *ApprovedResult, resultID Hash) error {
	height := approved.Result.Header.Height
	if err := approved.Result.CheckChunksRoot(); err != nil {
		return err
	}
	if len(approved.Executors) < s.committee.GetResultQuorum() {
		return newInvalidError("result at height %d: %d executor signatures, expected %d", height, len(approved.Executors), s.committee.GetResultQuorum())
	}
	var batch eddsa.Batch
	if err := s.addSignatures(&batch, peer.Executor, s.committee.Statements().EncodeResult(resultID), approved.Executors); err != nil {
		return err
	}
	if allValid, _ := batch.Verify(); !allValid {
		return newInvalidError("executor signature at height %d", height)
	}
	return nil
}
