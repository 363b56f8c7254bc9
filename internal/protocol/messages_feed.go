package protocol

import (
	"time"

	"github.com/remint/remint/internal/wire"
)

// Subscribe asks a consensus node for its new blocks, seal records or status for SubscriptionLease.
// It replaces the last subscription and is answered with a ChainStatus.
type Subscribe struct {
	Blocks bool
	Seals  bool
	Status bool
	// CombinedSeals asks only for the records of the heights whose seal votes the node combines. This
	// subscription is independent of the other topics, and has no answer.
	CombinedSeals bool
}

// Spec implements node.Message.
func (*Subscribe) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 32, MaxBytes: 8} }

// Code implements wire.Coder.
func (m *Subscribe) Code(c *wire.Codec) {
	c.Bool(&m.Blocks)
	c.Bool(&m.Seals)
	c.Bool(&m.Status)
	c.Bool(&m.CombinedSeals)
}

// ChainStatus is a consensus node's latest finalized header and seal. Subscribers get it every
// StatusInterval.
type ChainStatus struct {
	Tip BlockHeader
	// Finalization is zero for the genesis block.
	Finalization QuorumSignature
	Seal         Seal
	// Backlog is the unproven number of certified or ordered transactions that are not sealed.
	Backlog uint64
	// SealVoteHeight is an unproven height above which the sender has signed no seal share in this epoch.
	SealVoteHeight uint64
	// PossibleVoteHeight is SealVoteHeight with the votes that an undetected restore of the sender may have erased.
	PossibleVoteHeight uint64
	// Ancestors holds, for a subscriber without blocks, the headers below Tip that were finalized since the last
	// periodic status, in ascending order. They link Tip to an earlier tip.
	Ancestors []BlockHeader
}

// MaxStatusAncestors bounds ChainStatus.Ancestors, and MaxStatusAncestorBytes their encoded size.
const (
	MaxStatusAncestors     = 256
	MaxStatusAncestorBytes = 64 << 10
)

// Spec implements node.Message.
func (*ChainStatus) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 33, MaxBytes: 64<<10 + MaxStatusAncestorBytes}
}

// Code implements wire.Coder.
func (m *ChainStatus) Code(c *wire.Codec) {
	m.Tip.Code(c)
	m.Finalization.Code(c)
	m.Seal.Code(c)
	wire.Uint(c, &m.Backlog)
	wire.Uint(c, &m.SealVoteHeight)
	wire.Uint(c, &m.PossibleVoteHeight)
	wire.List(c, &m.Ancestors, MaxStatusAncestors)
}

// BlockRequest asks a consensus node for the finalized blocks from FromHeight.
type BlockRequest struct {
	FromHeight uint64
}

// Spec implements node.Message.
func (*BlockRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 34, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *BlockRequest) Code(c *wire.Codec) { wire.Uint(c, &m.FromHeight) }

// FinalizedBlocks carries consecutive blocks, pushed or requested. Finalization certifies the last
// of them.
type FinalizedBlocks struct {
	Blocks       []Block
	Finalization QuorumSignature
}

// Spec implements node.Message.
func (*FinalizedBlocks) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 35, Bulk: true, MaxBytes: 16 << 20}
}

// Code implements wire.Coder.
func (m *FinalizedBlocks) Code(c *wire.Codec) {
	wire.List(c, &m.Blocks, 4096)
	m.Finalization.Code(c)
}

// VotedBlock carries a block that the sender votes to notarize, now or once its parent is notarized,
// to the executors that subscribe to its blocks. It proves nothing: the block may be invalid or never
// be finalized.
type VotedBlock struct {
	Block Block
}

// Spec implements node.Message.
func (*VotedBlock) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 38, Bulk: true, MaxBytes: 2 << 20}
}

// Code implements wire.Coder.
func (m *VotedBlock) Code(c *wire.Codec) { m.Block.Code(c) }

// SealRequest asks a consensus node for the seal records from FromHeight.
type SealRequest struct {
	FromHeight uint64
}

// Spec implements node.Message.
func (*SealRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 36, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *SealRequest) Code(c *wire.Codec) { wire.Uint(c, &m.FromHeight) }

// SealRecords carries consecutive seal records, pushed or requested.
type SealRecords struct {
	Records []SealRecord
}

// Spec implements node.Message.
func (*SealRecords) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 37, Bulk: true, MaxBytes: 4 << 20}
}

// Code implements wire.Coder.
func (m *SealRecords) Code(c *wire.Codec) { wire.List(c, &m.Records, 256) }

const (
	// SubscriptionLease is the time for which a Subscribe holds.
	SubscriptionLease = 5 * time.Second
	// StatusInterval is the time between ChainStatus messages to a subscriber.
	StatusInterval = time.Second
)

// IDRequest asks a consensus node for the ID of its finalized block at Height or, if IsResult, of its sealed result.
type IDRequest struct {
	IsResult bool
	Height   uint64
}

// Spec implements node.Message.
func (*IDRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 39, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *IDRequest) Code(c *wire.Codec) {
	c.Bool(&m.IsResult)
	wire.Uint(c, &m.Height)
}

// IDReply answers Request. A node that lacks the height does not answer.
type IDReply struct {
	Request IDRequest
	ID      Hash
}

// Spec implements node.Message.
func (*IDReply) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 40, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *IDReply) Code(c *wire.Codec) {
	m.Request.Code(c)
	m.ID.Code(c)
}
