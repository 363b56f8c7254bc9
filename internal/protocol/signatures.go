package protocol

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// QuorumSignature is the aggregate of the VoteKey signatures of Signers on one statement.
type QuorumSignature struct {
	Signers   bitmap.Bitmap
	Signature bls.Signature
}

// Code implements wire.Coder.
func (q *QuorumSignature) Code(c *wire.Codec) {
	q.Signers.Code(c)
	q.Signature.Code(c)
}

// VerifyQuorum checks that a consensus quorum signed statement.
func (s SignatureChecker) VerifyQuorum(statement []byte, quorum QuorumSignature) error {
	if count := quorum.Signers.Count(); count < s.committee.GetQuorum() {
		return newInvalidError("quorum signature: %d signers, expected at least %d", count, s.committee.GetQuorum())
	}
	if !bls.VerifyAggregate(s.committee.ConsensusKeys, quorum.Signers, statement, quorum.Signature) {
		return newInvalidError("quorum signature")
	}
	return nil
}

// NodeSignature is the Ed25519 signature of the node with Index in a role known from the context.
type NodeSignature struct {
	Index     int
	Signature eddsa.Signature
}

// Code implements wire.Coder.
func (s *NodeSignature) Code(c *wire.Codec) {
	wire.Uint(c, &s.Index)
	s.Signature.Code(c)
}

// VerifyNodeSignature reports whether the registered node id signed statement.
func (s SignatureChecker) VerifyNodeSignature(id peer.ID, statement []byte, signature eddsa.Signature) bool {
	members := s.committee.GetMembers(id.Role)
	return id.Index >= 0 && id.Index < len(members) && eddsa.Verify(members[id.Index].NodeKey, statement, signature)
}

// addSignatures adds signatures to batch, after checking that their signers exist and ascend.
func (s SignatureChecker) addSignatures(batch *eddsa.Batch, role peer.Role, statement []byte, signatures []NodeSignature) error {
	members := s.committee.GetMembers(role)
	previous := -1
	for _, signature := range signatures {
		if signature.Index <= previous || signature.Index >= len(members) {
			return newInvalidError("%s signer %d: expected ascending indexes below %d", role, signature.Index, len(members))
		}
		previous = signature.Index
		batch.AddCached(members[signature.Index].NodeKey, statement, signature.Signature)
	}
	return nil
}
