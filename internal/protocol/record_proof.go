package protocol

import (
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/wire"
)

// RecordProof proves the value of a key at the end of a chunk, even if that chunk has no write of it. It is one of these:
//
//   - a write in that chunk
//   - a leaf from below the chunk's height, which was still current after the chunk
//   - a write in an earlier chunk of that height, with one of Absences for each later chunk up to that one
//
// Without Absences, its encoding is that of the ValueProof.
type RecordProof struct {
	ValueProof
	Absences []WriteAbsence
}

// Code implements wire.Coder.
func (p *RecordProof) Code(c *wire.Codec) {
	if p.ValueProof.Code(c); len(p.Absences) > 0 || c.HasInput() {
		if wire.List(c, &p.Absences, MaxBlockBatches); len(p.Absences) == 0 {
			c.Reject("record proof: the list of absences is empty")
		}
	}
}

// WriteAbsence proves that a chunk has no write of a key, by the adjacent writes. Each is nil if the chunk has none on its side.
type WriteAbsence struct {
	Chunk        ChunkProof
	Lower, Upper *AdjacentWrite
}

// Code implements wire.Coder.
func (a *WriteAbsence) Code(c *wire.Codec) {
	a.Chunk.Code(c)
	wire.Optional(c, &a.Lower)
	wire.Optional(c, &a.Upper)
}

// AdjacentWrite locates a write in the WritesRoot of a chunk.
type AdjacentWrite struct {
	Write Write
	Path  merkle.Path
}

// Code implements wire.Coder.
func (w *AdjacentWrite) Code(c *wire.Codec) {
	w.Write.Code(c)
	w.Path.Code(c)
}

// NewWriteAbsence returns the proof that key is not among writes, those of chunk, whose hashes are the leaves of tree.
func NewWriteAbsence(chunk ChunkProof, writes []Write, tree *merkle.Tree, key StateKey) WriteAbsence {
	absence := WriteAbsence{Chunk: chunk}
	index, _ := SearchWrites(writes, key)
	if index > 0 {
		absence.Lower = &AdjacentWrite{writes[index-1], tree.Prove(index - 1)}
	}
	if index < len(writes) {
		absence.Upper = &AdjacentWrite{writes[index], tree.Prove(index)}
	}
	return absence
}

// Check returns nil if a proves that the chunk with chunkIndex, of the result with header, has no write of key.
func (a *WriteAbsence) Check(key StateKey, header *ResultHeader, chunkIndex int) error {
	root, lower, upper := a.Chunk.Chunk.WritesRoot, a.Lower, a.Upper
	for _, adjacent := range [...]*AdjacentWrite{lower, upper} {
		if adjacent != nil {
			if err := checkPath("adjacent write", &adjacent.Path, HashWrite(&adjacent.Write), root); err != nil {
				return err
			}
		}
	}
	var isAdjacent bool
	switch {
	case lower == nil && upper == nil:
		isAdjacent = root == merkle.ComputeRoot(nil)
	case lower == nil:
		isAdjacent = upper.Path.Index == 0
	case upper == nil:
		isAdjacent = lower.Path.Index == lower.Path.Count-1
	default:
		isAdjacent = upper.Path.Index == lower.Path.Index+1
	}
	if !isAdjacent || a.Chunk.Path.Index != chunkIndex ||
		lower != nil && CompareStateKeys(lower.Write.Key, key) >= 0 || upper != nil && CompareStateKeys(upper.Write.Key, key) <= 0 {
		return newInvalidError("record proof: it does not exclude a write of key %x in chunk %d", key, chunkIndex)
	}
	return a.Chunk.Check(header)
}
