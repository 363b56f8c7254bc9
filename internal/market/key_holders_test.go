package market_test

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	p "github.com/remint/remint/internal/protocol"
)

// The accounts with an even ID share one key, whose list spans several sections.
func TestGenesisListsTheHoldersOfItsKeysFromRules5(t *testing.T) {
	accounts, expected := make([]contract.Account, 3*state.SectionEntries+1), map[p.AccountKey][]uint64{}
	for id := range uint64(len(accounts)) {
		binary.BigEndian.PutUint64(accounts[id].PublicKey[:], id%2*id)
		key := p.MakeAccountKey(accounts[id].PublicKey)
		expected[key] = append(expected[key], id)
	}
	genesis := market.MakeGenesis(accounts, false)
	genesis.Rules = p.Rules5
	trie, err := state.BuildTrie(genesis.EmitSections)
	require.NoError(t, err)
	for key, holders := range expected {
		require.Equal(t, uint64(len(holders)), contract.GetCounter(trie.Get(market.MakeKeyHolderKey(key, 0)).Value))
		for index, expectedHolder := range holders {
			holder, _, err := contract.DecodeListElement(trie.Get(market.MakeKeyHolderKey(key, uint64(index))).Value, uint64(index))
			require.NoError(t, err)
			require.Equal(t, expectedHolder, holder)
		}
	}

	genesis.Rules = p.Rules4
	trie, err = state.BuildTrie(genesis.EmitSections)
	require.NoError(t, err)
	require.Empty(t, trie.Get(market.MakeKeyHolderKey(p.MakeAccountKey(accounts[0].PublicKey), 0)).Value)
}
