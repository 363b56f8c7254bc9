package protocol

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// SignedResult carries a result from an executor to every consensus node. It is repeated until the
// height is sealed, and a repeat is answered with the DrawShare again.
type SignedResult struct {
	Result    Result
	Signature eddsa.Signature
}

// Spec implements node.Message.
func (*SignedResult) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 16, MaxBytes: 128 << 10} }

// Code implements wire.Coder.
func (m *SignedResult) Code(c *wire.Codec) {
	m.Result.Code(c)
	m.Signature.Code(c)
}

// DrawShare carries a consensus node's share of the draw to every executor.
type DrawShare struct {
	Height   uint64
	ResultID Hash
	Share    bls.Signature
	Hint     bls.Hint
}

// Spec implements node.Message.
func (*DrawShare) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 17, MaxBytes: 192} }

// Code implements wire.Coder.
func (m *DrawShare) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	m.Share.Code(c)
	m.Hint.Code(c)
}

// DrawNotice carries a draw from an executor to the candidate aggregators, and with each repeated
// SignedResult to every consensus node.
type DrawNotice struct {
	Height   uint64
	ResultID Hash
	Draw     bls.Signature
	Plan     VerificationPlan
	// Substitutes holds the consensus nodes that aggregate beside slow or silent ones of round 0.
	Substitutes bitmap.Bitmap
}

// Spec implements node.Message.
func (*DrawNotice) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 18, MaxBytes: 3 << 10} }

// Code implements wire.Coder.
func (m *DrawNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	m.Draw.Code(c)
	m.Plan.Code(c)
	m.Substitutes.Code(c)
}

// ChunkPush carries a chunk from an executor to a verifier that it supplies.
type ChunkPush struct {
	Ticket ChunkTicket
	// Data is an encoded ChunkData.
	Data []byte
	// Seal is the executor's latest, which ends the verifier's waiting work up to its height.
	Seal Seal
	// Substitutes is that of the DrawNotice, and Slow and TimeLimitMs are those of its plan.
	Substitutes, Slow bitmap.Bitmap
	TimeLimitMs       uint16
}

// Spec implements node.Message.
func (*ChunkPush) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 21, Bulk: true, MaxBytes: MaxChunkDataBytes + 4<<10}
}

// Code implements wire.Coder.
func (m *ChunkPush) Code(c *wire.Codec) {
	m.Ticket.Code(c)
	c.Bytes(&m.Data, MaxChunkDataBytes)
	m.Seal.Code(c)
	m.Substitutes.Code(c)
	m.Slow.Code(c)
	wire.Uint(c, &m.TimeLimitMs)
}

// VerifyRequest is an aggregator's request for a verifier's approval that no push has produced.
type VerifyRequest struct {
	Ticket ChunkTicket
	// IsPushOverdue means that the verifier was planned, and that others have long answered their pushes.
	IsPushOverdue bool
	// IsRequired means that the aggregator accepts no Decline.
	IsRequired bool
}

// Spec implements node.Message.
func (*VerifyRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 22, MaxBytes: 4 << 10} }

// Code implements wire.Coder.
func (m *VerifyRequest) Code(c *wire.Codec) {
	m.Ticket.Code(c)
	c.Bool(&m.IsPushOverdue)
	c.Bool(&m.IsRequired)
}

// ChunkReference identifies a chunk of a result.
type ChunkReference struct {
	ResultID   Hash
	ChunkIndex int
}

// Code implements wire.Coder.
func (r *ChunkReference) Code(c *wire.Codec) {
	r.ResultID.Code(c)
	wire.Uint(c, &r.ChunkIndex)
}

// ChunkRequest asks an executor for chunk data. Verifiers send it for unsealed results, and
// gateways for recently sealed ones.
type ChunkRequest struct {
	Height     uint64
	ResultID   Hash
	ChunkIndex int
}

// Spec implements node.Message.
func (*ChunkRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 23, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *ChunkRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	wire.Uint(c, &m.ChunkIndex)
}

// ChunkReply answers a ChunkRequest. Data is empty if the executor lacks the chunk.
type ChunkReply struct {
	ResultID   Hash
	ChunkIndex int
	Data       []byte
}

// Spec implements node.Message.
func (*ChunkReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 24, Bulk: true, MaxBytes: MaxChunkDataBytes + 64}
}

// Code implements wire.Coder.
func (m *ChunkReply) Code(c *wire.Codec) {
	m.ResultID.Code(c)
	wire.Uint(c, &m.ChunkIndex)
	c.Bytes(&m.Data, MaxChunkDataBytes)
}

// Approval goes from a verifier to the first aggregators and to any other sender of a
// VerifyRequest.
type Approval struct {
	Height       uint64
	ResultID     Hash
	ChunkIndex   int
	Signature    bls.Signature
	Tag          Hash
	TagSignature eddsa.Signature
	Hint         bls.Hint
}

// Spec implements node.Message.
func (*Approval) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 25, MaxBytes: 256} }

// Code implements wire.Coder.
func (m *Approval) Code(c *wire.Codec) {
	m.CodeStored(c)
	m.Hint.Code(c)
}

// CodeStored codes the fields that a verifier stores, which are all but Hint.
func (m *Approval) CodeStored(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	wire.Uint(c, &m.ChunkIndex)
	m.Signature.Code(c)
	m.Tag.Code(c)
	m.TagSignature.Code(c)
}

// Challenge is a verifier's signed claim that Data, which has the committed DataHash, does not
// yield the chunk. It has the recipients of an Approval, and they forward it to the other consensus
// nodes as proof.
type Challenge struct {
	Ticket     ChunkTicket
	Data       []byte
	Challenger NodeSignature
}

// Spec implements node.Message.
func (*Challenge) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 26, Bulk: true, MaxBytes: MaxChunkDataBytes + 4<<10}
}

// Code implements wire.Coder.
func (m *Challenge) Code(c *wire.Codec) {
	m.Ticket.Code(c)
	c.Bytes(&m.Data, MaxChunkDataBytes)
	m.Challenger.Code(c)
}

// WorkReveal carries the chunks' work digests from an executor to the first aggregators after the
// seal, so that they can check the tags.
type WorkReveal struct {
	Height      uint64
	WorkDigests []Hash
}

// Spec implements node.Message.
func (*WorkReveal) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 27, MaxBytes: 20 << 10} }

// Code implements wire.Coder.
func (m *WorkReveal) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	wire.List(c, &m.WorkDigests, MaxBlockBatches)
}
