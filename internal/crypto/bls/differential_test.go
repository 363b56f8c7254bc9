//go:build !fakecrypto

package bls

import (
	"math/big"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	blst "github.com/supranational/blst/bindings/go"
)

// forEachPairing runs test with the pairing of blst and, if the CPU supports it, with package pairing.
func forEachPairing(t *testing.T, test func(*testing.T)) {
	defer func(previous bool) { useLanes = previous }(useLanes)
	if useLanes {
		// blst would hide a false rejection, so it must not confirm anything here.
		confirmByLibrary = func(values []*blst.Fp12) bool {
			assert.False(t, isLibraryProductOne(values), "package pairing rejected a product of 1")
			return false
		}
		t.Run("lanes", test)
		confirmByLibrary = isLibraryProductOne
	}
	useLanes = false
	t.Run("library", test)
}

// listEdgeKeys returns the keys of the scalars 1, 2, -1, -2 and 2^64. Those of 1 and -1 repeat or negate the G2 point of the second pair.
func listEdgeKeys() (keys []*PrivateKey) {
	order, _ := new(big.Int).SetString("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001", 16)
	for _, scalar := range []*big.Int{big.NewInt(1), big.NewInt(2), big.NewInt(-1), big.NewInt(-2), new(big.Int).Lsh(big.NewInt(1), 64)} {
		keys = append(keys, newPrivateKeyFromScalar(reduceToScalar(scalar.Mod(scalar, order))))
	}
	return keys
}

func TestVerifyEqualsThatOfTheLibrary(t *testing.T) {
	forEachPairing(t, func(t *testing.T) {
		for _, private := range append(listEdgeKeys(), NewPrivateKey([32]byte{1})) {
			valid := private.Sign(testMessage)
			signatures := append(listInvalidSignatures(valid), valid, private.Sign(nil), private.ProvePossession(), Signature(blst.P1Generator().Compress()))
			for _, bit := range []int{0, 1, 2, 3, 383} { // The three flags, and the highest and lowest bits of x.
				changed := valid
				changed[bit/8] ^= 0x80 >> (bit % 8)
				signatures = append(signatures, changed)
			}
			for _, key := range []*PublicKey{private.Public(), {}, {point: *negatedGenerator}} {
				for _, signature := range signatures {
					point := signature.decompress()
					expected := point != nil && point.Verify(true, &key.point, true, testMessage, signatureDomain)
					require.Equal(t, expected, Verify(key, testMessage, signature), "key=%x signature=%s", key.Bytes(), signature)
				}
			}
			require.True(t, Verify(private.Public(), testMessage, valid))
		}
	})
}

// One part of 18 signatures exceeds the 8 pairs that blst buffers.
func TestVerifyManyRejectsAnErrorAtEachIndexAndErrorsThatCancel(t *testing.T) {
	const count = 18
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	random, edgeKeys := rand.New(rand.NewPCG(1, 2)), listEdgeKeys()
	var keys []*PublicKey
	var messages [][]byte
	var valid [count]Signature
	for index := range count {
		private, message := edgeKeys[random.IntN(len(edgeKeys))], []byte{byte(random.IntN(2))}
		keys, messages, valid[index] = append(keys, private.Public()), append(messages, message), private.Sign(message)
	}
	forEachPairing(t, func(t *testing.T) {
		for _, partCount := range []int{1, 4} {
			runtime.GOMAXPROCS(partCount)
			require.True(t, VerifyMany(keys, messages, valid[:]))
			for index := range count {
				changed, invalid, next := valid, listInvalidSignatures(valid[index]), (index+1)%count
				changed[index] = invalid[random.IntN(len(invalid))]
				require.False(t, VerifyMany(keys, messages, changed[:]), "partCount=%d index=%d", partCount, index)
				changed[index] = addPoint(valid[index], blst.P1Generator())
				changed[next] = addPoint(valid[next], new(blst.P1).Sub(blst.P1Generator()))
				require.False(t, VerifyMany(keys, messages, changed[:]), "partCount=%d index=%d", partCount, index)
			}
		}
	})
}
