package protocol

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// MaxAccusedTags bounds the tags of a TagAccusation.
const MaxAccusedTags = 256

// WorkProof shows the work digest of a chunk of a sealed result.
type WorkProof struct {
	Header     ResultHeader
	Proof      ChunkProof
	WorkDigest Hash
}

// Code implements wire.Coder.
func (p *WorkProof) Code(c *wire.Codec) {
	p.Header.Code(c)
	p.Proof.Code(c)
	p.WorkDigest.Code(c)
}

// AccusedTag is the signed tag of a verifier's approval. It convicts the verifier if Work yields another tag,
// or if the chunk has failed a challenge.
type AccusedTag struct {
	ChunkReference
	Tag    Hash
	Signer NodeSignature
	// Work is nil for a chunk of a result that was not sealed.
	Work *WorkProof
}

// Code implements wire.Coder.
func (t *AccusedTag) Code(c *wire.Codec) {
	t.ChunkReference.Code(c)
	t.Tag.Code(c)
	t.Signer.Code(c)
	wire.Optional(c, &t.Work)
}

// ContradictsWork reports whether Work is valid for the chunk of t, and yields another tag.
func (t *AccusedTag) ContradictsWork() bool {
	work := t.Work
	if work == nil || work.Header.ComputeID() != t.ResultID || work.Proof.Path.Index != t.ChunkIndex {
		return false
	}
	if work.Proof.Check(&work.Header) != nil || HashWorkDigest(work.WorkDigest) != work.Proof.Chunk.WorkHash {
		return false
	}
	return t.Tag != ComputeTag(work.WorkDigest, t.Signer.Index)
}

// VerifyTag reports whether the verifier that tag names has signed it.
func (s SignatureChecker) VerifyTag(tag *AccusedTag) bool {
	signer := peer.ID{Role: peer.Verifier, Index: tag.Signer.Index}
	return s.VerifyNodeSignature(signer, s.committee.Statements().EncodeTag(tag.ResultID, tag.ChunkIndex, tag.Tag),
		tag.Signer.Signature)
}

// TagAccusation carries suspect tags from an executor to every consensus node, after the seals of their heights.
type TagAccusation struct {
	Tags []AccusedTag
}

// Spec implements node.Message.
func (*TagAccusation) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 27, Bulk: true, MaxBytes: MaxAccusedTags * 3 << 10}
}

// Code implements wire.Coder.
func (m *TagAccusation) Code(c *wire.Codec) { wire.List(c, &m.Tags, MaxAccusedTags) }
