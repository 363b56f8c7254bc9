package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// KeySize is the length of every key in bytes.
	KeySize = protocol.StateKeySize
	// MaxValueBytes is the length of the longest value.
	MaxValueBytes = protocol.MaxStateValueBytes

	keyBits = 8 * KeySize
)

// ErrInvalidEntry reports a key that is out of order or a value whose length is out of range.
var ErrInvalidEntry = errors.New("invalid state entry")

// The protocol defines keys and leaves, because sealed effects contain them.
type (
	Key  = protocol.StateKey
	Leaf = protocol.StateLeaf
)

// CompareKeys orders keys as the leaves of the trie are ordered. A wrapper would add a call to each step of a sort.
var CompareKeys = protocol.CompareStateKeys

// findCritBit returns the index of the first bit in which a and b differ, or keyBits.
func findCritBit(a, b *Key) uint8 {
	for _, offset := range [...]int{0, 8, KeySize - 8} {
		if difference := binary.BigEndian.Uint64(a[offset:]) ^ binary.BigEndian.Uint64(b[offset:]); difference != 0 {
			return uint8(8*offset + bits.LeadingZeros64(difference))
		}
	}
	return keyBits
}

// Entry is a key with its state.
type Entry struct {
	Key  Key
	Leaf Leaf
}

// Code implements wire.Coder.
func (e *Entry) Code(c *wire.Codec) {
	e.Key.Code(c)
	e.Leaf.Code(c)
}

func compareEntryKey(entry Entry, key Key) int { return CompareKeys(entry.Key, key) }

// isBelow reports whether a precedes b.
func isBelow(a, b *Key) bool {
	critBit := findCritBit(a, b)
	return critBit < keyBits && b.GetBit(critBit) == 1
}

func checkKeyOrder(previous, key *Key) error {
	if !isBelow(previous, key) {
		return fmt.Errorf("%w: key %x is not above the previous key %x", ErrInvalidEntry, *key, *previous)
	}
	return nil
}

func checkValue(entry *Entry, allowAbsent bool) error {
	if length := len(entry.Leaf.Value); length > MaxValueBytes || (length == 0 && !allowAbsent) {
		return fmt.Errorf("%w: key %x has a value of %d bytes, expected 1 to %d",
			ErrInvalidEntry, entry.Key, length, MaxValueBytes)
	}
	return nil
}
