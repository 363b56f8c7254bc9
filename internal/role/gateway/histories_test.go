package gateway_test

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
)

func listCursors(events []client.Event) (cursors []string) {
	for _, event := range events {
		cursors = append(cursors, event.Cursor)
	}
	return cursors
}

// runSales seals purchases of a drop of account 1 in several chunks, and two resales of one item in one chunk.
func (n *network) runSales(g *testGateway) (eventCount int) {
	signNext := func(account uint64, operation market.Operation) protocol.RawTransaction {
		eventCount++
		return n.signTransaction(account, uint64(eventCount), operation)
	}
	n.submitAndWait(g, signNext(1, client.CreateDrop(7, client.DropTerms{Supply: 1000, Price: 1, RoyaltyBps: 1000})))
	// The creator's fee offsets its earnings, so this chunk does not write its account.
	buyerKey := devkeys.DeriveAccountKey(protocol.Hash{}, 2)
	sponsored, err := signNext(2, client.BuyDrop(7, 1)).DecodeEnvelope()
	require.NoError(n, err)
	sponsored.SignAsSponsor(1, devkeys.DeriveAccountKey(protocol.Hash{}, 1))
	n.submitAndWait(g, sponsored.Sign(buyerKey))
	var mixed []protocol.RawTransaction
	for index := range uint64(300) {
		operation := client.Transfer(index%7, 1)
		if index%20 == 0 {
			operation = client.BuyDrop(7, 1)
		}
		mixed = append(mixed, signNext(index%keyedAccountCount, operation))
	}
	n.submitAndWait(g, mixed...)
	n.submitAndWait(g, signNext(2, client.ListItem(7, 0, 50)), signNext(3, client.BuyItem(7, 0, 99)),
		signNext(3, client.ListItem(7, 0, 70)), signNext(4, client.BuyItem(7, 0, 99)))
	return eventCount
}

func TestHistoriesProveEveryEarning(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	eventCount := n.runSales(g)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	var expected, sales []client.Event
	for _, event := range collectEvents(t, ctx, ledger, "0", client.EventFilter{}, eventCount) {
		if event.Sale != nil {
			sales = append(sales, event)
		}
		if event.Sale != nil || event.Account == 1 || event.Operation.To == 1 {
			expected = append(expected, event)
		}
	}
	streamed := collectEvents(t, ctx, ledger, "0", client.EventFilter{Account: new(uint64(1)), WithEarnings: true}, len(expected))
	require.Equal(t, listCursors(expected), listCursors(streamed))
	slices.Reverse(expected)
	require.Equal(t, listCursors(expected), listCursors(collectPages(t, ctx, ledger.ListTransactionsAndEarnings, 1)))
	expected = slices.DeleteFunc(expected, func(event client.Event) bool { return event.Sale != nil && event.Account != 1 })
	require.Equal(t, listCursors(expected), listCursors(collectPages(t, ctx, ledger.ListTransactions, 1)))

	changes := collectPages(t, ctx, func(ctx context.Context, serial uint64, page client.PageRequest) (client.Page[client.Event], error) {
		return ledger.ListItemHistory(ctx, 7, serial, page)
	}, 0)
	require.Len(t, changes, 5)
	require.Equal(t, &client.Sale{Sale: market.Sale{Buyer: 4, Seller: 3, Price: 70, Creator: 1, Royalty: 7}, IsProven: true}, changes[0].Sale)
	require.Equal(t, market.Sale{Buyer: 3, Seller: 2, Price: 50, Creator: 1, Royalty: 5}, changes[2].Sale.Sale)
	require.Equal(t, market.Sale{Buyer: 2, Seller: 1, Price: 1, Creator: 1}, changes[4].Sale.Sale)

	for _, event := range []client.Event{sales[0], changes[0]} {
		require.ErrorIs(t, ledger.VerifyAmounts(&event, changes[2].AmountsProof), client.ErrInvalidProof)
		for offset := len(event.AmountsProof) - 1; offset >= 0; offset -= 5 {
			forged := slices.Clone(event.AmountsProof)
			forged[offset] ^= 1
			require.ErrorIs(t, ledger.VerifyAmounts(&event, forged), client.ErrInvalidProof, "offset=%d", offset)
		}
	}
}

func TestFullHistoryReconcilesTheBalanceOfASponsor(t *testing.T) {
	const sponsor = 1
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.runSales(g)
	var sponsored []protocol.RawTransaction
	for index, operation := range []market.Operation{client.Transfer(3, 5), client.Transfer(keyedAccountCount, 5)} {
		envelope, err := n.signTransaction(2, 1000+uint64(index), operation).DecodeEnvelope()
		require.NoError(t, err)
		envelope.SignAsSponsor(sponsor, devkeys.DeriveAccountKey(protocol.Hash{}, sponsor))
		sponsored = append(sponsored, envelope.Sign(devkeys.DeriveAccountKey(protocol.Hash{}, 2)))
	}
	n.submitAndWait(g, sponsored...)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)

	history, balance := collectPages(t, ctx, ledger.ListFullHistory, sponsor), uint64(devkeys.AccountBalance)
	for _, event := range history {
		if *cmp.Or(event.Sponsor, &event.Account) == sponsor {
			balance -= *event.ReportedFee
		}
		if event.Sale != nil {
			balance += event.Sale.SumEarnings(sponsor)
		}
		if event.Sale != nil && event.Sale.Buyer == sponsor {
			balance -= event.Sale.Price
		}
		if event.Operation.To == sponsor {
			balance += event.Operation.Amount
		}
		if event.Account == sponsor {
			balance -= event.Operation.Amount
		}
	}
	answer, err := ledger.Read(ctx, client.QueryAccount(sponsor))
	require.NoError(t, err)
	require.Equal(t, answer.Account.Balance, balance)
	require.Len(t, collectPages(t, ctx, ledger.ListTransactionsAndEarnings, sponsor), len(history)-len(sponsored))

	filter := client.EventFilter{Account: new(uint64(sponsor)), WithEarnings: true, WithSponsored: true}
	slices.Reverse(history)
	require.Equal(t, listCursors(history), listCursors(collectEvents(t, ctx, ledger, "0", filter, len(history))))
}

// The last resale reuses the key of the first, with the same amounts.
func TestResaleIsProvenAfterItsKeyIsReused(t *testing.T) {
	const resaleCount, tradersPerStep = protocol.MaxBatchTransactions + 1, 32
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	var transactions []protocol.RawTransaction
	for index := range uint64(resaleCount) {
		owner := index % tradersPerStep
		transactions = append(transactions, n.signTransaction(owner, 2*index, client.ListItem(0, owner, 5)), n.signTransaction(owner, 2*index+1, client.BuyItem(0, owner, 5)))
	}
	for step := range slices.Chunk(transactions, 2*tradersPerStep) {
		n.submitAndWait(g, step...)
	}
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	events := collectEvents(t, ctx, ledger, "0", client.EventFilter{}, len(transactions))
	first, last := events[1], events[len(events)-1]
	require.Equal(t, first.Receipt.Allocated+2*protocol.MaxBatchTransactions, last.Receipt.Allocated)
	require.Equal(t, first.Sale, last.Sale)
	require.ErrorContains(t, ledger.VerifyAmounts(&last, first.AmountsProof), "expected a write of chunk")
}
