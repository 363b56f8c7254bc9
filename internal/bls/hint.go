//go:build !fakecrypto

package bls

import (
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// encodingFlags masks the compression, infinity and sign bits in the first byte of a point.
const encodingFlags = 0xe0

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
