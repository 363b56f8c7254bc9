package passkey

import (
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheLowerSIsValid(t *testing.T) {
	authenticator, challenge := NewSoftwareAuthenticator([32]byte{}), [32]byte{1}
	assertion := authenticator.SignChallenge(challenge)
	require.True(t, Verify(authenticator.Public(), challenge, &assertion))
	s := assertion.Signature[scalarBytes:]
	new(big.Int).Sub(groupOrder, new(big.Int).SetBytes(s)).FillBytes(s)
	require.False(t, Verify(authenticator.Public(), challenge, &assertion))
}

func TestAuthenticatorMustVerifyItsUser(t *testing.T) {
	authenticator := NewSoftwareAuthenticator([32]byte{})
	for _, test := range []struct {
		flagsAndCounter []byte
		isValid         bool
	}{
		{[]byte{0x05, 0, 0, 0, 0}, true}, {[]byte{0x1d, 0, 0, 0, 7}, true},
		{[]byte{0x01, 0, 0, 0, 0}, false}, {[]byte{0x04, 0, 0, 0, 0}, false}, {[]byte{0x05}, false}, {nil, false},
	} {
		assertion := authenticator.signAuthenticatorData(append(make([]byte, flagsOffset), test.flagsAndCounter...), [32]byte{})
		require.Equal(t, test.isValid, Verify(authenticator.Public(), [32]byte{}, &assertion), "flagsAndCounter=%x", test.flagsAndCounter)
	}
}
