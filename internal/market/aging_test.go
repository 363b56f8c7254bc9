package market_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
)

func TestAgedGenesisHasRequestedEntriesAndScatteredOwners(t *testing.T) {
	const accountCount = 1000
	_, err := market.PlanAging(accountCount, 2002)
	require.ErrorContains(t, err, "entries=2002, expected 2003")
	for _, entryCount := range []int{2003, 5000, 850_000} {
		genesis := market.MakeGenesis(make([]contract.Account, accountCount), true)
		genesis.Aging, err = market.PlanAging(accountCount, uint64(entryCount))
		require.NoError(t, err)
		trie, err := state.BuildTrie(genesis.EmitSections)
		require.NoError(t, err)
		if root, err := state.ComputeRoot(genesis.EmitSections); err != nil || root != trie.Root() || trie.Len() != entryCount {
			t.Fatalf("Len=%d, root=%s and error=%v, expected %d and %s", trie.Len(), root, err, entryCount, trie.Root())
		}
		owners := map[uint64]bool{}
		for index := range genesis.Aging.ItemCount {
			drop, serial, owner := genesis.Aging.GetItem(index)
			if item, err := market.DecodeItem(trie.Get(market.MakeItemKey(drop, serial)).Value); err != nil || item.Owner != owner {
				t.Fatalf("item %d has Owner=%d and error=%v, expected %d", index, item.Owner, err, owner)
			}
			owners[owner] = true
		}
		if len(owners) != min(accountCount, int(genesis.Aging.ItemCount)) {
			t.Errorf("entryCount=%d: %d accounts own an old item, expected all", entryCount, len(owners))
		}
	}
}
