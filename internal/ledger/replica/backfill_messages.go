package replica

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxHeldRanges bounds the ranges of a Holdings message.
	maxHeldRanges = 2 * blockstore.MaxBackfillRanges
	// A reply ends at maxRequestHeights, or with the chunk with which it reaches replyBytes. Any holder can continue a block that it cuts.
	maxRequestHeights = 64
	replyBytes        = 2 << 20
	maxReplyBytes     = replyBytes + protocol.MaxSealedHeadBytes + protocol.MaxChunkEffectsBytes
)

// Holdings lists the sealed heights that the sender has. It is a claim without a proof.
type Holdings struct {
	// Heights are on the sender's disk, and Archived in its external archive.
	Heights, Archived heights.Set
	// IsArchiveUnknown is true if the sender cannot tell what its external archive has. Archived is then empty.
	IsArchiveUnknown bool
	// IsRequest asks an executor for its own Holdings.
	IsRequest bool
	// Signature is that of an executor, in a message to a gateway.
	Signature eddsa.Signature
}

// Spec implements node.Message.
func (*Holdings) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 156, MaxBytes: 72 + 2*20*maxHeldRanges}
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
	m.Signature.Code(c)
}

func (m *Holdings) makeStatement(committee *protocol.Committee) []byte {
	unsigned := *m
	unsigned.Signature = eddsa.Signature{}
	digest := protocol.HashValue(protocol.DomainHoldings, &unsigned)
	return committee.Statements().EncodeHoldings(digest)
}

// getLastHeight returns the highest height on the sender's disk, or 0.
func (m *Holdings) getLastHeight() uint64 {
	if len(m.Heights) == 0 {
		return 0
	}
	return m.Heights[len(m.Heights)-1].Last
}

// RelayedHoldings passes the signed Holdings of an executor from an upstream to its followers.
type RelayedHoldings struct {
	ExecutorIndex int
	Holdings      Holdings
}

// Spec implements node.Message.
func (m *RelayedHoldings) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 152, MaxBytes: 8 + m.Holdings.Spec().MaxBytes}
}

// Code implements wire.Coder.
func (m *RelayedHoldings) Code(c *wire.Codec) {
	wire.Uint(c, &m.ExecutorIndex)
	m.Holdings.Code(c)
}

// BlocksName names fetch.Blocks: an encoded list with a blockSlice for each of the first Heights.
type BlocksName struct {
	Heights heights.Range
	// FirstChunk is the number of chunks of the first block that the sender already has.
	FirstChunk int
}

// Code implements wire.Coder.
func (m *BlocksName) Code(c *wire.Codec) {
	m.Heights.Code(c)
	wire.Uint(c, &m.FirstChunk)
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
