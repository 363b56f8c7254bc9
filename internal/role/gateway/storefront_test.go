package gateway_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

// runMarket seals a drop in which account 2 buys 5 items and lists 4, and account 3 buys 2 of those.
// It returns the transactions in the order of their steps.
func (n *network) runMarket(g *testGateway) (transactions []protocol.RawTransaction) {
	type action struct {
		account   uint64
		operation market.Operation
	}
	for _, step := range [][]action{
		{{1, client.CreateDrop(7, client.DropTerms{Supply: 5, Price: 10})}},
		slices.Repeat([]action{{2, client.BuyDrop(7, 10)}}, 5),
		{{2, client.ListItem(7, 0, 30)}, {2, client.ListItem(7, 1, 20)}, {2, client.ListItem(7, 2, 25)}, {4, client.BuyDrop(7, 10)}},
		// Item 3 is listed and sold in one chunk, and item 0 is repriced.
		{{2, client.ListItem(7, 3, 40)}, {3, client.BuyItem(7, 3, 99)}, {3, client.BuyItem(7, 2, 99)}, {2, client.ListItem(7, 0, 15)}},
		{{2, client.TransferItem(0, 2, 3)}},
	} {
		start := len(transactions)
		for _, a := range step {
			transactions = append(transactions, n.signTransaction(a.account, uint64(len(transactions)), a.operation))
		}
		n.submitAndWait(g, transactions[start:]...)
	}
	return transactions
}

// openClient returns a client of urls that ignores the age of the simulator's clock.
func (n *network) openClient(urls ...string) *client.Client {
	genesis, err := json.Marshal(&n.committee.Genesis)
	require.NoError(n, err)
	ledger, err := client.New(genesis, client.Config{Gateways: urls, PreferredCount: 1, MaxStaleness: math.MaxInt64})
	require.NoError(n, err)
	n.Cleanup(ledger.Close)
	return ledger
}

// collectPages returns all rows of a list, two at a time.
func collectPages[T any](t *testing.T, ctx context.Context, list func(context.Context, uint64, client.PageRequest) (client.Page[T], error), id uint64) (rows []T) {
	t.Helper()
	for request := (client.PageRequest{Limit: 2}); ; {
		page, err := list(ctx, id, request)
		require.NoError(t, err)
		if rows, request.Cursor = append(rows, page.Rows...), page.NextCursor; page.NextCursor == "" {
			return rows
		}
	}
}

