//go:build !fakecrypto

package bls

import (
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/crypto/bls/pairing"
	"github.com/remint/remint/internal/parallel"
)

// useLanes selects package pairing, which takes a quarter of the time of blst.
var useLanes = pairing.IsSupported

// Tests replace these, to plant a false rejection and to notice one.
var confirmInLanes, confirmByLibrary = pairing.IsProductOne, isLibraryProductOne

// pair holds the arguments of a pairing, which are in G1 and G2. Only g1 may be infinity.
type pair struct {
	g1 *blst.P1Affine
	g2 *blst.P2Affine
}

// isProductOne calls listPairs for each part, on several cores. It reports whether no list is nil, and the product of all pairings is 1.
// Package pairing only confirms, and blst decides each failure, because a false rejection would ban an honest voter or change a result.
func isProductOne(partCount int, listPairs func(partIndex int) []pair) bool {
	return useLanes && checkParts(partCount, listPairs, runLoopInLanes, confirmInLanes) ||
		checkParts(partCount, listPairs, runLibraryLoop, confirmByLibrary)
}

func checkParts[T any](partCount int, listPairs func(int) []pair, runMillerLoop func([]pair) *T, isOne func([]*T) bool) bool {
	values := make([]*T, partCount)
	parallel.ForEach(partCount, func(index int) {
		if pairs := listPairs(index); pairs != nil {
			// A pairing with infinity is 1.
			values[index] = runMillerLoop(slices.DeleteFunc(pairs, func(p pair) bool { return *p.g1 == blst.P1Affine{} }))
		}
	})
	return !slices.Contains(values, nil) && isOne(values)
}

func runLoopInLanes(pairs []pair) *pairing.MillerValue {
	encoded := make([]pairing.Pair, len(pairs))
	for index, p := range pairs {
		encoded[index] = pairing.Pair{G1: p.g1.Serialize(), G2: p.g2.Serialize()}
	}
	return pairing.RunMillerLoop(encoded)
}

// runLibraryLoop starts no goroutine, unlike blst.Fp12MillerLoopN.
func runLibraryLoop(pairs []pair) *blst.Fp12 {
	if len(pairs) == 0 {
		return new(blst.Fp12One())
	}
	context := blst.PairingCtx(true, nil)
	for _, p := range pairs {
		blst.PairingRawAggregate(context, p.g2, p.g1)
	}
	return blst.PairingAsFp12(context)
}

func isLibraryProductOne(values []*blst.Fp12) bool {
	product, one := *values[0], blst.Fp12One()
	for _, value := range values[1:] {
		product.MulAssign(value)
	}
	product.FinalExp()
	return product.Equals(&one)
}
