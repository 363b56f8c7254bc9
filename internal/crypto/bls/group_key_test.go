//go:build !fakecrypto

package bls

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVerifyThreshold(t *testing.T) {
	var keys []*PrivateKey
	for index := range 2*maxGroupKeys + 1 {
		keys = append(keys, NewPrivateKey([32]byte{byte(index)}))
	}
	for index, key := range append(keys, keys[0]) {
		group, signature := key.Public(), key.Sign(testMessage)
		require.True(t, VerifyThreshold(group, testMessage, signature))
		// Without this check, blst would hide a fault of the lines.
		isSupported := getGroupLines(&group.point) != nil
		require.Equal(t, isSupported, confirmPairings(&group.point, hashMessage(testMessage, signatureDomain), signature.decompress()))

		negated := signature
		negated[0] ^= signFlag
		for _, invalid := range append(listInvalidSignatures(signature), negated, key.Sign(nil), keys[(index+1)%len(keys)].Sign(testMessage)) {
			require.False(t, VerifyThreshold(group, testMessage, invalid), "signature=%s", invalid)
		}
		require.LessOrEqual(t, len(groupLines.getters), maxGroupKeys)
	}
	require.False(t, VerifyThreshold(nil, testMessage, keys[0].Sign(testMessage)))
	require.False(t, VerifyThreshold(&PublicKey{}, testMessage, Signature{0xc0}))
}
