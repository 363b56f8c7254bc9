package state

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"

	"github.com/remint/remint/internal/wire"
)

const (
	// KeySize is the length of every key in bytes.
	KeySize = 18
	// MaxValueBytes is the length of the longest value.
	MaxValueBytes = 1024

	keyBits = 8 * KeySize
)

// ErrInvalidEntry reports a key that is out of order or a value whose length is out of range.
var ErrInvalidEntry = errors.New("invalid state entry")

// Key is [table 1][id 8][field 1][sub-id 8] with big-endian integers. The trie does not hash keys,
// so keys with a common prefix share most of a proof.
type Key [KeySize]byte

// Code implements wire.Coder.
func (k *Key) Code(c *wire.Codec) { c.Fixed(k[:]) }

// CompareKeys orders keys lexicographically, as the leaves of the trie are ordered.
func CompareKeys(a, b Key) int {
	for _, offset := range [...]int{0, 8, KeySize - 8} {
		if left, right := binary.BigEndian.Uint64(a[offset:]), binary.BigEndian.Uint64(b[offset:]); left != right {
			return cmp.Compare(left, right)
		}
	}
	return 0
}

// Equal reports whether k == other. It is inlined, whereas the operator calls a function.
func (k *Key) Equal(other *Key) bool {
	return [8]byte(k[2:]) == [8]byte(other[2:]) && [8]byte(k[10:]) == [8]byte(other[10:]) && [2]byte(k[:]) == [2]byte(other[:])
}

// getBit returns the bit at index, where index 0 is the most significant bit of the first byte.
func (k *Key) getBit(index uint8) uint8 { return k[index/8] >> (7 - index%8) & 1 }

// findCritBit returns the index of the first bit in which a and b differ, or keyBits.
func findCritBit(a, b *Key) uint8 {
	for _, offset := range [...]int{0, 8, KeySize - 8} {
		if difference := binary.BigEndian.Uint64(a[offset:]) ^ binary.BigEndian.Uint64(b[offset:]); difference != 0 {
			return uint8(8*offset + bits.LeadingZeros64(difference))
		}
	}
	return keyBits
}

// Leaf is the state of one key. The zero Leaf is an absent key.
type Leaf struct {
	Value  []byte // At most MaxValueBytes long, and empty if the key is absent.
	Height uint64 // The height of the last write.
}

// Exists reports whether the key is present.
func (l Leaf) Exists() bool { return len(l.Value) > 0 }

// Code implements wire.Coder. An absent leaf has no Height, so that it has one encoding.
func (l *Leaf) Code(c *wire.Codec) {
	c.Bytes(&l.Value, MaxValueBytes)
	if l.Exists() {
		wire.Uint(c, &l.Height)
	}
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

func checkKeyOrder(previous, key *Key) error {
	if critBit := findCritBit(previous, key); critBit == keyBits || key.getBit(critBit) == 0 {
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
