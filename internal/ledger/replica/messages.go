package replica

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// partChunkCount is the number of chunks in each part of a block but the last. Parts bound the
	// size of a message, and let several executors serve one block.
	partChunkCount = 8
	maxPartBytes   = protocol.MaxSealedHeadBytes + partChunkCount*protocol.MaxChunkEffectsBytes
	// streamLease is the time for which a StreamRequest holds.
	streamLease = 3 * time.Second
)

// countParts returns the number of parts of a block. A block without chunks has one.
func countParts(chunkCount int) int { return max(1, (chunkCount+partChunkCount-1)/partChunkCount) }

// getPartRange returns the chunk indexes [start, end) of a part, whose index is below countParts.
func getPartRange(partIndex, chunkCount int) (start, end int) {
	return partIndex * partChunkCount, min((partIndex+1)*partChunkCount, chunkCount)
}

// StreamRequest asks for a push of the parts of each block.
type StreamRequest struct {
	// FromHeight is 0 to cancel the lease. A new lease begins with the recent blocks from FromHeight on.
	FromHeight uint64
}

// Spec implements node.Message.
func (*StreamRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 144, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *StreamRequest) Code(c *wire.Codec) { wire.Uint(c, &m.FromHeight) }

// PartName names a fetch.Part, which is an encoded BlockPart.
type PartName struct {
	Height    uint64
	ResultID  protocol.Hash
	PartIndex int
}

// Code implements wire.Coder.
func (m *PartName) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	wire.Uint(c, &m.PartIndex)
}

// BlockPart carries the effects of consecutive chunks, pushed or requested. It repeats the block
// and the result, so that it can be checked alone and before the seal.
type BlockPart struct {
	Block     protocol.Block
	Result    protocol.Result
	PartIndex int
	// Effects holds the encoded ChunkEffects of each chunk of the part.
	Effects [][]byte
}

// Spec implements node.Message.
func (*BlockPart) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 147, Bulk: true, MaxBytes: maxPartBytes}
}

// Code implements wire.Coder.
func (m *BlockPart) Code(c *wire.Codec) {
	m.Block.Code(c)
	m.Result.Code(c)
	wire.Uint(c, &m.PartIndex)
	wire.ListFunc(c, &m.Effects, partChunkCount, codeEffects)
}

func codeEffects(c *wire.Codec, encoding *[]byte) { c.Bytes(encoding, protocol.MaxChunkEffectsBytes) }

// SealName names a fetch.Seal, which is the encoded protocol.Seal of Height.
type SealName struct{ Height uint64 }

// Code implements wire.Coder.
func (n *SealName) Code(c *wire.Codec) { wire.Uint(c, &n.Height) }
