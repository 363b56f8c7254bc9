package gateway_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
)

func TestInventoryBeforeRules6HasTheItemsThatWereLostSince(t *testing.T) {
	const account = 2
	n := newNetworkWithOptions(t, networkOptions{rules: protocol.Rules5})
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransaction(1, 1, client.CreateDrop(7, client.DropTerms{Supply: 9})))
	n.submitAndWait(g, n.signTransaction(account, 1, client.BuyDrop(7, 0)), n.signTransaction(account, 2, client.BuyDrop(7, 0)))
	height := n.submitAndWait(g, n.signTransaction(account, 3, client.ListItem(7, 1, 5)))[0].Height
	n.submitAndWait(g, n.signTransaction(account, 4, client.TransferItem(7, 0, 3)))
	n.submitAndWait(g, n.signTransaction(4, 1, client.BuyItem(7, 1, 5)))
	ctx, server := n.startServer(g)
	page, err := n.openClient(server.URL).ListFilteredItems(ctx, account, client.ItemFilter{Height: &height}, client.PageRequest{})
	require.NoError(t, err)
	requireItems(t, page.Rows, "0/2", "7/0", "7/1")
}

// listSalePages returns the sales of drop up to the first error.
func listSalePages(ctx context.Context, service remintv1connect.StorefrontServiceClient, drop uint64) (events []*remintv1.Event, _ error) {
	for page := new(remintv1.Page); ; {
		response, err := service.ListSales(ctx, connect.NewRequest(&remintv1.ListSalesRequest{Drop: drop, Page: page}))
		if err != nil {
			return events, err
		}
		if events, page.Cursor = append(events, response.Msg.Events...), response.Msg.NextCursor; page.Cursor == "" {
			return events, nil
		}
	}
}

func TestSalesBeforeRules6EndTheListWithAnError(t *testing.T) {
	t.Parallel()
	l := newTradedLedger(t, protocol.Rules5)
	service := remintv1connect.NewStorefrontServiceClient(l.server.Client(), l.server.URL)
	expectedCount := 0
	for _, event := range l.events {
		if event.Sale != nil && event.Operation.Drop == hotDrop && event.Receipt.Height >= l.firstCountedHeight {
			expectedCount++
		}
	}
	events, err := listSalePages(l.ctx, service, hotDrop)
	require.Len(t, events, expectedCount)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	require.ErrorContains(t, err, "rules version 6")
	events, err = listSalePages(l.ctx, service, 9)
	require.NoError(t, err)
	require.Len(t, events, 2)
}

func TestPageKeepsItsRowsAboveAPrunedHeight(t *testing.T) {
	t.Parallel()
	const account = 2
	n := newNetwork(t, keyedAccountCount)
	n.stateConfig.CheckpointBytes = 1
	g := n.addGateway(withHistory(replica.HistoryConfig{RetainedHeights: 16}))
	n.submitAndWait(g, n.signTransaction(1, 1, client.CreateDrop(7, client.DropTerms{Supply: 9})))
	oldHeight := n.submitAndWait(g, n.signTransaction(account, 1, client.BuyDrop(7, 0)))[0].Height
	n.waitUntil("the purchase is pruned", func() bool { return getError(g.MakeBackend().GetHead(oldHeight)) != nil })
	n.submitAndWait(g, n.signTransaction(account, 2, client.BuyDrop(7, 0)))
	n.submitAndWait(g, n.signTransaction(account, 3, client.ListItem(7, 0, 1)))
	n.finishGatewayWork()
	ctx, server := n.startServer(g)
	ledger, service := n.openClient(server.URL), remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL)
	page, err := ledger.ListTransactions(ctx, account, client.PageRequest{})
	require.NoError(t, err)
	require.Len(t, page.Rows, 2)
	_, err = service.ListTransactions(ctx, connect.NewRequest(&remintv1.ListTransactionsRequest{Account: account, Page: &remintv1.Page{Cursor: page.NextCursor}}))
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	page, err = ledger.ListItemHistory(ctx, 7, 0, client.PageRequest{})
	require.NoError(t, err)
	require.Equal(t, market.ListItem, page.Rows[0].Operation.Kind)
	sales, err := listSalePages(ctx, service, 7)
	require.Len(t, sales, 1)
	require.Equal(t, connect.CodeFailedPrecondition, connect.CodeOf(err))
	explorer := remintv1connect.NewExplorerServiceClient(server.Client(), server.URL)
	heights, err := explorer.ListHeights(ctx, connect.NewRequest(&remintv1.ListHeightsRequest{Page: &remintv1.Page{Limit: 256}}))
	require.NoError(t, err)
	require.NotEmpty(t, heights.Msg.NextCursor)
}

func TestKeyAccountsAreThoseThatHoldTheKey(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	privateKey := client.GenerateKey()
	key := client.MakeAccountKey(privateKey.Public())
	n.submitAndWait(g, n.signTransaction(1, 1, client.OpenAccount(key)), n.signTransaction(2, 1, client.AddKey(key)), n.signTransaction(3, 1, client.AddKey(key)))
	link := protocol.Transaction{ChainID: n.committee.ChainID, Account: 2, Nonce: 2, ExpiryMs: 1 << 62, Payload: client.LinkKey(key).Encode()}
	n.submitAndWait(g, link.Sign(privateKey), n.signTransaction(3, 2, client.RemoveKey(key)))
	ctx, server := n.startServer(g)
	require.Equal(t, []uint64{keyedAccountCount}, listKeyAccounts(ctx, t, server, key))
}
