package protocol

import (
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/wire"
)

// EncodeResult returns an executor's claim that the result with resultID is correct.
func (s Statements) EncodeResult(resultID Hash) []byte {
	return s.Encode(DomainResult, resultID)
}

// EncodeDraw returns the bytes whose threshold signature, the draw, commits the result with
// resultID and seeds its sample. The signature is unique, so a result has one sample for good.
func (s Statements) EncodeDraw(resultID Hash) []byte {
	return s.Encode(DomainDraw, resultID)
}

// EncodeTag returns the bytes that bind a verifier to its tag for a chunk.
func (s Statements) EncodeTag(resultID Hash, chunkIndex int, tag Hash) []byte {
	return append(s.Encode(DomainApprovalTag, resultID, uint64(chunkIndex)), tag[:]...)
}

// EncodeChallenge returns a verifier's claim that a chunk is wrong.
func (s Statements) EncodeChallenge(resultID Hash, chunkIndex int) []byte {
	return s.Encode(DomainChallenge, resultID, uint64(chunkIndex))
}

// ComputeTag returns the tag of the verifier with verifierIndex for a chunk with workDigest.
func ComputeTag(workDigest Hash, verifierIndex int) Hash {
	return HashBytes(DomainWorkTag, binary.BigEndian.AppendUint64(workDigest[:], uint64(verifierIndex)))
}

// VerifyDraw checks the draw of the result with resultID.
func (s SignatureChecker) VerifyDraw(resultID Hash, draw bls.Signature) error {
	if !bls.Verify(s.committee.SealKey, s.committee.Statements().EncodeDraw(resultID), draw) {
		return newInvalidError("draw of result %s", resultID)
	}
	return nil
}

// AssignVerifiers returns the samples of the result with header and the verified draw.
func (r SamplingRules) AssignVerifiers(header *ResultHeader, draw bls.Signature) *sampling.Assignment {
	seed := HashBytes(DomainSampleSeed, draw[:])
	return sampling.NewAssignment(seed, r.DecodePopulation(header.Demoted), r.committee.Parameters.SecurityBits, r.getSamplingScheme())
}

func (r SamplingRules) getSamplingScheme() sampling.Scheme {
	if r.committee.Parameters.RulesVersion < Rules6 {
		return sampling.UnionBound
	}
	return sampling.JointBound
}

// ChunkProof locates Chunk in a result. Path.Index is the chunk index.
type ChunkProof struct {
	Chunk Chunk
	Path  merkle.Path
}

// Code implements wire.Coder.
func (p *ChunkProof) Code(c *wire.Codec) {
	p.Chunk.Code(c)
	p.Path.Code(c)
}

// Check checks that the chunk belongs to the result with header.
func (p *ChunkProof) Check(header *ResultHeader) error {
	return checkPath("chunk", &p.Path, p.Chunk.ComputeLeaf(), header.ChunksRoot)
}

func checkPath(name string, path *merkle.Path, leaf, expectedRoot Hash) error {
	if root, err := path.ComputeRoot(leaf); err != nil || root != expectedRoot {
		return newInvalidError("%s: its Merkle path does not lead to the committed root", name)
	}
	return nil
}

// ChunkTicket shows a stateless verifier that a chunk is part of a drawn result.
type ChunkTicket struct {
	Header ResultHeader
	Proof  ChunkProof
	Draw   bls.Signature
}

// Code implements wire.Coder.
func (t *ChunkTicket) Code(c *wire.Codec) {
	t.Header.Code(c)
	t.Proof.Code(c)
	t.Draw.Code(c)
}

// MakeTickets returns the ticket of each chunk of r.
func (r *Result) MakeTickets(draw bls.Signature) []ChunkTicket {
	tree := r.BuildChunkTree()
	tickets := make([]ChunkTicket, len(r.Chunks))
	for index, chunk := range r.Chunks {
		tickets[index] = ChunkTicket{Header: r.Header, Proof: ChunkProof{Chunk: chunk, Path: tree.Prove(index)}, Draw: draw}
	}
	return tickets
}
