//go:build !fakecrypto

package bls

import (
	"math/big"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

const (
	// encodingFlags masks the compression, infinity and sign bits in the first byte of a point.
	encodingFlags = 0xe0
	// signFlag is the one of them that selects y or -y.
	signFlag = 0x20
)

// fieldModulus is the prime of the coordinates.
var fieldModulus, _ = new(big.Int).SetString(
	"1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)

// ComputeHint returns the Hint of s, or zero if s is not a curve point.
func (s Signature) ComputeHint() Hint {
	point := s.decompress()
	if point == nil {
		return Hint{}
	}
	return Hint(point.Serialize()[len(s):])
}

// decompress returns the same point as s.Signature.decompress, for any Hint.
func (s *Share) decompress() *blst.P1Affine {
	if s.Hint != (Hint{}) {
		uncompressed := slices.Concat(s.Signature[:], s.Hint[:])
		uncompressed[0] &^= encodingFlags
		// Deserialize checks the curve equation, and the comparison checks the flags.
		if point := new(blst.P1Affine).Deserialize(uncompressed); point != nil && Signature(point.Compress()) == s.Signature {
			return point
		}
	}
	return s.Signature.decompress()
}

// negate replaces the point of s with its opposite. A correct Hint stays correct.
func (s *Share) negate() {
	s.Signature[0] ^= signFlag
	y := new(big.Int).SetBytes(s.Hint[:])
	y.Mod(y.Neg(y), fieldModulus).FillBytes(s.Hint[:])
}
