package index

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// A listing or an offer ends without a write, so its rows stay. A reader that has passed many of those requests a sweep, which
// deletes them. A sweep is part of a flush and reads a state at or above the indexed height, so any write that opens an
// order again is indexed after it.

const (
	// sweepRows is the number of rows of one step. A sweep ends once none of them has ended.
	sweepRows = 1024
	// maxFlushSteps bounds the delay of the next height.
	maxFlushSteps = 16
	// minRangeRows is the least number of rows of a range deletion, which makes the store write its memory table.
	minRangeRows = 256
	// maxSweeps bounds the lists that wait for a sweep.
	maxSweeps = 64
)

// sweep covers the rows with prefix, from start on. It closes done at its end.
type sweep struct {
	prefix, start []byte
	done          chan struct{}
}

// SweepListings requests a sweep of the listings of drop from first on.
func (l Lists) SweepListings(drop uint64, first Listing) {
	l.index.requestSweep(listingTable, []uint64{drop}, first.Price, first.Serial)
}

// WaitForListings returns once no sweep of the listings of drop is pending, or ctx ends.
func (x *Index) WaitForListings(ctx context.Context, drop uint64) {
	x.mutex.Lock()
	done := x.findDone(storage.MakeKey(listingTable, drop))
	x.mutex.Unlock()
	if done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}

// findDone returns that of the pending sweep with prefix, or nil. It requires mutex.
func (x *Index) findDone(prefix []byte) chan struct{} {
	if index := slices.IndexFunc(x.sweeps, func(s sweep) bool { return slices.Equal(s.prefix, prefix) }); index >= 0 {
		return x.sweeps[index].done
	}
	return nil
}

// SweepOffers requests a sweep of the rows of ListOffers from first on.
func (l Lists) SweepOffers(drop uint64, serial *uint64, first OrderPosition) {
	if serial == nil {
		l.index.requestSweep(dropOfferTable, []uint64{drop}, first[:]...)
		return
	}
	l.index.requestSweep(itemOfferTable, []uint64{drop, anySerial}, first[:]...)
	l.index.requestSweep(itemOfferTable, []uint64{drop, *serial}, first[:]...)
}

// SweepOrders requests a sweep of the listings among the orders of account, from first on.
func (l Lists) SweepOrders(account uint64, first OrderPosition) {
	if market.OrderKind(first[0]) != market.OrderListing {
		first = OrderPosition{}
	}
	l.index.requestSweep(orderTable, []uint64{account, uint64(market.OrderListing)}, first[1:]...)
}

// requestSweep is safe for concurrent use.
func (x *Index) requestSweep(table byte, prefix []uint64, first ...uint64) {
	next := sweep{storage.MakeKey(table, prefix...), storage.MakeKey(table, slices.Concat(prefix, first)...), make(chan struct{})}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.sweeps) < maxSweeps && x.findDone(next.prefix) == nil {
		x.sweeps = append(x.sweeps, next)
	}
}

// findSweep returns the sweep whose turn it is.
func (x *Index) findSweep() (_ sweep, found bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.sweeps) == 0 {
		return sweep{}, false
	}
	return x.sweeps[0], true
}

// continueSweeps runs up to maxFlushSteps steps, and reports whether more may be due. No height may be indexed meanwhile.
func (x *Index) continueSweeps() (hasSwept bool, err error) {
	for range maxFlushSteps {
		if hasSwept, err = x.runSweepStep(); !hasSwept || err != nil {
			break
		}
	}
	return hasSwept, err
}

// runSweepStep deletes the ended rows among the next ones of a sweep, and reports whether one was due.
func (x *Index) runSweepStep() (hasSwept bool, _ error) {
	current, found := x.findSweep()
	if !found {
		return false, nil
	}
	var rows [][]byte
	// No row has more than three numbers after its prefix.
	err := x.store.Scan(current.start, slices.Concat(current.prefix, slices.Repeat([]byte{0xff}, 3*8+1)), func(row, _ []byte) bool {
		rows = append(rows, slices.Clone(row))
		return len(rows) < sweepRows
	})
	if err != nil {
		return false, err
	}
	batch, err := x.deleteEndedRows(rows)
	if errors.Is(err, replica.ErrIncomplete) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	err = x.store.Apply(&batch)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sweeps = x.sweeps[1:]; len(rows) == sweepRows && len(batch.Operations) > 0 {
		x.sweeps = append(x.sweeps, sweep{current.prefix, rows[sweepRows-1], current.done})
	} else {
		close(current.done)
	}
	return true, err
}

