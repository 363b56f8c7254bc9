package outsideseal

import (
	"github.com/remint/remint/internal/wire"
)

// maxGatewayReportBytes fits any one evidence, and all of them unless they have hundreds of ancestors each.
const maxGatewayReportBytes = 256 << 10

// gatewayReport holds the seals of a gateway's state and of its archive. Each may be empty.
type gatewayReport struct {
	State    *evidence
	Archived evidenceList
}

func (*gatewayReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 120, MaxBytes: maxGatewayReportBytes}
}

func (m *gatewayReport) Code(c *wire.Codec) {
	wire.Optional(c, &m.State)
	m.Archived.Code(c)
}

// listState returns State as a list.
func (m *gatewayReport) listState() evidenceList {
	if m.State == nil {
		return nil
	}
	return evidenceList{*m.State}
}

func (m *gatewayReport) listSeals() evidenceList { return append(m.listState(), m.Archived...) }

// reviewRequest asks an executor for an archiveReport, and a consensus node for a rejectionReport.
type reviewRequest struct{ Nonce uint64 }

func (*reviewRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 121, MaxBytes: 16} }

func (m *reviewRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Nonce) }

type archiveReport struct {
	Nonce uint64
	// IsUnread is true if the executor has an archive, and no read of it has succeeded since its start or its last failure.
	IsUnread bool
	Seals    evidenceList
}

func (*archiveReport) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 122, MaxBytes: maxListBytes}
}

func (m *archiveReport) Code(c *wire.Codec) {
	wire.Uint(c, &m.Nonce)
	c.Bool(&m.IsUnread)
	m.Seals.Code(c)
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
