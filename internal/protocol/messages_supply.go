package protocol

import "github.com/remint/remint/internal/wire"

// SupplierHealth is a verifier's experience with the pushes of one executor. Lower is better.
type SupplierHealth uint8

// A supplier is suspected after one missing push, and failed after several or while its link is down.
const (
	SupplierHealthy SupplierHealth = iota
	SupplierSuspected
	SupplierFailed
)

// ExecutorRoute is a verifier's measurement of one executor.
type ExecutorRoute struct {
	Executor    int
	RoundTripMs uint16
	Health      SupplierHealth
}

// Code implements wire.Coder.
func (r *ExecutorRoute) Code(c *wire.Codec) {
	wire.Uint(c, &r.Executor)
	wire.Uint(c, &r.RoundTripMs)
	wire.Uint(c, &r.Health)
}

// VerifierReport goes from a verifier to every executor, with each approval and otherwise as a heartbeat. All
// but Approval is unproven, and affects only which verifiers are asked and by whom.
type VerifierReport struct {
	// Routes lists the executors in the order in which the verifier prefers them as its supplier.
	Routes []ExecutorRoute
	// BusyPercent is the recent share of the time in which the verifier ran checks that a seal needed.
	BusyPercent uint8
	// CheckMs is the duration of the verifier's latest check, or the age of its running one if that is more, plus its latest sync.
	CheckMs uint16
	// BacklogMs is the time that the verifier expects to take for the needed checks that it has received.
	BacklogMs uint16
	// IsFrequent announces the next report after about one block interval.
	IsFrequent bool
	Approval   *Approval
}

// Spec implements node.Message.
func (*VerifierReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 19, MaxBytes: 28 << 10} }

// Code implements wire.Coder.
func (m *VerifierReport) Code(c *wire.Codec) {
	wire.List(c, &m.Routes, MaxRoleSize)
	wire.Uint(c, &m.BusyPercent)
	wire.Uint(c, &m.CheckMs)
	wire.Uint(c, &m.BacklogMs)
	c.Bool(&m.IsFrequent)
	wire.Optional(c, &m.Approval)
}

// SupplyOffer tells the other executors that the sender has a result before its draw, and will
// push its chunks. They supply the verifiers of an executor that makes no offer.
type SupplyOffer struct {
	Height   uint64
	ResultID Hash
	// IsSlow means that the sender's recent pushes were later than the others', so that it should supply only what they cannot.
	IsSlow bool
}

// Spec implements node.Message.
func (*SupplyOffer) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 20, MaxBytes: 48} }

// Code implements wire.Coder.
func (m *SupplyOffer) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	c.Bool(&m.IsSlow)
}