// getRecordKey returns the key of the item or the offer of row.
func getRecordKey(row []byte) state.Key {
	count := len(row) / 8
	switch id, subID := getKeyNumber(row, count-2), getKeyNumber(row, count-1); row[0] {
	case listingTable:
		return market.MakeItemKey(getKeyNumber(row, 0), subID)
	case orderTable:
		return market.MakeItemKey(id, subID)
	default:
		return market.MakeOfferKey(id, subID)
	}
}

// deleteEndedRows returns the deletions of those of rows that belong to no open order of the sealed state.
func (x *Index) deleteEndedRows(rows [][]byte) (batch storage.Batch, err error) {
	keys := make([]state.Key, len(rows))
	for offset, row := range rows {
		keys[offset] = getRecordKey(row)
	}
	values, timeMs := map[state.Key][]byte{}, uint64(0)
	readValues := func(keys []state.Key) {
		err = cmp.Or(err, x.ledger.ReadSealed(keys, func(trie *state.Trie, seal *protocol.Seal) {
			for _, key := range keys {
				values[key] = slices.Clone(trie.Get(key).Value)
			}
			timeMs = cmp.Or(timeMs, seal.Header.TimeMs)
		}))
	}
	getValue := func(key state.Key) []byte {
		if _, isRead := values[key]; !isRead {
			readValues([]state.Key{key})
		}
		return values[key]
	}
	readValues(keys)
	first := 0
	for offset, key := range keys {
		if hasRow(key, values[key], rows[offset]) && isOpen(getValue, key, timeMs) {
			deleteConsecutiveRows(&batch, rows[first:offset])
			first = offset + 1
		}
	}
	deleteConsecutiveRows(&batch, rows[first:])
	return batch, err
}

// deleteConsecutiveRows deletes many rows as a range, because a scan passes the deletion of each single one until a compaction.
func deleteConsecutiveRows(batch *storage.Batch, rows [][]byte) {
	if len(rows) >= minRangeRows {
		batch.DeleteRange(rows[0], append(rows[len(rows)-1], 0))
		return
	}
	for _, row := range rows {
		batch.Delete(row)
	}
}

// hasRow reports whether row is among those of the state entry with key and value.
func hasRow(key state.Key, value, row []byte) bool {
	var rows storage.Batch
	addListChange(&rows, key, nil, value)
	return slices.ContainsFunc(rows.Operations, func(operation storage.Operation) bool { return slices.Equal(operation.Key, row) })
}

// isOpen reports whether the item with key is listed at timeMs, or the offer with key can be accepted. Only an absent record fails to decode.
func isOpen(get func(state.Key) []byte, key state.Key, timeMs uint64) bool {
	if _, _, isItem := market.ParseItemKey(key); isItem {
		item, err := market.ReadItemState(get, key, get(key))
		return err == nil && item.ApplyTime(timeMs).Listed
	}
	offer, err := market.ReadOffer(get, get(key))
	return err == nil && market.GetOrderStatus(offer.IsVoid, offer.End, timeMs) == market.OrderOpen
}

// addRenewedListings adds the rows of the listings that events leave in force, and whose items have none of writes. Such a listing can
// replace an equal one that had ended with its key. No sealed state has the chunk's other listings, so no write would delete their rows.
func addRenewedListings(rows *storage.Batch, events []market.Event, writes []protocol.Write) {
	listings := map[market.ItemID]*market.Event{}
	for index := range events {
		for event := range events[index].VisitOperations {
			switch o := &event.Operation; {
			case event.Outcome.Reason != protocol.CodeNone:
			case o.Kind == market.ListItem:
				listings[market.ItemID{Drop: o.Drop, Serial: o.Serial}] = event
			// Only a void auction can be settled while its item is listed, and that keeps the listing.
			case len(listings) > 0 && o.Kind != market.SettleAuction && market.GetDefinition(o.Kind).ItemEffect == market.ChangesItem:
				delete(listings, market.ItemID{Drop: o.Drop, Serial: o.Serial})
			}
		}
	}
	for item, event := range listings {
		if _, isWritten := protocol.SearchWrites(writes, market.MakeItemKey(item.Drop, item.Serial)); !isWritten {
			rows.Set(storage.MakeKey(listingTable, item.Drop, event.Operation.Price, item.Serial), nil)
			rows.Set(makeOrderRow(event.Account, market.OrderListing, item.Drop, item.Serial), nil)
		}
	}
}
