//go:build !fakecrypto

package bls

import (
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/wire/bitmap"
)

// maxPartTerms is the most shares that one core bisects.
const maxPartTerms = 64

// Aggregate sums shares, whose indexes must be distinct and not negative, without verifying them.
// signers omits the shares that are not curve points. The caller verifies the sum.
func Aggregate(shares []Share) (aggregate Signature, signers bitmap.Bitmap) {
	points := make([]*blst.P1Affine, 0, len(shares))
	for _, share := range shares {
		if point := share.decompress(); point != nil {
			points = append(points, point)
			signers.Set(share.Index)
		}
	}
	if len(points) == 0 {
		return Signature{}, nil
	}
	return Signature(blst.P1AffinesAdd(points).Compress()), signers
}

// AggregateValid sums the shares of message and verifies the sum once. If that fails, it finds
// the invalid shares by bisection. keys is indexed by Share.Index; only the first share of an
// index counts.
//
// Unless signers is empty, VerifyAggregate accepts aggregate for exactly signers. invalid is
// sorted and never names a correct signer. Colluding signers can submit shares whose errors
// cancel in the sum, so membership in signers does not imply that a share verifies by itself.
func AggregateValid(keys []*PublicKey, message []byte, shares []Share) (aggregate Signature, signers bitmap.Bitmap, invalid []int) {
	shares, invalid = normalizeShares(keys, shares)
	sum := verifiedSum{hash: hashMessage(message, signatureDomain), invalid: invalid}
	terms := make([]term, 0, len(shares))
	for _, share := range shares {
		if point := share.decompress(); point != nil {
			terms = append(terms, term{index: share.Index, key: &keys[share.Index].point, signature: point})
		} else {
			sum.invalid = append(sum.invalid, share.Index)
		}
	}
	if len(terms) > 0 && !sum.addIfValid(terms) {
		sum.isolateInvalid(terms)
	}
	slices.Sort(sum.invalid)
	return Signature(sum.signature.Compress()), sum.signers, sum.invalid
}

// term is a decompressed share with its key.
type term struct {
	index     int
	key       *blst.P2Affine
	signature *blst.P1Affine
}

// verifiedSum is an aggregate that is either empty or verified.
type verifiedSum struct {
	hash      *blst.P1Affine
	key       blst.P2
	signature blst.P1
	signers   bitmap.Bitmap
	invalid   []int
}

// addIfValid adds terms if the resulting sum verifies. It checks the whole sum and not only terms,
// because separately valid sums of opposite keys add up to infinity, which does not verify.
func (s *verifiedSum) addIfValid(terms []term) bool {
	keys, signatures := make([]*blst.P2Affine, len(terms)), make([]*blst.P1Affine, len(terms))
	for offset, term := range terms {
		keys[offset], signatures[offset] = term.key, term.signature
	}
	key := blst.P2AffinesAdd(keys).AddAssign(&s.key)
	signature := blst.P1AffinesAdd(signatures).AddAssign(&s.signature)
	if !verifyPoint(key.ToAffine(), s.hash, signature.ToAffine()) {
		return false
	}
	s.key, s.signature = *key, *signature
	for _, term := range terms {
		s.signers.Set(term.index)
	}
	return true
}

// isolateInvalid is bisectTerms on all cores. The valid terms of the parts are checked once more together.
func (s *verifiedSum) isolateInvalid(terms []term) {
	parts := slices.Collect(slices.Chunk(terms, maxPartTerms))
	if len(parts) > 1 {
		sums := slices.Repeat([]verifiedSum{{hash: s.hash}}, len(parts))
		parallel.ForEach(len(parts), func(index int) {
			if !sums[index].addIfValid(parts[index]) {
				sums[index].bisectTerms(parts[index])
			}
		})
		for index := range sums {
			s.invalid = append(s.invalid, sums[index].invalid...)
		}
		terms = slices.DeleteFunc(terms, func(t term) bool { return slices.Contains(s.invalid, t.index) })
		if len(terms) == 0 || s.addIfValid(terms) {
			return
		}
	}
	s.bisectTerms(terms)
}

// bisectTerms adds the valid part of terms, for which addIfValid is known to fail.
func (s *verifiedSum) bisectTerms(terms []term) {
	if len(terms) == 1 {
		s.invalid = append(s.invalid, terms[0].index)
		return
	}
	left, right := terms[:len(terms)/2], terms[len(terms)/2:]
	if !s.addIfValid(left) {
		s.bisectTerms(left)
		if s.addIfValid(right) {
			return
		}
	}
	s.bisectTerms(right)
}
