package protocol

import "github.com/remint/remint/internal/protocol/wire"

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
	// ArrivalRate and ServiceRate are the transactions per second that the sender and its workers are given
	// and finish. Both are 0 unless they have a lasting queue, so ServiceRate is their capacity.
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
