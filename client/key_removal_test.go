package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

func TestLaterSignerDoesNotSignItsRemovalBeforeRules5(t *testing.T) {
	makeKey := func(seed byte) AccountKey { return MakeAccountKey(eddsa.NewPrivateKey([32]byte{seed}).Public()) }
	signRemoval := func(rules RulesVersion, removed AccountKey) error {
		atomic := &protocol.Atomic{
			Parties: []protocol.Party{{Signatures: []protocol.KeySignature{{Key: makeKey(1)}, {Key: makeKey(2)}}}},
			Steps:   []protocol.Step{{Payload: Operation{Kind: market.RemoveKey, Key: removed}.Encode()}},
		}
		return (&Draft{protocol.Transaction{Atomic: atomic}, rules}).Sign()
	}
	require.ErrorContains(t, signRemoval(protocol.Rules4, makeKey(2)), "would sign its own removal")
	require.NoError(t, signRemoval(protocol.Rules4, makeKey(3)))
	require.NoError(t, signRemoval(protocol.Rules5, makeKey(2)))
}
