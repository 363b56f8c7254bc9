package membership

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/wire"
)

// Approval is what an operator stores in the directory of its consensus node.
type Approval struct {
	Proposal
	// Absent holds the node keys of the consensus nodes that the operator knows to be down. A resharing does not wait
	// for them. They count against f until they have recovered their shares. It also holds leaving executors whose
	// blocks the operator gives up.
	Absent []eddsa.PublicKey
}

// Code implements wire.Coder. An approval without absent nodes has the encoding of its proposal.
func (a *Approval) Code(c *wire.Codec) {
	a.Proposal.Code(c)
	if len(a.Absent) > 0 || c.HasInput() {
		wire.List(c, &a.Absent, dkg.MaxResharingSize)
		if len(a.Absent) == 0 {
			c.Reject("approval has an empty list of absent nodes")
		}
	}
}
