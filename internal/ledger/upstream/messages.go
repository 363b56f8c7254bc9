package upstream

import "github.com/remint/remint/internal/wire"

// maxPathLength bounds the gateways of a path. It also ends a cycle whose gateways lie about it.
const maxPathLength = 16

// probe asks for an announcement.
type probe struct{}

func (*probe) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 150, MaxBytes: 8} }

// Code writes a version, because an epoch.Envelope needs a message that is not empty.
func (*probe) Code(c *wire.Codec) { c.Version("probe", 1) }

// announcement has the random IDs of the sender, of its nearest upstream, and so on to a gateway that follows the members.
type announcement struct{ Path []uint64 }

func (*announcement) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 151, MaxBytes: 8 + 10*maxPathLength}
}

func (m *announcement) Code(c *wire.Codec) { wire.ListFunc(c, &m.Path, maxPathLength, wire.Uint) }
