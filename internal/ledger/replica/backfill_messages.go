package replica

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxHeldRanges bounds the ranges of a Holdings message.
	maxHeldRanges = 64
	// A reply to a BlocksRequest ends at maxRequestHeights, or with the block that reaches replyBytes.
	maxRequestHeights = 64
	replyBytes        = 4 << 20
	// A reply travels in fragments, so that no anonymous peer can make a node buffer a large message.
	// maxFragmentCount fits replyBytes and the largest block.
	fragmentBytes    = 128 << 10
	maxFragmentCount = 512
)

// Holdings lists the sealed heights that the sender has. It is a claim without a proof.
type Holdings struct {
	Heights heights.Set
	// IsRequest asks an executor for its own Holdings.
	IsRequest bool
}

// Spec implements node.Message.
func (*Holdings) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 156, MaxBytes: 8 + 20*maxHeldRanges}
}

// Code implements wire.Coder.
func (m *Holdings) Code(c *wire.Codec) {
	if m.Heights.Code(c); len(m.Heights) > maxHeldRanges {
		c.Reject("%d height ranges, expected at most %d", len(m.Heights), maxHeldRanges)
	}
	c.Bool(&m.IsRequest)
}

// BlocksRequest asks for whole sealed blocks.
type BlocksRequest struct {
	ID      uint64
	Heights heights.Range
}

// Spec implements node.Message.
func (*BlocksRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 157, MaxBytes: 32} }

// Code implements wire.Coder.
func (m *BlocksRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	m.Heights.Code(c)
}

// BlocksFragment is one of Count pieces of the reply to a BlocksRequest. The reply is an encoded list
// of the first requested blocks, which is empty if the sender lacks the first.
type BlocksFragment struct {
	RequestID    uint64
	Index, Count int
	Data         []byte
}

// Spec implements node.Message.
func (*BlocksFragment) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 158, Bulk: true, MaxBytes: fragmentBytes + 32}
}

// Code implements wire.Coder.
func (m *BlocksFragment) Code(c *wire.Codec) {
	wire.Uint(c, &m.RequestID)
	wire.Uint(c, &m.Index)
	wire.Uint(c, &m.Count)
	if c.Bytes(&m.Data, fragmentBytes); m.Index >= m.Count || m.Count > maxFragmentCount || len(m.Data) == 0 {
		c.Reject("fragment %d of %d has %d bytes, expected a non-empty one of at most %d", m.Index, m.Count, len(m.Data), maxFragmentCount)
	}
}
