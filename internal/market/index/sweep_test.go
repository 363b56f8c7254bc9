package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

func listRowKeys(batch storage.Batch) (keys [][]byte) {
	for _, operation := range batch.Operations {
		keys = append(keys, operation.Key)
	}
	return keys
}

func TestUnwrittenItemGetsOnlyTheRowsOfItsFinalListing(t *testing.T) {
	makeEvent := func(account uint64, kind market.OperationKind, price uint64) market.Event {
		return market.Event{Account: account, Operation: market.Operation{Kind: kind, Drop: 7, Serial: 3, Price: price}}
	}
	listing, failed := makeEvent(1, market.ListItem, 9), makeEvent(1, market.ListItem, 2)
	failed.Outcome.Reason = market.CodeUnderMinRoyalty
	finalRows := [][]byte{storage.MakeKey(listingTable, 7, 9, 3), makeOrderRow(1, market.OrderListing, 7, 3)}
	for name, test := range map[string]struct {
		events   []market.Event
		expected [][]byte
	}{
		"repriced":             {[]market.Event{makeEvent(1, market.ListItem, 2), listing, failed}, finalRows},
		"repriced in steps":    {[]market.Event{{Steps: []market.Event{makeEvent(1, market.ListItem, 2), listing}}}, finalRows},
		"canceled":             {[]market.Event{listing, makeEvent(1, market.CancelListing, 0)}, nil},
		"void auction settled": {[]market.Event{listing, makeEvent(2, market.SettleAuction, 0)}, finalRows},
		"sold and bought back": {
			[]market.Event{makeEvent(2, market.BuyItem, 0), makeEvent(2, market.ListItem, 4), makeEvent(1, market.BuyItem, 0), listing}, finalRows,
		},
	} {
		var rows storage.Batch
		addRenewedListings(&rows, test.events, nil)
		require.Equal(t, test.expected, listRowKeys(rows), name)
	}
}

// sealedLedger has trie as its sealed state.
type sealedLedger struct {
	testLedger
	trie *state.Trie
}

func (l *sealedLedger) ReadSealed(_ []state.Key, read func(*state.Trie, *protocol.Seal)) error {
	read(l.trie, &protocol.Seal{Header: protocol.ResultHeader{TimeMs: 1}})
	return nil
}

func TestSweepDeletesTheRowsThatAnOpenOrderDoesNotHave(t *testing.T) {
	ledger := &sealedLedger{trie: state.NewTrie()}
	ledger.trie.Update([]state.Entry{
		{Key: market.MakeItemKey(7, 3), Leaf: state.Leaf{Value: market.Item{Owner: 1, Listed: true, Price: 9}.Encode()}},
		{Key: market.MakeOfferKey(2, 5), Leaf: state.Leaf{Value: wire.Encode(&market.Offer{Buyer: 2, Drop: 7, Price: 9, End: 2})}},
	})
	for _, rows := range [][2][]byte{
		{storage.MakeKey(listingTable, 7, 9, 3), storage.MakeKey(listingTable, 7, 8, 3)},
		{makeOrderRow(1, market.OrderListing, 7, 3), makeOrderRow(2, market.OrderListing, 7, 3)},
		{storage.MakeKey(dropOfferTable, 7, ^uint64(9), 2, 5), storage.MakeKey(dropOfferTable, 7, ^uint64(8), 2, 5)},
		{storage.MakeKey(itemOfferTable, 7, anySerial, ^uint64(9), 2, 5), storage.MakeKey(itemOfferTable, 7, 3, ^uint64(9), 2, 5)},
	} {
		deletions, err := (&Index{ledger: ledger}).deleteEndedRows(rows[:])
		require.NoError(t, err)
		require.Equal(t, rows[1:], listRowKeys(deletions))
	}
}
