package membership

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// maxCopiedShareBytes admits the encrypted shares of 200 consensus nodes.
const maxCopiedShareBytes = 2 << 20

// changeCopy is a complete change with the encrypted shares of its resharing. A consensus node sends it to the executors
// before it votes, and an executor answers a copyRequest with it. Its encoding is also stored.
type changeCopy struct {
	epoch      uint64
	changeData []byte
	shares     encryptedShares
}

func (*changeCopy) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 164, MaxBytes: protocol.MaxChangeBytes + maxCopiedShareBytes + 64}
}

func (m *changeCopy) Code(c *wire.Codec) {
	c.Version("change copy", 1)
	wire.Uint(c, &m.epoch)
	c.Bytes(&m.changeData, protocol.MaxChangeBytes)
	m.shares.Code(c)
}

func (m *changeCopy) computeID() protocol.Hash {
	return protocol.MakeEndDecision(m.changeData).ChangeID
}

// copyReceipt states that the executor has synced the recipient's changeCopy.
type copyReceipt struct{ changeID protocol.Hash }

func (*copyReceipt) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 165, MaxBytes: 32} }
func (m *copyReceipt) Code(c *wire.Codec)   { m.changeID.Code(c) }

// copyRequest asks an executor for a changeCopy. One that has none does not answer.
type copyRequest struct {
	epoch    uint64
	changeID protocol.Hash
}

func (*copyRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 166, MaxBytes: 48} }

func (m *copyRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.epoch)
	m.changeID.Code(c)
}
