package backoffice

import (
	"bytes"
	"context"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// change is the new leaf of a key.
type change struct {
	state.Leaf
	// orders has the orders of an item before or after any of the combined writes.
	orders orderSet
	// isNew is set if no table can have a row for the key yet.
	isNew bool
	// hasNoStoredOrder is set for an item that can have no row in the tables records and stored_listings yet.
	hasNoStoredOrder bool
}

// changeSet holds the net change of each key that a table needs.
type changeSet map[state.Key]change

// orderSet holds kinds of orders. An item with any belongs in the table records.
type orderSet uint8

const (
	listingOrder orderSet = 1 << iota
	auctionOrder
)

// findOrders returns the orders of the item with value.
func findOrders(value []byte) (orders orderSet) {
	if !market.HasItem(value) {
		return 0
	}
	item, _ := market.DecodeItem(value) // addItem reports an invalid record.
	if item.Listed {
		orders |= listingOrder
	}
	if item.Lock == market.LockAuction {
		orders |= auctionOrder
	}
	return orders
}

// setLeaf records that leaf replaces oldValue. isStored says that the tables have exactly oldValue, unless c has key already.
func (c changeSet) setLeaf(key state.Key, oldValue []byte, leaf state.Leaf, isStored bool) {
	kind, _, _ := market.ClassifyKey(key)
	if kind == market.RecordOther {
		return
	}
	changed, hasEarlier := c[key]
	if changed.Leaf = leaf; kind == market.RecordItem {
		changed.orders |= findOrders(oldValue) | findOrders(leaf.Value)
	}
	if !hasEarlier && isStored {
		changed.isNew, changed.hasNoStoredOrder = len(oldValue) == 0, kind == market.RecordItem && findOrders(oldValue) == 0
	}
	c[key] = changed
}

// addBlock adds the writes of block to the keys that the snapshot of start has loaded. The tables may already have those
// up to start.ReadyHeight.
func (c changeSet) addBlock(block *protocol.SealedBlock, start *progress) {
	height := block.Block.Header.Height
	for _, effects := range block.Effects {
		for index := range effects.Writes {
			if write := &effects.Writes[index]; start.SnapshotKey == nil || bytes.Compare(write.Key[:], start.SnapshotKey) < 0 {
				c.setLeaf(write.Key, write.Old.Value, state.Leaf{Value: write.Value, Height: height}, height > start.ReadyHeight)
			}
		}
	}
}

// addReversal makes c restore the state before its first block. block is the next one.
func (c changeSet) addReversal(block *protocol.SealedBlock) {
	for _, effects := range block.Effects {
		for index := range effects.Writes {
			write := &effects.Writes[index]
			leaf := write.Old
			if earlier, found := c[write.Key]; found {
				leaf = earlier.Leaf
			}
			c.setLeaf(write.Key, write.Value, leaf, false)
		}
	}
}

// recordReader reads the table records as it will be after changes.
type recordReader struct {
	connection *session
	changes    changeSet
	// stored holds the loaded rows, and nil for a key that is absent or in missingKeys.
	stored      map[state.Key][]byte
	missingKeys [][]byte
}

func newRecordReader(connection *session, changes changeSet) *recordReader {
	return &recordReader{connection: connection, changes: changes, stored: map[state.Key][]byte{}}
}

func (r *recordReader) getValue(key state.Key) []byte {
	if changed, isChanged := r.changes[key]; isChanged {
		return changed.Value
	}
	value, isKnown := r.stored[key]
	if !isKnown {
		r.stored[key], r.missingKeys = nil, append(r.missingKeys, slices.Clone(key[:]))
	}
	return value
}

// evaluate repeats compute until all of its calls of getValue have found loaded keys, and returns the last result.
func (r *recordReader) evaluate(ctx context.Context, compute func() error) error {
	for {
		if err := compute(); len(r.missingKeys) == 0 {
			return err
		}
		if _, err := r.loadRecords(ctx, "key = ANY ($1)", r.missingKeys); err != nil {
			return err
		}
		r.missingKeys = nil
	}
}

// loadRecords returns the keys of the rows that satisfy condition.
func (r *recordReader) loadRecords(ctx context.Context, condition string, arguments ...any) (keys []state.Key, _ error) {
	var key, value []byte
	result := r.connection.Query(ctx, "SELECT key, value FROM records WHERE "+condition, arguments...)
	_, err := pgx.ForEachRow(result, []any{&key, &value}, func() error {
		if len(key) != state.KeySize {
			return newPermanentError("the table records has the key %x, expected %d bytes", key, state.KeySize)
		}
		keys, r.stored[state.Key(key)] = append(keys, state.Key(key)), slices.Clone(value)
		return nil
	})
	return keys, err
}

// addRecord adds the change of the table records for key, which has kind and id.
func addRecord(output *rows, key state.Key, kind market.RecordKind, id uint64, value []byte) {
	output.addBytes(key[:])
	switch {
	case len(value) == 0 || kind == market.RecordItem && findOrders(value) == 0:
		recordsTable.addDeletion(output)
	case kind == market.RecordItem || kind == market.RecordOffer || kind == market.RecordAuction:
		// An order begins with its maker's account, as package market requires for its grants.
		output.addBytes(value).addIntegers(contract.GetCounter(value)).endRow()
	default:
		output.addBytes(value).addOptionalInteger(id, kind == market.RecordGrants).endRow()
	}
}
