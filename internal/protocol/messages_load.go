package protocol

import "github.com/remint/remint/internal/wire"

// LoadRequest asks an executor for a LoadReport. A gateway polls, so executors keep no state for it.
type LoadRequest struct{}

// Spec implements node.Message.
func (*LoadRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 40, MaxBytes: 8} }

// Code implements wire.Coder.
func (*LoadRequest) Code(*wire.Codec) {}

// LoadReport is the unproven time that new work would wait for a processor. A pipeline that waits
// for a message or a timeout reports 0.
type LoadReport struct {
	// ExecutorQueueMs covers the sender and its workers, and VerifierQueueMs the median verifier.
	ExecutorQueueMs, VerifierQueueMs uint16
	// ArrivalRate and ServiceRate are the transactions per second that the sender and its workers, or the verifiers,
	// are given and finish. Only a stage with a queue counts, so ServiceRate is a capacity. Both are 0 without one.
	ArrivalRate, ServiceRate uint32
}

// Spec implements node.Message.
func (*LoadReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 41, MaxBytes: 32} }

// Code implements wire.Coder.
func (m *LoadReport) Code(c *wire.Codec) {
	wire.Uint(c, &m.ExecutorQueueMs)
	wire.Uint(c, &m.VerifierQueueMs)
	wire.Uint(c, &m.ArrivalRate)
	wire.Uint(c, &m.ServiceRate)
}
