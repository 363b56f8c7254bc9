package index

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/storage"
)

// Listing is the offer of an item of a known drop.
type Listing struct{ Price, Serial uint64 }

// Lists answers the queries of a storefront from the heights up to Height. The ordered tables may
// already include later ones. It is safe for concurrent use.
type Lists struct {
	Height  uint64
	store   storage.Store
	segment *segment
}

// OpenLists returns the lists at the indexed height, which may be below the sealed one.
func (x *Index) OpenLists() Lists {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return Lists{Height: x.indexedHeight, store: x.store, segment: x.segment}
}

// CompareItems orders items by drop and serial.
func CompareItems(a, b events.ItemID) int {
	return cmp.Or(cmp.Compare(a.Drop, b.Drop), cmp.Compare(a.Serial, b.Serial))
}

// ListAcquiredItems returns, in order, the first limit items from first on that account acquired
// after genesis. The caller checks in the state which of them it still owns.
func (l Lists) ListAcquiredItems(account uint64, first events.ItemID, limit int) ([]events.ItemID, error) {
	var items []events.ItemID
	var cutoff *events.ItemID
	truncateItems := func() {
		slices.SortFunc(items, CompareItems)
		if items = slices.Compact(items); len(items) > limit {
			items, cutoff = items[:limit], new(items[limit])
		}
	}
	err := l.segment.scanPostings(l.store, postingQuery{table: itemPostings, key: makeAccountKey(account)}, func(value []byte) bool {
		item := events.ItemID{Drop: binary.BigEndian.Uint64(value), Serial: binary.BigEndian.Uint64(value[8:])}
		if CompareItems(item, first) >= 0 && (cutoff == nil || CompareItems(item, *cutoff) < 0) {
			if items = append(items, item); len(items) > 2*limit {
				truncateItems()
			}
		}
		return true
	})
	truncateItems()
	return items, err
}

// ListHistory returns, newest first, at most limit locations up to newest that may involve account.
// The caller checks each with Event.MatchesFilter.
func (l Lists) ListHistory(account uint64, newest events.Location, limit int) (locations []events.Location, err error) {
	query := postingQuery{table: historyPostings, key: makeAccountKey(account), isNewestFirst: true}
	err = l.segment.scanPostings(l.store, query, func(value []byte) bool {
		if location := decodeLocation(value); location.Height <= l.Height && !newest.IsBefore(location) {
			locations = append(locations, location)
		}
		return len(locations) < limit
	})
	return locations, err
}

// ListListings returns the first limit listings of drop from first on, by price and serial.
func (l Lists) ListListings(drop uint64, first Listing, limit int) (listings []Listing, err error) {
	const maxNumber = ^uint64(0)
	start, end := storage.MakeKey(listingTable, drop, first.Price, first.Serial), append(storage.MakeKey(listingTable, drop, maxNumber, maxNumber), 0)
	err = l.store.Scan(start, end, func(key, _ []byte) bool {
		listings = append(listings, Listing{binary.BigEndian.Uint64(key[9:]), binary.BigEndian.Uint64(key[17:])})
		return len(listings) < limit
	})
	return listings, err
}

// ListDrops returns the first limit drops from first on that were created after genesis.
func (l Lists) ListDrops(first uint64, limit int) ([]uint64, error) {
	return listNumbers(l.store.Scan, storage.MakeKey(dropTable, first), []byte{dropTable + 1}, limit)
}

// ListDecisionHeights returns, newest first, at most limit heights up to newest that have decisions.
func (l Lists) ListDecisionHeights(newest uint64, limit int) ([]uint64, error) {
	return listNumbers(l.store.ScanReverse, []byte{decisionTable}, storage.MakeKey(decisionTable, min(newest, l.Height)+1), limit)
}

func listNumbers(scan func(start, end []byte, visit func(key, value []byte) bool) error, start, end []byte, limit int) (numbers []uint64, err error) {
	err = scan(start, end, func(key, _ []byte) bool {
		numbers = append(numbers, binary.BigEndian.Uint64(key[1:]))
		return len(numbers) < limit
	})
	return numbers, err
}
