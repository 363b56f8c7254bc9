package protocol

import (
	"math"

	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// VerifierReport carries a verifier's capacity to every executor. It is unproven, and affects only
// which verifiers are asked and by whom.
type VerifierReport struct {
	// TimeMs is the verifier's clock. The report applies to blocks from that time on.
	TimeMs uint64
	// ChunkMs is the recent time to receive and verify one chunk, and QueueMs the time to verify all waiting ones.
	ChunkMs, QueueMs uint16
	// ByteTimeNs is the recent time to verify one byte of chunk data. SustainedByteTimeNs averages more
	// chunks, so that it shows which verifiers are slower than others.
	ByteTimeNs, SustainedByteTimeNs uint32
	// BusyPercent is the recent share of the time with a verification in progress.
	BusyPercent uint8
	// SupplierRank is the index in the verifier's list of suppliers of the one that it prefers.
	SupplierRank uint16
	// IsListedAsSlow means that the Slow set of the latest push holds the verifier.
	IsListedAsSlow bool
}

// Spec implements node.Message.
func (*VerifierReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 19, MaxBytes: 40} }

// Code implements wire.Coder.
func (m *VerifierReport) Code(c *wire.Codec) {
	wire.Uint(c, &m.TimeMs)
	wire.Uint(c, &m.ChunkMs)
	wire.Uint(c, &m.QueueMs)
	wire.Uint(c, &m.ByteTimeNs)
	wire.Uint(c, &m.SustainedByteTimeNs)
	wire.Uint(c, &m.BusyPercent)
	wire.Uint(c, &m.SupplierRank)
	c.Bool(&m.IsListedAsSlow)
}

// GetDelayMs returns the time in which the verifier expects to answer one more chunk.
func (m *VerifierReport) GetDelayMs() int { return int(m.QueueMs) + int(m.ChunkMs) }

// SupplyPromise tells the other executors that the sender has a result before its draw, and will
// push its chunks. They supply the verifiers of an executor that makes no promise.
type SupplyPromise struct {
	Height   uint64
	ResultID Hash
	// IsFulfilled marks the second message, which follows the pushes. The others also supply the verifiers
	// of an executor from which it is overdue.
	IsFulfilled bool
}

// Spec implements node.Message.
func (*SupplyPromise) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 20, MaxBytes: 48} }

// Code implements wire.Coder.
func (m *SupplyPromise) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	c.Bool(&m.IsFulfilled)
}

// VerificationPlan is an executor's choice of the verifiers that it asks for the chunks of a result.
type VerificationPlan struct {
	// Silent verifiers get no chunks. Slow ones get them, so that they keep measuring their speed, but no
	// chunk counts on their approvals.
	Silent, Slow bitmap.Bitmap
	// SpareCount is the number of verifiers of its stage that a chunk can do without.
	SpareCount uint8
	// A chunk with several spare verifiers does not ask the first of its stage that is in Omitted.
	Omitted bitmap.Bitmap
	// DelayMs is the time that the median verifier needs for its queue and its chunks of the result.
	DelayMs uint16
	// ToleranceMs is the time that a verifier may take beyond twice DelayMs. It is 0 if the executor has no reports.
	ToleranceMs uint16
}

// Code implements wire.Coder.
func (p *VerificationPlan) Code(c *wire.Codec) {
	p.Silent.Code(c)
	p.Slow.Code(c)
	wire.Uint(c, &p.SpareCount)
	p.Omitted.Code(c)
	wire.Uint(c, &p.DelayMs)
	wire.Uint(c, &p.ToleranceMs)
}

// GetTimeLimitMs returns the time within which a verifier approves or declines a chunk, or 0 for no limit.
func (p *VerificationPlan) GetTimeLimitMs() uint16 {
	return uint16(min(2*int(p.DelayMs)+int(p.ToleranceMs), math.MaxUint16))
}

// Decline tells the recipients of an Approval that the verifier will not send it in time.
type Decline struct {
	Height uint64
	ChunkReference
	// IsOverloaded means that the approval would certainly be late. Aggregators replace such verifiers first.
	IsOverloaded bool
}

// Spec implements node.Message.
func (*Decline) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 29, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *Decline) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ChunkReference.Code(c)
	c.Bool(&m.IsOverloaded)
}

// SilentVerifiers tells every consensus node from which verifiers an executor has long had no report.
// It replaces the executor's previous one, and is repeated unless it is empty.
type SilentVerifiers struct {
	Verifiers bitmap.Bitmap
}

// Spec implements node.Message.
func (*SilentVerifiers) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 28, MaxBytes: 1 << 10} }

// Code implements wire.Coder.
func (m *SilentVerifiers) Code(c *wire.Codec) { m.Verifiers.Code(c) }
