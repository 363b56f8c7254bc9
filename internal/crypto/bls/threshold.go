//go:build !fakecrypto

package bls

import (
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/parallel"
)

// scalarBits is the bit length of the group order.
const scalarBits = 255

var dealDomain = []byte("remint/bls/deal/v1")

// Deal derives a group key from seed and splits it into count shares, of which any threshold can
// sign for the group. Share i is the secret polynomial at i+1. Whoever knows seed can sign for
// the group. Deal panics unless 1 <= threshold <= count.
func Deal(seed [32]byte, count, threshold int) (group *PublicKey, shares []*PrivateKey) {
	if threshold < 1 || threshold > count {
		panic(fmt.Sprintf("deal BLS shares: threshold=%d, expected 1 to count=%d", threshold, count))
	}
	coefficients := make([]*blst.Scalar, threshold)
	for degree := range coefficients {
		coefficients[degree] = blst.KeyGen(seed[:], binary.BigEndian.AppendUint32(slices.Clone(dealDomain), uint32(degree)))
	}
	shares = make([]*PrivateKey, count)
	for index := range shares {
		x := reduceToScalar(big.NewInt(int64(index + 1)))
		var value blst.Scalar
		for _, coefficient := range slices.Backward(coefficients) {
			value.MulAssign(x)
			value.AddAssign(coefficient)
		}
		shares[index] = newPrivateKeyFromScalar(&value)
	}
	return newPrivateKeyFromScalar(coefficients[0]).Public(), shares
}

// CombineValid returns the signature of message by group if shares holds threshold valid shares.
// shareKeys is indexed by Share.Index; only the first share of an index counts.
//
// It interpolates threshold shares and verifies the result. Only if that fails does it verify
// each share, because errors can cancel in a sum. invalid is sorted and never names a correct
// signer; it omits invalid shares that were not examined.
func CombineValid(group *PublicKey, shareKeys []*PublicKey, threshold int, message []byte, shares []Share) (signature Signature, ok bool, invalid []int) {
	shares, invalid = normalizeShares(shareKeys, shares)
	defer func() { slices.Sort(invalid) }()
	if group == nil || threshold < 1 || len(shares) < threshold {
		return Signature{}, false, invalid
	}
	hash := hashMessage(message, signatureDomain)
	if point := interpolateShares(shares[:threshold]); verifyPoint(&group.point, hash, point) {
		return Signature(point.Compress()), true, invalid
	}
	isValid := make([]bool, len(shares))
	parallel.ForEach(len(shares), func(offset int) {
		share := shares[offset]
		isValid[offset] = verifyPoint(&shareKeys[share.Index].point, hash, share.decompress())
	})
	var valid []Share
	for offset, share := range shares {
		if isValid[offset] {
			valid = append(valid, share)
		} else {
			invalid = append(invalid, share.Index)
		}
	}
	if len(valid) >= threshold {
		if point := interpolateShares(valid[:threshold]); verifyPoint(&group.point, hash, point) {
			return Signature(point.Compress()), true, invalid
		}
	}
	return Signature{}, false, invalid
}

// interpolateShares returns the value at 0 of the polynomial through shares, which are sorted and
// distinct. It returns nil if a share is not a curve point.
func interpolateShares(shares []Share) *blst.P1Affine {
	numerators, denominator := computeLagrangeCoefficients(shares)
	points, scalars := make([]*blst.P1Affine, len(shares)), make([]*blst.Scalar, len(shares))
	bitCount := 0
	for offset, share := range shares {
		if numerators[offset].Sign() != denominator.Sign() {
			share.negate() // Negating the point keeps the scalar short.
		}
		if points[offset] = share.decompress(); points[offset] == nil {
			return nil
		}
		scalars[offset] = reduceToScalar(numerators[offset])
		bitCount = max(bitCount, numerators[offset].BitLen())
	}
	sum := blst.P1AffinesMult(points, scalars, min(bitCount, scalarBits))
	return sum.MultAssign(reduceToScalar(denominator).Inverse()).ToAffine()
}

// computeLagrangeCoefficients returns the Lagrange coefficients at 0 as integers over a common
// denominator. For 43 of 64 shares the numerators are less than half as long as the coefficients
// modulo the group order, and the cost of the multi-scalar multiplication is linear in that length.
//
// With all of x = 1..n present, the coefficient of x is -(-1)^x * binomial(n, x). Each absent m
// multiplies it by (m-x)/m. The coefficients sum to 1, which yields the denominator.
func computeLagrangeCoefficients(shares []Share) (numerators []*big.Int, denominator *big.Int) {
	var absent []int64
	n := int64(0)
	for _, share := range shares {
		for n++; n <= int64(share.Index); n++ {
			absent = append(absent, n)
		}
	}
	var factor, divisor big.Int
	signedBinomial, x := big.NewInt(-1), int64(0)
	for _, share := range shares {
		for ; x <= int64(share.Index); x++ {
			signedBinomial.Mul(signedBinomial, factor.SetInt64(x-n))
			signedBinomial.Quo(signedBinomial, factor.SetInt64(x+1))
		}
		numerator := new(big.Int).Set(signedBinomial)
		for _, m := range absent {
			numerator.Mul(numerator, factor.SetInt64(m-x))
		}
		divisor.GCD(nil, nil, &divisor, numerator)
		numerators = append(numerators, numerator)
	}
	denominator = new(big.Int)
	for _, numerator := range numerators {
		denominator.Add(denominator, numerator.Quo(numerator, &divisor))
	}
	return numerators, denominator
}

// reduceToScalar returns the absolute value of number modulo the group order.
func reduceToScalar(number *big.Int) *blst.Scalar {
	var scalar blst.Scalar
	scalar.FromBEndian(number.FillBytes(make([]byte, max(blst.BLST_SCALAR_BYTES, (number.BitLen()+7)/8))))
	return &scalar
}
