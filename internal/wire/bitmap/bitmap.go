// Package bitmap is a set of small non-negative integers with a canonical encoding.
package bitmap

import (
	"bytes"
	"iter"
	"math/bits"

	"github.com/remint/remint/internal/wire"
)

// MaxBits is the largest Limit of a decoded bitmap.
const MaxBits = 4096

// Bitmap holds index i in bit i%8 of byte i/8. It has no trailing zero byte, and nil is the empty
// set. Assignment shares the bytes: call Clone before modifying a copy.
type Bitmap []byte

// New returns the set of indexes.
func New(indexes ...int) (set Bitmap) {
	for _, index := range indexes {
		set.Set(index)
	}
	return set
}

// Set adds index, which must not be negative.
func (b *Bitmap) Set(index int) {
	if missingCount := index>>3 + 1 - len(*b); missingCount > 0 {
		*b = append(*b, make([]byte, missingCount)...)
	}
	(*b)[index>>3] |= 1 << (index & 7)
}

// Has reports whether index is in the set. It accepts any index.
func (b Bitmap) Has(index int) bool {
	return index >= 0 && index>>3 < len(b) && b[index>>3]&(1<<(index&7)) != 0
}

// Count returns the number of indexes in the set.
func (b Bitmap) Count() int {
	count := 0
	for _, value := range b {
		count += bits.OnesCount8(value)
	}
	return count
}

// All yields the indexes in ascending order.
func (b Bitmap) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, value := range b {
			for ; value != 0; value &= value - 1 {
				if !yield(offset*8 + bits.TrailingZeros8(value)) {
					return
				}
			}
		}
	}
}

// Limit returns the highest index plus 1, or 0 for the empty set.
func (b Bitmap) Limit() int {
	if len(b) == 0 {
		return 0
	}
	return (len(b)-1)*8 + bits.Len8(b[len(b)-1])
}

// Equal reports whether both sets hold the same indexes.
func (b Bitmap) Equal(other Bitmap) bool { return bytes.Equal(b, other) }

// Clone returns a copy that shares no memory with b.
func (b Bitmap) Clone() Bitmap { return bytes.Clone(b) }

// Union returns the indexes of both sets in a new bitmap.
func (b Bitmap) Union(other Bitmap) Bitmap {
	if len(b) < len(other) {
		b, other = other, b
	}
	union := b.Clone()
	for offset, value := range other {
		union[offset] |= value
	}
	return union
}

// Without returns a new set with the indexes of b that other lacks.
func (b Bitmap) Without(other Bitmap) Bitmap {
	rest := b.Clone()
	for index := range min(len(rest), len(other)) {
		rest[index] &^= other[index]
	}
	if rest = bytes.TrimRight(rest, "\x00"); len(rest) == 0 {
		return nil
	}
	return rest
}

// Code implements wire.Coder. A decoded bitmap does not alias the input, so Set is safe on it.
func (b *Bitmap) Code(c *wire.Codec) {
	data := []byte(*b)
	c.Bytes(&data, MaxBits/8)
	switch {
	case len(data) == 0:
	case data[len(data)-1] == 0:
		c.Reject("bitmap of %d bytes has a trailing zero byte", len(data))
	case !b.Equal(data):
		*b = bytes.Clone(data)
	}
}
