// Package merkle authenticates the elements of a list with a SHA-256 Merkle tree.
//
// The tree has the shape of RFC 6962: the left subtree of n leaves holds the largest power of two
// below n. The root also commits to the leaf count, so a path proves an index and a count.
//
//	leaf  = SHA-256(0x00 || data)
//	inner = SHA-256(0x01 || left || right)
//	root  = SHA-256(0x02 || count as 8 big-endian bytes || top node)
//
// The top node of an empty list is 32 zero bytes.
package merkle

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/remint/remint/internal/wire"
)

const (
	leafDomain  = 0x00
	innerDomain = 0x01
	rootDomain  = 0x02
)

// Hash is a SHA-256 digest.
type Hash [sha256.Size]byte

// Code implements wire.Coder.
func (h *Hash) Code(c *wire.Codec) { c.Fixed(h[:]) }

// String returns the hash in lower-case hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText returns the hash in lower-case hexadecimal.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText parses exactly 64 hexadecimal digits.
func (h *Hash) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(h)) {
		return fmt.Errorf("hash has %d digits, expected %d", len(text), hex.EncodedLen(len(h)))
	}
	if _, err := hex.Decode(h[:], text); err != nil {
		return fmt.Errorf("parse hash %q: %w", text, err)
	}
	return nil
}

// HashLeaf returns the leaf hash of data.
func HashLeaf(data []byte) Hash {
	return SumInPlace(append(append(make([]byte, 0, 4*sha256.BlockSize), leafDomain), data...))
}

func hashInner(left, right *Hash) Hash {
	return SumInPlace(encodeInner(new([laneBytes]byte), left, right))
}

func encodeInner(buffer *[laneBytes]byte, left, right *Hash) []byte {
	buffer[0] = innerDomain
	*(*Hash)(buffer[1:]), *(*Hash)(buffer[1+sha256.Size:]) = *left, *right
	return buffer[:1+2*sha256.Size]
}

func hashRoot(leafCount int, top Hash) Hash {
	input := [1 + 8 + sha256.Size]byte{rootDomain}
	binary.BigEndian.PutUint64(input[1:], uint64(leafCount))
	copy(input[1+8:], top[:])
	return sha256.Sum256(input[:])
}
