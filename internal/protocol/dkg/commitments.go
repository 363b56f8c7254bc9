package dkg

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/bits"

	"github.com/drand/kyber"
	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/crypto/bls"
)

// scalarBits is the bit length of the order of G2.
const scalarBits = 255

// publicPolynomial holds the commitments to the coefficients of a polynomial, from the constant term. It
// uses blst instead of suite, because a resharing runs beside consensus. See journal/resharing.md.
type publicPolynomial []*blst.P2Affine

func convertScalar(value kyber.Scalar) *blst.Scalar {
	var converted blst.Scalar
	converted.FromBEndian(encodeElement(value))
	return &converted
}

func commitToScalar(value kyber.Scalar) pointBytes {
	return pointBytes(new(blst.P2Affine).From(convertScalar(value)).Compress())
}

func decodePolynomial(commitments []pointBytes) (publicPolynomial, error) {
	polynomial := make(publicPolynomial, len(commitments))
	for degree, commitment := range commitments {
		if polynomial[degree] = new(blst.P2Affine).Uncompress(commitment[:]); polynomial[degree] == nil || !polynomial[degree].KeyValidate() {
			return nil, fmt.Errorf("commitment %d is not a finite point of G2", degree)
		}
	}
	return polynomial, nil
}

// evaluate returns the commitment to the value of holder.
func (p publicPolynomial) evaluate(holder int) *blst.P2 {
	var sum blst.P2
	x := uint32(holder + 1)
	for degree := len(p) - 1; degree >= 0; degree-- {
		sum.MultAssign(binary.LittleEndian.AppendUint32(nil, x), bits.Len32(x)).AddAssign(p[degree])
	}
	return &sum
}

func (p publicPolynomial) hasValue(holder int, value kyber.Scalar) bool {
	return pointBytes(p.evaluate(holder).Compress()) == commitToScalar(value)
}

// computeShareKey returns the public key of the value of holder. Only a faulty holder's value can be made
// zero, which is no valid key. That holder gets a key whose private key nobody knows.
func (p publicPolynomial) computeShareKey(holder int) (*bls.PublicKey, error) {
	encoded := p.evaluate(holder).Compress()
	if bytes.Equal(encoded, new(blst.P2).Compress()) {
		encoded = blst.HashToG2(fmt.Append(nil, holder), []byte("remint/dkg/v1/zero share")).Compress()
	}
	var shareKey bls.PublicKey
	return &shareKey, shareKey.UnmarshalText(hex.AppendEncode(nil, encoded))
}

// computeLagrangeWeights returns the weights with which the shares with indexes sum to the secret.
func computeLagrangeWeights(indexes []int) []kyber.Scalar {
	weights := make([]kyber.Scalar, len(indexes))
	for offset, index := range indexes {
		numerator, denominator, x := suite.Scalar().One(), suite.Scalar().One(), suite.Scalar().SetInt64(int64(index+1))
		for _, other := range indexes {
			if otherX := suite.Scalar().SetInt64(int64(other + 1)); other != index {
				numerator.Mul(numerator, otherX)
				denominator.Mul(denominator, suite.Scalar().Sub(otherX, x))
			}
		}
		weights[offset] = suite.Scalar().Div(numerator, denominator)
	}
	return weights
}

// sumPolynomials returns the sum of polynomials of equal degree, each multiplied by its weight.
func sumPolynomials(polynomials []publicPolynomial, weights []kyber.Scalar) publicPolynomial {
	sum, points, scalars := make(publicPolynomial, len(polynomials[0])), make([]*blst.P2Affine, len(weights)), make([]*blst.Scalar, len(weights))
	for offset, weight := range weights {
		scalars[offset] = convertScalar(weight)
	}
	for degree := range sum {
		for offset, polynomial := range polynomials {
			points[offset] = polynomial[degree]
		}
		sum[degree] = blst.P2AffinesMult(points, scalars, scalarBits).ToAffine()
	}
	return sum
}
