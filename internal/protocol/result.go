package protocol

import (
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// ResultHeader is the part of a result that its ID covers directly. A seal signs that ID.
type ResultHeader struct {
	Height uint64
	// Parent, BlockID and Voided are the input. One input has exactly one correct result.
	Parent, BlockID Hash
	Voided          bitmap.Bitmap
	// TimeMs and Demoted repeat the block's, so that verifiers and clients need no block.
	TimeMs  uint64
	Demoted bitmap.Bitmap
	// StateRoot is the EndRoot of the last chunk, or the parent's StateRoot if there is none.
	StateRoot  Hash
	ChunksRoot Hash
}

// Code implements wire.Coder.
func (h *ResultHeader) Code(c *wire.Codec) {
	c.Version("result", Version)
	wire.Uint(c, &h.Height)
	h.Parent.Code(c)
	h.BlockID.Code(c)
	h.Voided.Code(c)
	wire.Uint(c, &h.TimeMs)
	h.Demoted.Code(c)
	h.StateRoot.Code(c)
	h.ChunksRoot.Code(c)
}

// ComputeID returns the result ID.
func (h *ResultHeader) ComputeID() Hash { return HashValue(DomainResultHeader, h) }

// HasSameInput reports whether h and other claim to be the result of one input.
func (h *ResultHeader) HasSameInput(other *ResultHeader) bool {
	return h.Height == other.Height && h.Parent == other.Parent && h.BlockID == other.BlockID && h.Voided.Equal(other.Voided)
}

// MakeGenesisResult returns the result of height 0, which needs no seal.
func (c *Committee) MakeGenesisResult() ResultHeader {
	return NewResult(&ResultHeader{StateRoot: c.StateRoot}, &c.MakeGenesisBlock().Header, nil, nil).Header
}

// Chunk commits to the execution of consecutive transactions of a block. A verifier checks every field.
type Chunk struct {
	// BatchesHash is the hash of the chunk's ChunkRange.
	BatchesHash        Hash
	StartRoot, EndRoot Hash
	// OutcomesRoot and WritesRoot are the Merkle roots of HashOutcome and HashWrite leaves.
	OutcomesRoot, WritesRoot Hash
	// WorkHash is HashWorkDigest of the work digest, which stays secret until the seal.
	WorkHash Hash
	// DataHash is HashChunkData of the encoded ChunkData.
	DataHash Hash
}

// Code implements wire.Coder.
func (k *Chunk) Code(c *wire.Codec) {
	for _, hash := range [...]*Hash{&k.BatchesHash, &k.StartRoot, &k.EndRoot, &k.OutcomesRoot, &k.WritesRoot, &k.WorkHash, &k.DataHash} {
		hash.Code(c)
	}
}

// ComputeLeaf returns the chunk's leaf of ChunksRoot.
func (k *Chunk) ComputeLeaf() Hash { return merkle.HashLeaf(wire.Encode(k)) }

// HashWorkDigest returns the WorkHash of a chunk with workDigest.
func HashWorkDigest(workDigest Hash) Hash { return HashBytes(DomainWorkDigest, workDigest[:]) }

// HashChunkData returns the DataHash of a chunk with the encoded ChunkData data.
func HashChunkData(data []byte) Hash { return HashBytes(DomainChunkData, data) }

// Result is an executor's claim about one block.
type Result struct {
	Header ResultHeader
	Chunks []Chunk
}

// Code implements wire.Coder.
func (r *Result) Code(c *wire.Codec) {
	r.Header.Code(c)
	wire.List(c, &r.Chunks, MaxBlockBatches)
}

// NewResult returns the result that chunks give for block, on top of parent.
func NewResult(parent *ResultHeader, block *BlockHeader, voided bitmap.Bitmap, chunks []Chunk) Result {
	result := Result{Chunks: chunks, Header: ResultHeader{
		Height: block.Height, Parent: parent.ComputeID(), BlockID: block.ComputeID(), Voided: voided,
		TimeMs: block.TimeMs, Demoted: block.ChainState.Demoted, StateRoot: parent.StateRoot,
	}}
	if len(chunks) > 0 {
		result.Header.StateRoot = chunks[len(chunks)-1].EndRoot
	}
	result.Header.ChunksRoot = result.BuildChunkTree().Root()
	return result
}

// BuildChunkTree returns the Merkle tree of the chunks.
func (r *Result) BuildChunkTree() *merkle.Tree {
	leaves := make([]Hash, len(r.Chunks))
	for index := range r.Chunks {
		leaves[index] = r.Chunks[index].ComputeLeaf()
	}
	return merkle.NewTree(leaves)
}

// CheckChunksRoot checks the chunks against the header.
func (r *Result) CheckChunksRoot() error {
	if r.BuildChunkTree().Root() != r.Header.ChunksRoot {
		return newInvalidError("result at height %d: the chunks do not match the header", r.Header.Height)
	}
	return nil
}

// CheckResult checks all that is checkable without execution: the chunks of result cover block
// less result's Voided, their roots chain from parent, and the header follows from them. The
// caller checks Voided against the chain.
func (r ResultRules) CheckResult(result *Result, parent *ResultHeader, block *Block) error {
	height := block.Header.Height
	expected := NewResult(parent, &block.Header, result.Header.Voided, result.Chunks)
	if parent.Height+1 != height || expected.Header.ComputeID() != result.Header.ComputeID() {
		return newInvalidError("result at height %d: the header does not follow from the parent, block and chunks", height)
	}
	ranges := r.SplitChunks(block, result.Header.Voided)
	if len(result.Chunks) != len(ranges) {
		return newInvalidError("result at height %d: %d chunks, expected %d", height, len(result.Chunks), len(ranges))
	}
	root := parent.StateRoot
	for index, chunk := range result.Chunks {
		if chunk.StartRoot != root || chunk.BatchesHash != ranges[index].ComputeHash() {
			return newInvalidError("result at height %d: chunk %d has the wrong StartRoot or batches", height, index)
		}
		root = chunk.EndRoot
	}
	return nil
}
