package protocol

import (
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// TimeTolerance is the greatest difference between its own clock and a time that a consensus node signs.
const TimeTolerance = 2 * time.Second

// TimeRequest asks a consensus node for a TimeShare and a ClockReport. Root is the Merkle root of clients' random
// challenges, and TimeMs the gateway's estimate of the Unix time.
type TimeRequest struct {
	Root   Hash
	TimeMs uint64
}

// Spec implements node.Message.
func (*TimeRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 176, MaxBytes: 64} }

// Code implements wire.Coder.
func (r *TimeRequest) Code(c *wire.Codec) {
	r.Root.Code(c)
	wire.Uint(c, &r.TimeMs)
}

// TimeShare is the sender's share of the threshold signature of Request.
type TimeShare struct {
	Request   TimeRequest
	Signature bls.Signature
}

// Spec implements node.Message.
func (*TimeShare) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 177, MaxBytes: 128} }

// Code implements wire.Coder.
func (s *TimeShare) Code(c *wire.Codec) {
	s.Request.Code(c)
	s.Signature.Code(c)
}

// ClockReport is the sender's unproven Unix time when it served the TimeRequest with Root.
type ClockReport struct {
	Root   Hash
	TimeMs uint64
}

// Spec implements node.Message.
func (*ClockReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 178, MaxBytes: 64} }

// Code implements wire.Coder.
func (r *ClockReport) Code(c *wire.Codec) {
	r.Root.Code(c)
	wire.Uint(c, &r.TimeMs)
}

// EncodeTime returns the bytes that consensus nodes sign for request. Like a seal's, they are the same in
// every epoch.
func (s Statements) EncodeTime(request TimeRequest) []byte {
	return s.encodeInEpoch(0, DomainTime, request.Root, request.TimeMs)
}

// TimeProof shows that a quorum of consensus nodes signed Request after a challenge was chosen. At that moment,
// the clocks of the honest signers were within TimeTolerance of Request.TimeMs.
type TimeProof struct {
	Request   TimeRequest
	Signature bls.Signature
	// Path leads from the challenge to Request.Root.
	Path merkle.Path
}

// Code implements wire.Coder.
func (p *TimeProof) Code(c *wire.Codec) {
	c.Version("time proof", Version)
	p.Request.Code(c)
	p.Signature.Code(c)
	p.Path.Code(c)
}

// CheckPath checks that p.Request covers challenge.
func (p *TimeProof) CheckPath(challenge Hash) error {
	return checkPath("challenge", &p.Path, merkle.HashLeaf(challenge[:]), p.Request.Root)
}

// VerifyTimeProof checks that proof answers challenge, at the cost of one pairing.
func (s SignatureChecker) VerifyTimeProof(challenge Hash, proof *TimeProof) error {
	if err := proof.CheckPath(challenge); err != nil {
		return err
	}
	if !bls.Verify(s.committee.SealKey, s.committee.Statements().EncodeTime(proof.Request), proof.Signature) {
		return newInvalidError("signature of the time %d", proof.Request.TimeMs)
	}
	return nil
}
