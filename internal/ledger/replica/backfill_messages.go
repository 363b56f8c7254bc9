package replica

import (
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxHeldRanges bounds the ranges of a Holdings message.
	maxHeldRanges = 2 * blockstore.MaxBackfillRanges
	// A reply to a BlocksRequest ends at maxRequestHeights, or with the block that reaches its getReplyBytes. It cuts that
	// block after the chunk that reaches twice as much, so that a reply fits a send queue whatever the block's size.
	maxRequestHeights = 64
	replyBytes        = 4 << 20
	maxReplyHalvings  = 6
	cutReplyBytes     = 2 * replyBytes
	maxReplyBytes     = cutReplyBytes + protocol.MaxSealedHeadBytes + protocol.MaxChunkEffectsBytes
	// A reply travels in fragments, so that no anonymous peer can make a node buffer a large message.
	fragmentBytes    = 128 << 10
	maxFragmentCount = maxReplyBytes/fragmentBytes + 1
)

// Holdings lists the sealed heights that the sender has. It is a claim without a proof.
type Holdings struct {
	// Heights are on the sender's disk, and Archived in its external archive.
	Heights, Archived heights.Set
	// IsArchiveUnknown is true if the sender cannot tell what its external archive has. Archived is then empty.
	IsArchiveUnknown bool
	// IsRequest asks an executor for its own Holdings.
	IsRequest bool
}

// Spec implements node.Message.
func (*Holdings) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 156, MaxBytes: 8 + 2*20*maxHeldRanges}
}

// Code implements wire.Coder.
func (m *Holdings) Code(c *wire.Codec) {
	for _, set := range []*heights.Set{&m.Heights, &m.Archived} {
		set.Code(c)
		if len(*set) > maxHeldRanges {
			c.Reject("%d height ranges, expected at most %d", len(*set), maxHeldRanges)
		}
	}
	c.Bool(&m.IsArchiveUnknown)
	c.Bool(&m.IsRequest)
}

// BlocksRequest asks for sealed blocks.
type BlocksRequest struct {
	ID      uint64
	Heights heights.Range
	// FirstChunk is the number of chunks of the first block that the sender already has.
	FirstChunk int
	// ReplyHalvings is the number of times that replyBytes is halved for this request.
	ReplyHalvings int
}

func (m *BlocksRequest) getReplyBytes() int { return replyBytes >> m.ReplyHalvings }

// Spec implements node.Message.
func (*BlocksRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 157, MaxBytes: 48} }

// Code implements wire.Coder.
func (m *BlocksRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	m.Heights.Code(c)
	wire.Uint(c, &m.FirstChunk)
	if wire.Uint(c, &m.ReplyHalvings); m.ReplyHalvings > maxReplyHalvings {
		c.Reject("ReplyHalvings=%d, expected at most %d", m.ReplyHalvings, maxReplyHalvings)
	}
}

// blockSlice is a sealed block with the encoded ChunkEffects of consecutive chunks.
type blockSlice struct {
	record  protocol.SealRecord
	block   protocol.Block
	effects [][]byte
}

// Code implements wire.Coder.
func (s *blockSlice) Code(c *wire.Codec) {
	s.record.Code(c)
	s.block.Code(c)
	wire.ListFunc(c, &s.effects, protocol.MaxBlockBatches, codeEffects)
}

// BlocksFragment is one of Count pieces of the reply to a BlocksRequest. The reply is an encoded list
// with a blockSlice for each of the first requested heights, which is empty if the sender lacks the first.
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
