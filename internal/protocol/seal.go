package protocol

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// Seal makes a result and its ancestors final. Signature is the consensus threshold signature.
type Seal struct {
	Header    ResultHeader
	Signature bls.Signature
}

// Code implements wire.Coder.
func (s *Seal) Code(c *wire.Codec) {
	s.Header.Code(c)
	s.Signature.Code(c)
}

// EncodeSeal returns the bytes whose threshold signature seals the result with resultID.
// They and SealKey are the same in every epoch, so the genesis file verifies every seal.
func (s Statements) EncodeSeal(resultID Hash) []byte {
	return s.encodeInEpoch(0, DomainSeal, resultID)
}

// VerifySeal checks seal, at the cost of one pairing. The genesis result has a zero Signature.
func (s SignatureChecker) VerifySeal(seal *Seal) error {
	resultID := seal.Header.ComputeID()
	if genesis := s.committee.MakeGenesisResult(); resultID == genesis.ComputeID() && seal.Signature == (bls.Signature{}) {
		return nil
	}
	if !bls.Verify(s.committee.SealKey, s.committee.Statements().EncodeSeal(resultID), seal.Signature) {
		return newInvalidError("seal signature at height %d", seal.Header.Height)
	}
	return nil
}

// SealRecord is a seal with the evidence that justified it. The seal covers only the result, so
// whoever stores the evidence checks it with VerifyApprovedResult.
type SealRecord struct {
	Approved  ApprovedResult
	Signature bls.Signature
}

// Code implements wire.Coder.
func (r *SealRecord) Code(c *wire.Codec) {
	r.Approved.Code(c)
	r.Signature.Code(c)
}

// GetSeal returns the seal of r.
func (r *SealRecord) GetSeal() Seal {
	return Seal{Header: r.Approved.Result.Header, Signature: r.Signature}
}

// Receipt proves the outcome of one ordered transaction.
type Receipt struct {
	Seal          Seal
	Chunk         ChunkProof
	TransactionID Hash
	Outcome       Outcome
	Path          merkle.Path
}

// Code implements wire.Coder.
func (r *Receipt) Code(c *wire.Codec) {
	c.Version("receipt", Version)
	r.Seal.Code(c)
	r.Chunk.Code(c)
	r.TransactionID.Code(c)
	r.Outcome.Code(c)
	r.Path.Code(c)
}

// CheckPaths checks that the outcome leads to r.Seal. The caller verifies that seal.
func (r *Receipt) CheckPaths() error {
	if err := checkPath("outcome", &r.Path, HashOutcome(r.TransactionID, r.Outcome), r.Chunk.Chunk.OutcomesRoot); err != nil {
		return err
	}
	return r.Chunk.Check(&r.Seal.Header)
}

// WriteProof locates a write in a result.
type WriteProof struct {
	Chunk ChunkProof
	Write Write
	Path  merkle.Path
}

// Code implements wire.Coder.
func (p *WriteProof) Code(c *wire.Codec) {
	p.Chunk.Code(c)
	p.Write.Code(c)
	p.Path.Code(c)
}

// ValueProof proves the value of one key at a height that is at most Seal's (I13). It shows a leaf
// that was last written at or before that height: in the sealed state, or as the Old leaf of the
// next write. A later absence proves an earlier one, unless StateKey.IsDeletable: then only StateProof proves an
// absence, and only at Seal's height.
type ValueProof struct {
	Seal Seal
	// Exactly one of StateProof and NextWrite is set.
	StateProof []byte
	NextWrite  *WriteProof
}

// Code implements wire.Coder.
func (p *ValueProof) Code(c *wire.Codec) {
	c.Version("value proof", Version)
	p.Seal.Code(c)
	if wire.Optional(c, &p.NextWrite); p.NextWrite == nil {
		c.Bytes(&p.StateProof, 16<<10)
	}
}

// GetWrittenValue returns the value that the chunk of location wrote to key. The caller verifies p.Seal.
func (p *ValueProof) GetWrittenValue(key StateKey, location Location) ([]byte, error) {
	if p.NextWrite == nil || p.Seal.Header.Height != location.Height || p.NextWrite.Chunk.Path.Index != location.ChunkIndex {
		return nil, newInvalidError("value proof: expected a write of chunk %d at height %d", location.ChunkIndex, location.Height)
	}
	return p.NextWrite.Write.Value, p.NextWrite.Check(key, &p.Seal.Header)
}

// Check returns nil if p proves a write of key in the result with header.
func (p *WriteProof) Check(key StateKey, header *ResultHeader) error {
	if p.Write.Key != key {
		return newInvalidError("write proof: key %x, expected %x", p.Write.Key, key)
	}
	err := checkPath("write", &p.Path, HashWrite(&p.Write), p.Chunk.Chunk.WritesRoot)
	if err != nil {
		return err
	}
	return p.Chunk.Check(header)
}
