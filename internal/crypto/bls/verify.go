//go:build !fakecrypto

package bls

import (
	"crypto/rand"
	"runtime"

	blst "github.com/supranational/blst/bindings/go"
)

const (
	// coefficientBits sets the probability, 2^-64, that VerifyMany accepts an invalid signature.
	coefficientBits = 64
	// minPartPairs is the least number of pairs for which VerifyMany uses another core. Each part
	// repeats the squarings of the Miller loop, and has a further pair for its signatures.
	minPartPairs = 2
)

var negatedGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

func hashMessage(message, domain []byte) *blst.P1Affine {
	return blst.HashToG1(message, domain).ToAffine()
}

// verifyPoint checks that signature, which may be nil, is in G1 and that e(hash, key) * e(signature, -generator) = 1.
func verifyPoint(key *blst.P2Affine, hash, signature *blst.P1Affine) bool {
	return arePointsValid(key, signature) && isProductOne(1, func(int) []pair { return []pair{{hash, key}, {signature, negatedGenerator}} })
}

// arePointsValid reports whether signature is in G1, and neither point is infinity.
func arePointsValid(key *blst.P2Affine, signature *blst.P1Affine) bool {
	return signature != nil && *key != (blst.P2Affine{}) && signature.SigValidate(true)
}

// Verify reports whether signature is the signature of message by key. A nil key verifies nothing.
func Verify(key *PublicKey, message []byte, signature Signature) bool {
	return key != nil && verifyPoint(&key.point, hashMessage(message, signatureDomain), signature.decompress())
}

// VerifyPossession reports whether proof shows that its author knows the private key of key.
func VerifyPossession(key *PublicKey, proof Signature) bool {
	return key != nil && verifyPoint(&key.point, hashMessage(key.Bytes(), possessionDomain), proof.decompress())
}

// VerifyMany reports whether Verify holds at every index, with one randomised multi-pairing that
// is spread over the available cores. It returns true for empty lists and false for lists of
// different lengths. Messages may repeat.
func VerifyMany(keys []*PublicKey, messages [][]byte, signatures []Signature) bool {
	count := len(keys)
	switch {
	case len(messages) != count || len(signatures) != count:
		return false
	case count == 0:
		return true
	case count == 1:
		return Verify(keys[0], messages[0], signatures[0])
	}
	partCount := min(runtime.GOMAXPROCS(0), (count+minPartPairs-1)/minPartPairs)
	return isProductOne(partCount, func(index int) []pair {
		start, end := index*count/partCount, (index+1)*count/partCount
		return randomizePairs(keys[start:end], messages[start:end], signatures[start:end])
	})
}

// randomizePairs returns the pairs of one part of VerifyMany. It returns nil if a key is nil
// or infinity, or if a signature is outside G1.
func randomizePairs(keys []*PublicKey, messages [][]byte, signatures []Signature) (pairs []pair) {
	var sum, term blst.P1
	for index, key := range keys {
		signature, coefficient := signatures[index].decompress(), drawCoefficient()
		if key == nil || !arePointsValid(&key.point, signature) {
			return nil
		}
		term.FromAffine(signature)
		sum.AddAssign(term.MultAssign(coefficient, coefficientBits))
		hash := blst.HashToG1(messages[index], signatureDomain).MultAssign(coefficient, coefficientBits)
		pairs = append(pairs, pair{hash.ToAffine(), &key.point})
	}
	return append(pairs, pair{sum.ToAffine(), negatedGenerator})
}

// drawCoefficient returns an unpredictable non-zero scalar of coefficientBits bits.
func drawCoefficient() *blst.Scalar {
	for {
		var littleEndian [blst.BLST_SCALAR_BYTES]byte
		rand.Read(littleEndian[:coefficientBits/8])
		if coefficient := new(blst.Scalar).FromLEndian(littleEndian[:]); coefficient != nil {
			return coefficient
		}
	}
}
