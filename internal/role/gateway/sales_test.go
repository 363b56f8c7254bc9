package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/role/gateway"
)

func TestSalesOfADropAreNewestFirst(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	eventCount := n.runSales(g)
	// Only the second of these is a sale, and of another drop.
	n.submitAndWait(g, n.signTransaction(5, 1000, client.ListItem(0, 5, 3)), n.signTransaction(6, 1000, client.BuyItem(0, 5, 3)),
		n.signTransaction(6, 1001, client.BuyDrop(7, 0)))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	events := collectEvents(t, ctx, ledger, "0", client.EventFilter{}, eventCount+3)
	slices.Reverse(events)
	for drop, saleCount := range map[uint64]int{0: 1, 7: 18, 8: 0} {
		expected := slices.DeleteFunc(slices.Clone(events), func(event client.Event) bool { return event.Sale == nil || event.Operation.Drop != drop })
		require.Len(t, expected, saleCount)
		require.Equal(t, listCursors(expected), listCursors(collectPages(t, ctx, ledger.ListSales, drop)))
	}
	page, err := ledger.ListSales(ctx, 7, client.PageRequest{Cursor: fmt.Sprint(events[0].Receipt.Height - 1), Limit: 1})
	require.NoError(t, err)
	require.False(t, page.IsComplete)
	require.Equal(t, uint64(70), page.Rows[0].Sale.Price)
}

func TestInventorySelectsADropAndAHeight(t *testing.T) {
	const account = 2
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransaction(1, 1, client.CreateDrop(7, client.DropTerms{Supply: 9, Price: 1})))
	for nonce := range uint64(3) {
		n.submitAndWait(g, n.signTransaction(account, nonce, client.BuyDrop(7, 1)))
	}
	n.submitAndWait(g, n.signTransaction(account, 3, client.TransferItem(7, 1, 3)))
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	sales, err := ledger.ListSales(ctx, 7, client.PageRequest{})
	require.NoError(t, err)
	height := &sales.Rows[0].Receipt.Height

	for _, test := range []struct {
		filter   client.ItemFilter
		expected []string
	}{
		{client.ItemFilter{Height: height}, []string{"0/2", "7/0", "7/1", "7/2"}},
		{client.ItemFilter{Height: height, Drop: new(uint64(7))}, []string{"7/0", "7/1", "7/2"}},
		{client.ItemFilter{Height: new(uint64(0))}, []string{"0/2"}},
		{client.ItemFilter{Drop: new(uint64(7))}, []string{"7/0", "7/2"}},
		{client.ItemFilter{Drop: new(uint64(0))}, []string{"0/2"}},
		{client.ItemFilter{Drop: new(uint64(3))}, nil},
	} {
		var ids []string
		var last client.Page[client.ItemRow]
		for _, row := range collectPages(t, ctx, func(ctx context.Context, account uint64, page client.PageRequest) (_ client.Page[client.ItemRow], err error) {
			last, err = ledger.ListFilteredItems(ctx, account, test.filter, page)
			return last, err
		}, account) {
			ids = append(ids, fmt.Sprintf("%d/%d", row.Drop, row.Serial))
		}
		require.Equal(t, test.expected, ids)
		require.Equal(t, test.filter.Drop == nil, last.IsComplete)
	}
	_, err = ledger.ListFilteredItems(ctx, account, client.ItemFilter{Height: height}, client.PageRequest{Cursor: "7.1.1"})
	require.ErrorContains(t, err, "has height 1")
	_, err = ledger.ListFilteredItems(ctx, account, client.ItemFilter{Drop: new(uint64(0))}, client.PageRequest{Cursor: "7.1"})
	require.ErrorContains(t, err, "has drop 7")
}
