//go:build !fakecrypto

package bls

import (
	"crypto/rand"
	"runtime"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/parallel"
)

const (
	// blstSuccess is the BLST_SUCCESS status, which the bindings do not export.
	blstSuccess = 0
	// coefficientBits sets the probability, 2^-64, that VerifyMany accepts an invalid signature.
	coefficientBits = 64
	// minPartPairs is the least number of pairs for which VerifyMany uses another core. Each part
	// repeats the squarings of the Miller loop, which cost half as much as a pair.
	minPartPairs = 2
)

var negatedGenerator = new(blst.P2).Sub(blst.P2Generator()).ToAffine()

func hashMessage(message, domain []byte) *blst.P1Affine {
	return blst.HashToG1(message, domain).ToAffine()
}

// verifyPoint checks that signature, which may be nil, is in G1 and that
// e(hash, key) * e(signature, -generator) = 1.
func verifyPoint(key *blst.P2Affine, hash, signature *blst.P1Affine) bool {
	return arePointsValid(key, signature) && comparePairings(key, hash, signature)
}

// arePointsValid reports whether signature is in G1, and neither point is infinity.
func arePointsValid(key *blst.P2Affine, signature *blst.P1Affine) bool {
	return signature != nil && *key != (blst.P2Affine{}) && signature.SigValidate(true)
}

// comparePairings checks the equation of verifyPoint. Unlike the Verify method of blst, it evaluates both
// pairs in one Miller loop and starts no goroutine.
func comparePairings(key *blst.P2Affine, hash, signature *blst.P1Affine) bool {
	pairing := blst.PairingCtx(true, nil)
	blst.PairingRawAggregate(pairing, key, hash)
	blst.PairingRawAggregate(pairing, negatedGenerator, signature)
	blst.PairingCommit(pairing)
	return blst.PairingFinalVerify(pairing)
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
	parts := make([]blst.Pairing, partCount)
	parallel.ForEach(partCount, func(index int) {
		start, end := index*count/partCount, (index+1)*count/partCount
		parts[index] = accumulatePairs(keys[start:end], messages[start:end], signatures[start:end])
	})
	if slices.ContainsFunc(parts, func(part blst.Pairing) bool { return part == nil }) {
		return false
	}
	for _, part := range parts[1:] {
		if blst.PairingMerge(parts[0], part) != blstSuccess {
			return false
		}
	}
	return blst.PairingFinalVerify(parts[0])
}

// accumulatePairs runs the Miller loops of one part of VerifyMany. It returns nil if a key is nil
// or infinity, or if a signature is outside G1.
func accumulatePairs(keys []*PublicKey, messages [][]byte, signatures []Signature) blst.Pairing {
	pairing := blst.PairingCtx(true, signatureDomain)
	for index, key := range keys {
		point := signatures[index].decompress()
		if key == nil || point == nil {
			return nil
		}
		status := blst.PairingMulNAggregatePkInG2(pairing, &key.point, false, point, true,
			drawCoefficient(), coefficientBits, messages[index])
		if status != blstSuccess {
			return nil
		}
	}
	blst.PairingCommit(pairing)
	return pairing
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
