package outsideseal

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxSealBytes bounds the encoding of a seal.
const maxSealBytes = 2 << 10

// gatewayReport holds the seals of a gateway's state and of its archive. Each may be nil.
type gatewayReport struct{ State, Archived *protocol.Seal }

func (*gatewayReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 120, MaxBytes: 2 * maxSealBytes}
}

func (m *gatewayReport) Code(c *wire.Codec) {
	wire.Optional(c, &m.State)
	wire.Optional(c, &m.Archived)
}

// reviewRequest asks an executor for an archiveReport, and a consensus node for a rejectionReport.
type reviewRequest struct{ Nonce uint64 }

func (*reviewRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 121, MaxBytes: 16} }

func (m *reviewRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Nonce) }

type archiveReport struct {
	Nonce uint64
	// IsUnread is true if the executor has an archive, and no read of it has succeeded since its start or its last failure.
	IsUnread bool
	// Seal is the latest in the archive, or nil.
	Seal *protocol.Seal
}

func (*archiveReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 122, MaxBytes: maxSealBytes + 16}
}

func (m *archiveReport) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	c.Bool(&m.IsUnread)
	wire.Optional(c, &m.Seal)
}

type rejectionReport struct {
	Nonce uint64
	// Rejection is that of the sender's operator, or nil.
	Rejection *Rejection
}

func (*rejectionReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 123, MaxBytes: 4 << 10}
}

func (m *rejectionReport) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	wire.Optional(c, &m.Rejection)
}
