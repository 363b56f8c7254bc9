package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// buildPageEntries is the number of state entries that one flush adds to the lists.
const buildPageEntries = 4096

// listBuild is the progress of a scan of the state, which fills the lists while sealing continues. A page
// may be newer than the indexed height. That is harmless, because each later write replaces its old rows.
type listBuild struct {
	nextKey    state.Key
	isComplete bool
}

// Code implements wire.Coder.
func (b *listBuild) Code(c *wire.Codec) {
	b.nextKey.Code(c)
	c.Bool(&b.isComplete)
}

// checkItems returns an error while the tables of items, listings and drops are incomplete.
func (l Lists) checkItems() error {
	if l.build.isComplete {
		return nil
	}
	drop, serial, _ := market.ParseItemKey(l.build.nextKey)
	return fmt.Errorf("%w: it is building the lists from the state, and is at drop %d, serial %d",
		replica.ErrIndexLagging, drop, serial)
}

func clearLists(batch *storage.Batch) {
	for _, table := range []byte{ownerTable, listingTable, dropTable, dropOfferTable, itemOfferTable, orderTable, buildTable, keyBucketTable, keyBuildTable, repairTable} {
		batch.DeleteRange([]byte{table}, []byte{table + 1})
	}
}

// buildLists adds the next page of the state, if there is one, and records the progress in table. No height may be indexed meanwhile.
func (x *Index) buildLists(table byte, build listBuild) (listBuild, error) {
	next, entries, err := x.readStatePage(build, market.MakeDropKey(0))
	if err != nil || next == build {
		return build, err
	}
	return next, x.storeListRows(entries, table, next)
}

// readStatePage returns the next entries of build, which starts at firstKey, and the progress after them. That is
// build if it is complete, or if a snapshot makes the state unreadable.
func (x *Index) readStatePage(build listBuild, firstKey state.Key) (listBuild, []state.Entry, error) {
	if build.isComplete {
		return build, nil, nil
	}
	entries, err := x.ledger.ListEntries(cmp.Or(build.nextKey, firstKey), buildPageEntries+1)
	if errors.Is(err, replica.ErrIncomplete) {
		return build, nil, nil
	} else if err != nil {
		return build, nil, err
	}
	if build.isComplete = len(entries) <= buildPageEntries; !build.isComplete {
		entries, build.nextKey = entries[:buildPageEntries], entries[buildPageEntries].Key
	}
	return build, entries, nil
}

// skipGenesisItems starts a scan at height 0 after the items of drop 0, none of which has a row yet.
func (x *Index) skipGenesisItems() error {
	if x.sealedHeight > 0 || x.indexedHeight > 0 || x.build != (listBuild{}) {
		return nil
	}
	entries, err := x.ledger.ListEntries(market.MakeDropKey(0), 1)
	if errors.Is(err, replica.ErrIncomplete) {
		return nil
	} else if err != nil {
		return err
	}
	x.build = listBuild{nextKey: market.MakeDropKey(1)}
	return x.storeListRows(entries, buildTable, x.build)
}

// storeListRows stores the rows of entries together with build, the progress after them.
func (x *Index) storeListRows(entries []state.Entry, table byte, build listBuild) error {
	var rows storage.Batch
	for _, entry := range entries {
		addListChange(&rows, entry.Key, nil, entry.Leaf.Value)
	}
	return x.storeProgress(&rows, table, build)
}

// storeProgress applies rows together with build, as the record of table.
func (x *Index) storeProgress(rows *storage.Batch, table byte, build listBuild) error {
	rows.Set([]byte{table}, wire.Encode(&build))
	if err := x.store.Apply(rows); err != nil || !build.isComplete {
		return err
	}
	return x.store.Sync()
}

func addListChanges(rows *storage.Batch, writes []protocol.Write) {
	for offset := range writes {
		addListChange(rows, writes[offset].Key, writes[offset].Old.Value, writes[offset].Value)
	}
}

// addListChange replaces the rows of the state entry with key and oldValue by those of value.
func addListChange(rows *storage.Batch, key state.Key, oldValue, value []byte) {
	drop, serial, isItem := market.ParseItemKey(key)
	if len(oldValue) == 0 && key == market.MakeDropKey(drop) {
		rows.Set(storage.MakeKey(dropTable, drop), nil)
	}
	if !isItem {
		addOrderChange(rows, key, oldValue, value)
		return
	}
	// Sealed records are valid.
	var oldItem, newItem market.Item
	hadItem, hasItem := market.HasItem(oldValue), market.HasItem(value)
	if hadItem {
		oldItem, _ = market.DecodeItem(oldValue)
	}
	if hasItem {
		newItem, _ = market.DecodeItem(value)
	}
	keepsOwner := hadItem && hasItem && oldItem.Owner == newItem.Owner
	if hadItem && !keepsOwner {
		rows.Delete(storage.MakeKey(ownerTable, oldItem.Owner, drop, serial))
	}
	// The item that a development genesis gives each account has no row. Every query tries it.
	if hasItem && !keepsOwner && (drop != 0 || serial != newItem.Owner) {
		rows.Set(storage.MakeKey(ownerTable, newItem.Owner, drop, serial), nil)
	}
	if oldItem.Listed {
		rows.Delete(storage.MakeKey(listingTable, drop, oldItem.Price, serial))
	}
	if newItem.Listed {
		rows.Set(storage.MakeKey(listingTable, drop, newItem.Price, serial), nil)
	}
	if oldItem.Listed && (!keepsOwner || !newItem.Listed) {
		rows.Delete(makeOrderRow(oldItem.Owner, market.OrderListing, drop, serial))
	}
	// A sweep may have deleted the row of the old listing.
	if newItem.Listed {
		rows.Set(makeOrderRow(newItem.Owner, market.OrderListing, drop, serial), nil)
	}
}

// getKeyNumber returns the number at index of a key from storage.MakeKey.
func getKeyNumber(key []byte, index int) uint64 { return binary.BigEndian.Uint64(key[1+8*index:]) }
