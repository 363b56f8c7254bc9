//go:build !fakecrypto

package bls

import (
	"testing"

	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"

	"github.com/remint/remint/internal/crypto/bls/pairing"
)

func TestPairingWithInfinityIsOne(t *testing.T) {
	neutral, other := pair{new(blst.P1Affine), negatedGenerator}, pair{blst.P1Generator().ToAffine(), negatedGenerator}
	require.True(t, isProductOne(2, func(int) []pair { return []pair{neutral} }))
	require.False(t, isProductOne(2, func(int) []pair { return []pair{neutral, other} }))
}

func TestLibraryOverrulesAFalseRejection(t *testing.T) {
	if !useLanes {
		t.Skip("the CPU does not support package pairing")
	}
	defer func() { confirmInLanes = pairing.IsProductOne }()
	confirmInLanes = func([]*pairing.MillerValue) bool { return false }
	t.Run("Verify", TestVerify)
	t.Run("VerifyMany", TestVerifyMany)
}

// The other tests use package pairing if the CPU supports it.
func TestLibraryPairings(t *testing.T) {
	defer func(previous bool) { useLanes = previous }(useLanes)
	useLanes = false
	t.Run("Verify", TestVerify)
	t.Run("VerifyMany", TestVerifyMany)
	t.Run("Infinity", TestPairingWithInfinityIsOne)
}
