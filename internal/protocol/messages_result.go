package protocol

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
)

// SignedResult carries a result from an executor to every consensus node. It is repeated until the
// height is sealed, and a repeat is answered with the DrawShare again.
type SignedResult struct {
	Result    Result
	Signature eddsa.Signature
	// Synced, if not nil, replaces a chaincopy.SyncNotice. Signature does not cover it.
	Synced *SyncedHeights
}

// Spec implements node.Message.
func (*SignedResult) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 16, MaxBytes: 128 << 10} }

// Code implements wire.Coder.
func (m *SignedResult) Code(c *wire.Codec) {
	m.Result.Code(c)
	m.Signature.Code(c)
	wire.Optional(c, &m.Synced)
}

// SyncedHeights is an executor's claim that it has synced a finalization at Height, and every unsealed block up to it.
type SyncedHeights struct {
	Height uint64
	// VerifierHeight is that of a finalization which f+1 verifiers have acknowledged as synced, or 0.
	VerifierHeight uint64
}

// Code implements wire.Coder.
func (h *SyncedHeights) Code(c *wire.Codec) {
	wire.Uint(c, &h.Height)
	wire.Uint(c, &h.VerifierHeight)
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

// ApprovalSums carries the verified approvals of a result from an executor to every consensus node, which has
// the rest of the ApprovedResult from SignedResult messages.
type ApprovalSums struct {
	Height   uint64
	ResultID Hash
	Draw     bls.Signature
	Sums     []QuorumSignature
}

// Spec implements node.Message.
func (*ApprovalSums) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 18, MaxBytes: 512 << 10} }

// Code implements wire.Coder.
func (m *ApprovalSums) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	m.Draw.Code(c)
	wire.List(c, &m.Sums, maxApprovalGroups)
}

// ChunkPush carries a chunk from an executor to a verifier that it supplies.
type ChunkPush struct {
	Ticket ChunkTicket
	// Data is an encoded ChunkData.
	Data []byte
	// IsHedge means that the chunk needs this verifier in place of a failed one.
	IsHedge bool
}

// Spec implements node.Message.
func (*ChunkPush) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 21, Bulk: true, MaxBytes: MaxChunkDataBytes + 4<<10}
}

// Code implements wire.Coder.
func (m *ChunkPush) Code(c *wire.Codec) {
	m.Ticket.Code(c)
	c.Bytes(&m.Data, MaxChunkDataBytes)
	c.Bool(&m.IsHedge)
}

// VerifyRequest is an executor's request for an approval that no push has produced. Beyond the first stage, a
// verifier runs the chunk once f+1 executors have requested it.
type VerifyRequest struct {
	Ticket ChunkTicket
	// IsRepeated means that sealing has stalled or that a hedge is late. The verifier then runs the chunk for one
	// executor, in idle time.
	IsRepeated bool
	// Supplier is the executor that should have pushed the chunk. It is unproven, and may be no valid index.
	Supplier int
}

// Spec implements node.Message.
func (*VerifyRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 22, MaxBytes: 4 << 10} }

// Code implements wire.Coder.
func (m *VerifyRequest) Code(c *wire.Codec) {
	m.Ticket.Code(c)
	c.Bool(&m.IsRepeated)
	wire.Uint(c, &m.Supplier)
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

// ChunkRequest asks an executor for chunk data. Verifiers send it for unsealed results. For a
// gateway, it is the name of a fetched chunk of a recently sealed result.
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

// ChunkReply answers a ChunkRequest. Data is empty if the executor lacks the chunk, or the verifier is over its rate.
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

// Approval is a verifier's claim that a chunk is correct. It reaches the executors in a VerifierReport.
type Approval struct {
	Height       uint64
	ResultID     Hash
	ChunkIndex   int
	Signature    bls.Signature
	Tag          Hash
	TagSignature eddsa.Signature
	Hint         bls.Hint
}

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
// yield the chunk. It goes to a few consensus nodes, which forward it to the others as proof.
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
