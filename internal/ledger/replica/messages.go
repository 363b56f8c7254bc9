package replica

import (
	"time"

	"github.com/remint/remint/internal/ledger/state"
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
	// pageLeafCount is the number of leaves in a StatePage, usually about 120 kB.
	pageLeafCount = 4096
	// maxPageProofBytes allows 64 bytes per leaf for its key, height and branch, and two paths.
	maxPageProofBytes = pageLeafCount*(state.MaxValueBytes+64) + 16<<10
)

// countParts returns the number of parts of a block. A block without chunks has one.
func countParts(chunkCount int) int { return max(1, (chunkCount+partChunkCount-1)/partChunkCount) }

// getPartRange returns the chunk indexes [start, end) of a part, whose index is below countParts.
func getPartRange(partIndex, chunkCount int) (start, end int) {
	return partIndex * partChunkCount, min((partIndex+1)*partChunkCount, chunkCount)
}

// StreamRequest asks an executor to push the parts of each block that it executes, or with Cancel
// to stop.
type StreamRequest struct {
	Cancel bool
}

// Spec implements node.Message.
func (*StreamRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 144, MaxBytes: 8} }

// Code implements wire.Coder.
func (m *StreamRequest) Code(c *wire.Codec) { c.Bool(&m.Cancel) }

// PartRequest asks an executor for one part of a sealed block.
type PartRequest struct {
	Height    uint64
	ResultID  protocol.Hash
	PartIndex int
}

// Spec implements node.Message.
func (*PartRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 145, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *PartRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	m.ResultID.Code(c)
	wire.Uint(c, &m.PartIndex)
}

// PartRefusal answers a PartRequest that the executor cannot serve now.
type PartRefusal struct {
	Request PartRequest
	// FirstHeight is the height from which the executor's archive is complete.
	FirstHeight uint64
}

// Spec implements node.Message.
func (*PartRefusal) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 146, MaxBytes: 80} }

// Code implements wire.Coder.
func (m *PartRefusal) Code(c *wire.Codec) {
	m.Request.Code(c)
	wire.Uint(c, &m.FirstHeight)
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

// PageRequest asks an executor for the first entries of Keys, at a sealed height from MinHeight on.
type PageRequest struct {
	Keys      state.KeyRange
	MinHeight uint64
}

// Spec implements node.Message.
func (*PageRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 148, MaxBytes: 64} }

// Code implements wire.Coder.
func (m *PageRequest) Code(c *wire.Codec) {
	m.Keys.Start.Code(c)
	m.Keys.End.Code(c)
	wire.Uint(c, &m.MinHeight)
}

// StatePage answers a PageRequest with a range proof against the state root of Seal. It is a
// refusal if Seal is nil.
type StatePage struct {
	Keys  state.KeyRange
	Seal  *protocol.Seal
	Proof []byte
}

// Spec implements node.Message.
func (*StatePage) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 149, Bulk: true, MaxBytes: maxPageProofBytes + 16<<10}
}

// Code implements wire.Coder.
func (m *StatePage) Code(c *wire.Codec) {
	m.Keys.Start.Code(c)
	m.Keys.End.Code(c)
	if wire.Optional(c, &m.Seal); m.Seal != nil {
		c.Bytes(&m.Proof, maxPageProofBytes)
	}
}
