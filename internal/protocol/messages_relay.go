package protocol

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/wire"
)

const (
	// MaxRelayWorkers bounds the workers through which an executor pushes, and so a verifier's
	// connections to workers.
	MaxRelayWorkers = 8
	// MaxRelayedDataBytes is the largest ChunkPush.Data that goes through a worker. A full chunk of
	// marketplace transactions has about half of it.
	MaxRelayedDataBytes = 500 << 10
	// MaxRelayRecipients and MaxRelayAddressBytes bound the recipients of a RelayRequest.
	MaxRelayRecipients   = 256
	MaxRelayAddressBytes = 300

	maxRelayedPushBytes = MaxRelayedDataBytes + 8<<10
)

// RelayOffer tells a verifier the node keys of the workers that may push for the sending executor.
// It replaces the previous offer.
type RelayOffer struct {
	WorkerKeys []eddsa.PublicKey
}

// Spec implements node.Message.
func (*RelayOffer) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 130, MaxBytes: 512} }

// Code implements wire.Coder.
func (m *RelayOffer) Code(c *wire.Codec) { wire.List(c, &m.WorkerKeys, MaxRelayWorkers) }

// RelayRecipient describes a verifier to a worker, which does not follow the membership.
type RelayRecipient struct {
	Index   int
	Address []byte
	NodeKey eddsa.PublicKey
}

// Code implements wire.Coder.
func (r *RelayRecipient) Code(c *wire.Codec) {
	wire.Uint(c, &r.Index)
	c.Bytes(&r.Address, MaxRelayAddressBytes)
	r.NodeKey.Code(c)
}

// RelayRequest asks a worker to send Relayed to Recipients, and Receipt to the executor.
type RelayRequest struct {
	Receipt    RelayReceipt
	Recipients []RelayRecipient
	Relayed    RelayedPush
}

// Spec implements node.Message. The bulk lane to a worker carries jobs, which must not queue behind
// chunks, and the control lane is otherwise idle.
func (*RelayRequest) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 131, MaxBytes: maxRelayedPushBytes + MaxRelayRecipients*(MaxRelayAddressBytes+64)}
}

// Code implements wire.Coder.
func (m *RelayRequest) Code(c *wire.Codec) {
	m.Receipt.Code(c)
	wire.List(c, &m.Recipients, MaxRelayRecipients)
	m.Relayed.Code(c)
}

// RelayReceipt tells an executor that its worker has handled the RelayRequest that carried it.
type RelayReceipt struct {
	Sequence uint64
}

// Spec implements node.Message.
func (*RelayReceipt) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 135, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *RelayReceipt) Code(c *wire.Codec) { wire.Uint(c, &m.Sequence) }

// RelayRoutes tells an executor which of its workers reach the sending verifier. It replaces the previous one.
type RelayRoutes struct {
	// WorkerMask has a bit for each index in RelayOffer.WorkerKeys.
	WorkerMask uint8
}

// Spec implements node.Message.
func (*RelayRoutes) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 132, MaxBytes: 8} }

// Code implements wire.Coder.
func (m *RelayRoutes) Code(c *wire.Codec) { wire.Uint(c, &m.WorkerMask) }

// RelayedPush goes from a worker to a verifier, which handles Push as if the executor had sent it.
type RelayedPush struct {
	// Epoch is the executor's. The messages of workers are delivered in any epoch.
	Epoch uint64
	// Push is nil in a probe, which the verifier answers with RelayRoutes.
	Push *ChunkPush
}

// Spec implements node.Message.
func (*RelayedPush) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 133, Bulk: true, MaxBytes: maxRelayedPushBytes}
}

// Code implements wire.Coder.
func (m *RelayedPush) Code(c *wire.Codec) {
	wire.Uint(c, &m.Epoch)
	wire.Optional(c, &m.Push)
}
