package genesisfile_test

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

func TestSourceListsKeyHoldersByTheRulesOfTheGenesis(t *testing.T) {
	key, path := eddsa.PublicKey{7}, filepath.Join(t.TempDir(), genesisfile.AccountsName)
	require.NoError(t, genesisfile.WriteAccounts(path, []contract.Account{{}, {PublicKey: key}}))
	for rules, expected := range map[protocol.RulesVersion][]byte{protocol.Rules4: nil, protocol.Rules5: contract.EncodeListElement(1, 0, 1)} {
		genesis := &protocol.Genesis{AccountCount: 2, Parameters: protocol.Parameters{RulesVersion: rules}}
		trie, err := state.BuildTrie(genesisfile.MakeSource(path, genesis))
		require.NoError(t, err)
		require.Equal(t, expected, trie.Get(market.MakeKeyHolderKey(protocol.MakeAccountKey(key), 0)).Value)
	}
}