func collectEvents(t *testing.T, ctx context.Context, ledger *client.Client, cursor string, filter client.EventFilter, count int) (events []client.Event) {
	t.Helper()
	errComplete := errors.New("complete")
	err := ledger.StreamEvents(ctx, cursor, filter, func(event client.Event) error {
		if events = append(events, event); len(events) == count {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) {
		t.Fatalf("%d events after cursor %q, expected %d; error: %v", len(events), cursor, count, err)
	}
	return events
}

func requireItems(t *testing.T, rows []client.ItemRow, expected ...string) {
	t.Helper()
	var actual []string
	for _, row := range rows {
		actual = append(actual, fmt.Sprintf("%d/%d", row.Drop, row.Serial))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("items %v, expected %v", actual, expected)
	}
}

func TestListsFollowTheMarket(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	transactions := n.runMarket(g)
	// The restart discards the unstored segment and repeats the changes to the listings.
	g.node.Restart()
	n.waitUntil("the gateway is ready", g.IsReady)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	requireItems(t, collectPages(t, ctx, ledger.ListItems, 2), "7/0", "7/1", "7/4")
	requireItems(t, collectPages(t, ctx, ledger.ListItems, 3), "0/2", "0/3", "7/2", "7/3")
	requireItems(t, collectPages(t, ctx, ledger.ListItems, 9), "0/9")
	requireItems(t, collectPages(t, ctx, ledger.ListItems, math.MaxUint64))
	requireItems(t, collectPages(t, ctx, ledger.ListListings, 7), "7/0", "7/1")
	requireItems(t, collectPages(t, ctx, ledger.ListListings, math.MaxUint64))
	if drops, err := ledger.ListDrops(ctx, client.PageRequest{}); err != nil || !slices.Equal(drops.Rows, []uint64{0, 7}) {
		t.Errorf("drops %v, expected 0 and 7; error: %v", drops.Rows, err)
	}

	history := collectPages(t, ctx, ledger.ListTransactions, 2)
	var sales []client.Sale
	for _, event := range history {
		if event.Operation.Kind == market.BuyItem {
			sales = append(sales, *event.Sale)
		}
	}
	makeSale := func(price uint64) client.Sale {
		return client.Sale{Sale: market.Sale{Buyer: 3, Seller: 2, Price: price, Creator: 1}, IsProven: true}
	}
	if expected := []client.Sale{makeSale(25), makeSale(40)}; len(history) != len(transactions)-2 || !slices.Equal(sales, expected) {
		t.Errorf("%d transactions with sales %v, expected %d with %v", len(history), sales, len(transactions)-2, expected)
	}
	if event, err := ledger.GetTransaction(ctx, transactions[9].ComputeID()); err != nil || event.Account != 4 || event.Receipt.Code != "sold_out" {
		t.Errorf("event %+v, expected the failed purchase of account 4; error: %v", event, err)
	}
	if _, err := ledger.GetTransaction(ctx, client.Hash{1}); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("error %v for an unknown ID, expected ErrNotFound", err)
	}
}

func TestEventsResumeFromEveryCursor(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	transactions := n.runMarket(g)
	// These span several chunks and responses.
	var transfers []protocol.RawTransaction
	for nonce := range uint64(700) {
		transfers = append(transfers, n.signTransfer(10+nonce%50, nonce, 1))
	}
	n.submitAndWait(g, transfers...)
	last := n.signTransfer(5, 0, 1)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	eventCount := len(transactions) + len(transfers)
	all := collectEvents(t, ctx, ledger, "0", client.EventFilter{}, eventCount)
	for index := 0; index < eventCount-1; index += 1 + index/20*20 {
		if next := collectEvents(t, ctx, ledger, all[index].Cursor, client.EventFilter{}, 1)[0]; next.Cursor != all[index+1].Cursor {
			t.Errorf("event %s follows cursor %s, expected %s", next.Cursor, all[index].Cursor, all[index+1].Cursor)
		}
	}
	if event := collectEvents(t, ctx, ledger, "0", client.EventFilter{Drop: new(uint64(0))}, 1)[0]; event.Operation.Kind != market.TransferItem {
		t.Errorf("the first event of drop 0 is %s, expected transfer_item", event.Operation.Kind)
	}

	transaction, err := ledger.ParseTransaction(last)
	require.NoError(t, err)
	ledger.SubmitAsync(ctx, transaction, 1, func(*client.Receipt, error) {})
	if live := collectEvents(t, ctx, ledger, all[eventCount-1].Cursor, client.EventFilter{}, 1)[0]; live.Transaction.ID() != transaction.ID() {
		t.Errorf("the next event is %s, expected the new transaction %s", live.Transaction.ID(), transaction.ID())
	}
}

func TestExplorerDescribesAHeight(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	height := n.submitAndWait(g, n.signTransfer(1, 0, 1), []byte{1})[0].Height
	ctx, server := n.startServer(g)
	api := remintv1connect.NewExplorerServiceClient(server.Client(), server.URL)

	block, err := api.GetHeight(ctx, connect.NewRequest(&remintv1.GetHeightRequest{Height: height}))
	if require.NoError(t, err); len(block.Msg.Chunks) != 1 || len(block.Msg.Chunks[0].Approvers) == 0 || len(block.Msg.Executors) < 2 {
		t.Errorf("height %v, expected one approved chunk", block.Msg)
	}
	chunk, err := api.ListChunkEvents(ctx, connect.NewRequest(&remintv1.ListChunkEventsRequest{Height: height}))
	if require.NoError(t, err); len(chunk.Msg.Events) != 1 || chunk.Msg.Events[0].Operation.GetAmount() != 1 || chunk.Msg.Events[0].Operation.Drop != nil {
		t.Errorf("events %v, expected one transfer", chunk.Msg.Events)
	}
	heights, err := api.ListHeights(ctx, connect.NewRequest(&remintv1.ListHeightsRequest{Page: &remintv1.Page{Cursor: fmt.Sprint(height)}}))
	if require.NoError(t, err); uint64(len(heights.Msg.Heights)) != height || heights.Msg.Heights[0].TransactionCount != 1 || heights.Msg.NextCursor != "" {
		t.Errorf("heights %v, expected %d to 1", heights.Msg, height)
	}
	pipeline, err := api.GetPipeline(ctx, connect.NewRequest(&remintv1.GetPipelineRequest{}))
	if require.NoError(t, err); pipeline.Msg.SealedTransactions != 1 || len(pipeline.Msg.Refusals) != 1 || pipeline.Msg.Refusals[0].Code != "malformed" {
		t.Errorf("pipeline %v, expected one sealed and one malformed transaction", pipeline.Msg)
	}
	genesis, err := api.GetGenesis(ctx, connect.NewRequest(&remintv1.GetGenesisRequest{}))
	require.NoError(t, err)
	if committee, err := protocol.ParseGenesis([]byte(genesis.Msg.Genesis)); err != nil || committee.GenesisHash != n.committee.GenesisHash {
		t.Errorf("the genesis file differs; error: %v", err)
	}

	storefront := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	listItems := func(page *remintv1.Page) error {
		return getError(storefront.ListItems(ctx, connect.NewRequest(&remintv1.ListItemsRequest{Page: page})))
	}
	for _, test := range []struct {
		name     string
		err      error
		expected connect.Code
	}{
		{"large limit", listItems(&remintv1.Page{Limit: 257}), connect.CodeInvalidArgument},
		{"cursor of another method", listItems(&remintv1.Page{Cursor: "1.2.3"}), connect.CodeInvalidArgument},
		{"large request", listItems(&remintv1.Page{Cursor: string(make([]byte, 5000))}), connect.CodeResourceExhausted},
		{"invalid event cursor", getError(collectStream(storefront.StreamEvents(ctx, connect.NewRequest(&remintv1.StreamEventsRequest{Cursor: "1.5000.0"})))), connect.CodeInvalidArgument},
		{"unsealed height", getError(api.GetHeight(ctx, connect.NewRequest(&remintv1.GetHeightRequest{Height: math.MaxUint64}))), connect.CodeOutOfRange},
		{"unknown chunk", getError(api.ListChunkEvents(ctx, connect.NewRequest(&remintv1.ListChunkEventsRequest{Height: height, ChunkIndex: 1}))), connect.CodeNotFound},
	} {
		if connect.CodeOf(test.err) != test.expected {
			t.Errorf("%s: error %v, expected code %s", test.name, test.err, test.expected)
		}
	}
}
