package storefront

import (
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
)

// agedLedger hides the old drops of an aged development genesis from the index. A real ledger indexes such
// items over years, while a new gateway would have to index them all before it is ready.
type agedLedger struct {
	index.Ledger
	aging market.Aging
}

func (l agedLedger) ListEntries(start state.Key, limit int) ([]state.Entry, error) {
	entries, err := l.Ledger.ListEntries(start, limit)
	old := l.aging.GetDropKeys()
	keptCount := slices.IndexFunc(entries, func(entry state.Entry) bool {
		return state.CompareKeys(old.Start, entry.Key) <= 0 && state.CompareKeys(entry.Key, old.End) < 0
	})
	if err != nil || keptCount < 0 {
		return entries, err
	}
	later, err := l.Ledger.ListEntries(old.End, limit-keptCount)
	return append(entries[:keptCount], later...), err
}
