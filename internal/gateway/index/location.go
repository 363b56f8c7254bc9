package index

import (
	"encoding/binary"

	"github.com/remint/remint/internal/protocol"
)

// A packed Location has indexBits for each index and the rest for the height.
const (
	indexBits = 12
	// MaxIndex exceeds every chunk index and every index in a chunk.
	MaxIndex = 1<<indexBits - 1
	// MaxHeight is the highest height of a Location.
	MaxHeight = 1<<(64-2*indexBits) - 1

	_ = uint(MaxIndex - max(protocol.MaxBlockBatches, protocol.MaxBatchTransactions))
)

// Location is the position of a transaction. Index is 0 for a write.
type Location struct {
	Height            uint64
	ChunkIndex, Index int
}

// MakeEndLocation returns the location that follows every transaction of height.
func MakeEndLocation(height uint64) Location { return Location{height, MaxIndex, MaxIndex} }

// IsBefore reports whether l precedes other in ledger order.
func (l Location) IsBefore(other Location) bool { return l.pack() < other.pack() }

func (l Location) pack() uint64 {
	return l.Height<<(2*indexBits) | uint64(l.ChunkIndex)<<indexBits | uint64(l.Index)
}

func decodeLocation(value []byte) Location {
	packed := binary.BigEndian.Uint64(value)
	return Location{packed >> (2 * indexBits), int(packed >> indexBits & MaxIndex), int(packed & MaxIndex)}
}
