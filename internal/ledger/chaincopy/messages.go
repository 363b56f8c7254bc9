package chaincopy

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// Tip is a finalized header with its proof.
type Tip struct {
	Header       protocol.BlockHeader
	Finalization protocol.QuorumSignature
}

// Code implements wire.Coder.
func (t *Tip) Code(c *wire.Codec) {
	t.Header.Code(c)
	t.Finalization.Code(c)
}

// GetHeight returns 0 if t is nil.
func (t *Tip) GetHeight() uint64 {
	if t == nil {
		return 0
	}
	return t.Header.Height
}

// GetTimeMs is like DrawnResult.GetTimeMs.
func (t *Tip) GetTimeMs() uint64 {
	if t == nil {
		return 0
	}
	return t.Header.TimeMs
}

// DrawnResult is a result header with its draw, which proves that the result's block cannot be abandoned (I9).
type DrawnResult struct {
	Header protocol.ResultHeader
	Draw   bls.Signature
}

// Code implements wire.Coder.
func (r *DrawnResult) Code(c *wire.Codec) {
	r.Header.Code(c)
	r.Draw.Code(c)
}

// GetTimeMs returns the time of the block, or 0 if r is nil. Unlike the height, it also rises when a recovery
// replaces unsealed blocks.
func (r *DrawnResult) GetTimeMs() uint64 {
	if r == nil {
		return 0
	}
	return r.Header.TimeMs
}

// TipRequest asks an executor, a collector or a verifier for a TipReply. A verifier answers no gateway.
type TipRequest struct{ Nonce uint64 }

// Spec implements node.Message.
func (*TipRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 103, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *TipRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Nonce) }

// TipReply is what the sender holds of the epoch's chain.
type TipReply struct {
	// Nonce is that of the request, so that a reply to an earlier start does not count.
	Nonce uint64
	// Tip is nil if the sender has stored no finalization of the epoch.
	Tip *Tip
	// Seal is that of an executor's state, and nil in the replies of other roles.
	Seal *protocol.Seal
	// Drawn is the latest result of the epoch that a verifier has answered, or nil.
	Drawn *DrawnResult
	// MayBeRestored is that of an executor's Origin.
	MayBeRestored bool
}

// Spec implements node.Message.
func (*TipReply) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 104, MaxBytes: 64 << 10} }

// Code implements wire.Coder.
func (m *TipReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	wire.Optional(c, &m.Tip)
	wire.Optional(c, &m.Seal)
	wire.Optional(c, &m.Drawn)
	c.Bool(&m.MayBeRestored)
}

// SyncNotice carries an executor's heights to a consensus node.
type SyncNotice protocol.SyncedHeights

// Spec implements node.Message.
func (*SyncNotice) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 105, MaxBytes: 32} }

// Code implements wire.Coder.
func (m *SyncNotice) Code(c *wire.Codec) { (*protocol.SyncedHeights)(m).Code(c) }

// tipOffer asks a verifier to sync an executor's tip.
type tipOffer struct{ Tip Tip }

func (*tipOffer) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 107, MaxBytes: 64 << 10} }

func (m *tipOffer) Code(c *wire.Codec) { m.Tip.Code(c) }

// tipAck is a verifier's claim that it has synced the offered tip at Height, or a later one.
type tipAck struct{ Height uint64 }

func (*tipAck) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 108, MaxBytes: 16} }

func (m *tipAck) Code(c *wire.Codec) { wire.Uint(c, &m.Height) }
