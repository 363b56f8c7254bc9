package protocol

import (
	"cmp"
	"encoding/binary"

	"github.com/remint/remint/internal/wire"
)

const (
	// StateKeySize is the length of every key in bytes.
	StateKeySize = 18
	// MaxStateValueBytes is the length of the longest value.
	MaxStateValueBytes = 1024
	// ActivationTable has one permanent key from Rules6 on, and the tables after it up to LastDeletableTable are deletable.
	// Together they are one subtree of the trie, which is never empty, so no deletion changes a branch above other keys.
	ActivationTable, LastDeletableTable = 128, 191
)

// StateKey is [table 1][id 8][field 1][sub-id 8] with big-endian integers. The trie does not hash keys,
// so keys with a common prefix share most of a proof.
type StateKey [StateKeySize]byte

// Code implements wire.Coder.
func (k *StateKey) Code(c *wire.Codec) { c.Fixed(k[:]) }

// IsDeletable reports whether an operation may delete k. The absence of any other key proves that it never existed.
func (k *StateKey) IsDeletable() bool { return k[0] > ActivationTable && k[0] <= LastDeletableTable }

// CompareStateKeys orders keys lexicographically, as the leaves of the trie are ordered.
func CompareStateKeys(a, b StateKey) int {
	for _, offset := range [...]int{0, 8, StateKeySize - 8} {
		left, right := binary.BigEndian.Uint64(a[offset:]), binary.BigEndian.Uint64(b[offset:])
		if left != right {
			return cmp.Compare(left, right)
		}
	}
	return 0
}

// Equal reports whether k == other. It is inlined, whereas the operator calls a function.
func (k *StateKey) Equal(other *StateKey) bool {
	return [8]byte(k[2:]) == [8]byte(other[2:]) && [8]byte(k[10:]) == [8]byte(other[10:]) &&
		[2]byte(k[:]) == [2]byte(other[:])
}

// GetBit returns the bit at index, where index 0 is the most significant bit of the first byte.
func (k *StateKey) GetBit(index uint8) uint8 { return k[index/8] >> (7 - index%8) & 1 }

// StateLeaf is the state of one key. The zero StateLeaf is an absent key.
type StateLeaf struct {
	Value  []byte // At most MaxStateValueBytes long, and empty if the key is absent.
	Height uint64 // The height of the last write.
}

// Exists reports whether the key is present.
func (l StateLeaf) Exists() bool { return len(l.Value) > 0 }

// Code implements wire.Coder. An absent leaf has no Height, so that it has one encoding.
func (l *StateLeaf) Code(c *wire.Codec) {
	c.Bytes(&l.Value, MaxStateValueBytes)
	if l.Exists() {
		wire.Uint(c, &l.Height)
	}
}
