package index

import (
	"cmp"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/runtime/storage"
)

// Listing is the offer of an item of a known drop.
type Listing struct{ Price, Serial uint64 }

// Lists answers the queries of a storefront from the heights up to Height. The ordered tables may
// already include later ones. It is safe for concurrent use.
type Lists struct {
	Height uint64
	// IsOverdue, if not nil, ends the search of a history at the first span for which it returns true.
	IsOverdue func() bool
	coverage
	build, keyBuild, repair listBuild
}

// OpenLists returns the lists at the indexed height, which may be below the sealed one.
func (x *Index) OpenLists() Lists {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return Lists{Height: x.indexedHeight, coverage: x.getCoverage(), build: x.build, keyBuild: x.keyBuild, repair: x.repair}
}

// listRows returns the results of convert for the first limit keys from start to below end. checkComplete must accept
// the lists both before and after the scan.
func listRows[T any](
	l Lists, checkComplete func(Lists) error, start, end []byte, limit int, convert func(key []byte) T,
) (rows []T, err error) {
	err = l.index.store.Scan(start, end, func(key, _ []byte) bool {
		rows = append(rows, convert(key))
		return len(rows) < limit
	})
	return rows, cmp.Or(err, checkComplete(l), checkComplete(l.index.OpenLists()))
}

// makeEndKey returns the key that follows all keys of table with three numbers, of which number is the first.
func makeEndKey(table byte, number uint64) []byte {
	return append(storage.MakeKey(table, number, math.MaxUint64, math.MaxUint64), 0)
}

// CompareItems orders items by drop and serial.
func CompareItems(a, b market.ItemID) int {
	return cmp.Or(cmp.Compare(a.Drop, b.Drop), cmp.Compare(a.Serial, b.Serial))
}

// ListItems returns, in order, the first limit items from first on that account owns, and the item that
// a development genesis gives it. The caller checks each in the state.
func (l Lists) ListItems(account uint64, first market.ItemID, limit int) ([]market.ItemID, error) {
	start := storage.MakeKey(ownerTable, account, first.Drop, first.Serial)
	items, err := listRows(l, Lists.checkItems, start, makeEndKey(ownerTable, account), limit, func(key []byte) market.ItemID {
		return market.ItemID{Drop: getKeyNumber(key, 1), Serial: getKeyNumber(key, 2)}
	})
	genesisItem := market.ItemID{Serial: account}
	if offset, _ := slices.BinarySearchFunc(items, genesisItem, CompareItems); offset < limit && CompareItems(genesisItem, first) >= 0 {
		items = slices.Insert(items, offset, genesisItem)
	}
	return items, err
}

// ListListings returns the first limit listings of drop from first on, by price and serial.
func (l Lists) ListListings(drop uint64, first Listing, limit int) ([]Listing, error) {
	start := storage.MakeKey(listingTable, drop, first.Price, first.Serial)
	return listRows(l, Lists.checkItems, start, makeEndKey(listingTable, drop), limit, func(key []byte) Listing {
		return Listing{getKeyNumber(key, 1), getKeyNumber(key, 2)}
	})
}

// ListDrops returns the first limit drops from first on.
func (l Lists) ListDrops(first uint64, limit int) ([]uint64, error) {
	return listRows(l, Lists.checkItems, storage.MakeKey(dropTable, first), []byte{dropTable + 1}, limit, func(key []byte) uint64 {
		return getKeyNumber(key, 0)
	})
}

// ListDecisionHeights returns, newest first, at most limit heights up to newest that have decisions. With an error,
// it returns those above the heights that it could not search.
func (l Lists) ListDecisionHeights(newest uint64, limit int) (found []uint64, err error) {
	searched := heights.Range{First: 1, Last: min(newest, l.Height)}
	err = l.index.store.ScanReverse([]byte{decisionTable}, storage.MakeKey(decisionTable, searched.Last+1), func(key, _ []byte) bool {
		if found = append(found, getKeyNumber(key, 0)); len(found) == limit {
			searched.First = found[limit-1]
		}
		return len(found) < limit
	})
	for _, part := range slices.Backward(l.splitHeights(transactionPostings, searched)) {
		if part.source == noSource {
			return slices.DeleteFunc(found, func(height uint64) bool { return height <= part.Last }), l.newGapError(part.Range)
		}
	}
	return found, err
}
