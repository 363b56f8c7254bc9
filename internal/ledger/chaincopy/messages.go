package chaincopy

import (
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

// TipRequest asks an executor or a collector for a TipReply.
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
	// Seal is that of an executor's state. It is nil in the reply of a collector.
	Seal *protocol.Seal
}

// Spec implements node.Message.
func (*TipReply) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 104, MaxBytes: 64 << 10} }

// Code implements wire.Coder.
func (m *TipReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	wire.Optional(c, &m.Tip)
	wire.Optional(c, &m.Seal)
}

// SyncNotice is an executor's claim that it has synced a finalization at Height, and every unsealed block up to it.
type SyncNotice struct{ Height uint64 }

// Spec implements node.Message.
func (*SyncNotice) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 105, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *SyncNotice) Code(c *wire.Codec) { wire.Uint(c, &m.Height) }
