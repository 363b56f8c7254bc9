package protocol

import (
	"fmt"
	"strconv"
	"strings"
)

// A packed Location has locationIndexBits for each index and the rest for the height.
const (
	locationIndexBits = 12
	// MaxLocationIndex exceeds every chunk index and every index in a chunk.
	MaxLocationIndex = 1<<locationIndexBits - 1
	// MaxLocationHeight is the highest height of a Location.
	MaxLocationHeight = 1<<(64-2*locationIndexBits) - 1

	// This fails to compile if a limit of the protocol outgrows locationIndexBits.
	_ uint = MaxLocationIndex - max(MaxBlockBatches, MaxChunkTransactions)
)

// Location is the position of a transaction. Index is 0 for a write.
type Location struct {
	Height            uint64
	ChunkIndex, Index int
}

// MakeEndLocation returns the location that follows every transaction of height.
func MakeEndLocation(height uint64) Location {
	return Location{height, MaxLocationIndex, MaxLocationIndex}
}

// GetChunkStart returns the first location of the chunk of l.
func (l Location) GetChunkStart() Location { return Location{l.Height, l.ChunkIndex, 0} }

// GetChunkEnd returns the location that follows every transaction of the chunk of l.
func (l Location) GetChunkEnd() Location { return Location{l.Height, l.ChunkIndex, MaxLocationIndex} }

// GetPrevious returns the highest location before l, whose Height must be positive.
func (l Location) GetPrevious() Location { return UnpackLocation(l.Pack() - 1) }

// IsBefore reports whether l precedes other in ledger order.
func (l Location) IsBefore(other Location) bool { return l.Pack() < other.Pack() }

// Pack returns l as a number that ascends in ledger order.
func (l Location) Pack() uint64 {
	return l.Height<<(2*locationIndexBits) | uint64(l.ChunkIndex)<<locationIndexBits | uint64(l.Index)
}

// UnpackLocation is the inverse of Pack.
func UnpackLocation(packed uint64) Location {
	return Location{packed >> (2 * locationIndexBits), int(packed >> locationIndexBits & MaxLocationIndex), int(packed & MaxLocationIndex)}
}

// FormatCursor returns "HEIGHT" for the end of a height, and otherwise "HEIGHT.CHUNK.INDEX".
func (l Location) FormatCursor() string {
	if l == MakeEndLocation(l.Height) {
		return strconv.FormatUint(l.Height, 10)
	}
	return fmt.Sprintf("%d.%d.%d", l.Height, l.ChunkIndex, l.Index)
}

// ParseCursor is the inverse of FormatCursor.
func ParseCursor(cursor string) (Location, error) {
	numbers, parts := [...]uint64{MaxLocationHeight, MaxLocationIndex, MaxLocationIndex}, strings.SplitN(cursor, ".", 3)
	for index, part := range parts {
		number, err := strconv.ParseUint(part, 10, 64)
		if err != nil || number > numbers[index] || len(parts) == 2 {
			return Location{}, fmt.Errorf("cursor=%.64q, expected HEIGHT or HEIGHT.CHUNK.INDEX", cursor)
		}
		numbers[index] = number
	}
	return Location{numbers[0], int(numbers[1]), int(numbers[2])}, nil
}

// GetLocation returns the start of the chunk of NextWrite, or else the end of the sealed height.
func (p *ValueProof) GetLocation() Location {
	if p.NextWrite == nil {
		return MakeEndLocation(p.Seal.Header.Height)
	}
	return Location{Height: p.Seal.Header.Height, ChunkIndex: p.NextWrite.Chunk.Path.Index}
}
