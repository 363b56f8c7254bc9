package storefront

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
)

// dropLedger has one entry for each of its ascending drops, whose Height is the drop's ID.
type dropLedger struct {
	index.Ledger
	drops []uint64
}

func (l dropLedger) ListEntries(start state.Key, limit int) (entries []state.Entry, err error) {
	for _, drop := range l.drops {
		if key := market.MakeDropKey(drop); len(entries) < limit && state.CompareKeys(key, start) >= 0 {
			entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Height: drop}})
		}
	}
	return entries, nil
}

func TestOnlyAnAgedLedgerHidesOldDrops(t *testing.T) {
	for entryCount, expected := range map[uint64][]uint64{0: {1, 1 << 31, 1<<31 + 1}, 150_000: {1, 1<<31 + 2, 1 << 40}} {
		aging, err := market.PlanAging(10, entryCount)
		require.NoError(t, err)
		entries, err := agedLedger{dropLedger{drops: []uint64{1, 1 << 31, 1<<31 + 1, 1<<31 + 2, 1 << 40, 1 << 41}}, aging}.ListEntries(state.Key{}, 3)
		if err != nil || !slices.EqualFunc(entries, expected, func(entry state.Entry, drop uint64) bool { return entry.Leaf.Height == drop }) {
			t.Errorf("entryCount=%d: entries=%v and error=%v, expected the drops %v", entryCount, entries, err, expected)
		}
	}
}
