package epoch

import (
	"encoding/binary"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

// Envelope is a role's message followed by the sender's epoch, which is omitted if it is 0.
type Envelope struct {
	Message node.Message
	Epoch   uint64
}

// Spec implements node.Message.
func (e *Envelope) Spec() wire.MessageSpec {
	spec := e.Message.Spec()
	spec.MaxBytes += binary.MaxVarintLen64
	return spec
}

// Code implements wire.Coder.
func (e *Envelope) Code(c *wire.Codec) {
	if e.Message.Code(c); e.Epoch > 0 || c.HasInput() {
		if wire.Uint(c, &e.Epoch); e.Epoch == 0 {
			c.Reject("epoch 0 must be omitted")
		}
	}
}

// transitionRequest asks for the transition that ends Epoch. A node that lacks it does not answer.
type transitionRequest struct{ Epoch uint64 }

func (*transitionRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 160, MaxBytes: 16} }
func (m *transitionRequest) Code(c *wire.Codec)   { wire.Uint(c, &m.Epoch) }

// transitionNotice carries the transition that ends Epoch, pushed or requested.
type transitionNotice struct {
	Epoch      uint64
	Transition protocol.Transition
}

func (*transitionNotice) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 161, MaxBytes: 2 * protocol.MaxChangeBytes}
}

func (m *transitionNotice) Code(c *wire.Codec) {
	wire.Uint(c, &m.Epoch)
	m.Transition.Code(c)
}
