package client

import (
	"context"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
)

// ListTransactions returns, newest first, the executed transactions that account sent, and the
// successful ones that created it, paid it, gave it an item, bought its item or settled its entry.
//
// Every history has each transaction under rules version 6 or later, in pages with IsComplete. Older transactions
// follow in pages without it.
func (c *Client) ListTransactions(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listAccountHistory(ctx, EventFilter{Account: &account}, page)
}

// ListTransactionsAndEarnings is ListTransactions with the sales that paid account as a drop's creator or as the marketplace.
func (c *Client) ListTransactionsAndEarnings(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listAccountHistory(ctx, EventFilter{Account: &account, WithEarnings: true}, page)
}

// ListFullHistory is ListTransactionsAndEarnings with the transactions that account sponsored. With ListPayouts,
// it explains every change of the balance.
func (c *Client) ListFullHistory(ctx context.Context, account uint64, page PageRequest) (Page[Event], error) {
	return c.listAccountHistory(ctx, EventFilter{Account: &account, WithEarnings: true, WithSponsored: true}, page)
}

func (c *Client) listAccountHistory(ctx context.Context, filter EventFilter, page PageRequest) (Page[Event], error) {
	request := &remintv1.ListTransactionsRequest{
		Account: *filter.Account, Page: page.makeMessage(), WithReceipts: true, WithCompleteness: true,
		WithEarnings: filter.WithEarnings, WithSponsored: filter.WithSponsored, Ancestry: c.makeAncestryRequest(),
	}
	return requestPage(ctx, c, storefront.ListTransactions, request, func(response *remintv1.ListTransactionsResponse) (Page[Event], error) {
		return c.verifyHistoryPage(ctx, market.History{Filter: filter}, page, response)
	})
}

// ListItemHistory returns, newest first, the successful transactions that minted or changed an item. It is as
// complete as ListTransactions.
func (c *Client) ListItemHistory(ctx context.Context, drop, serial uint64, page PageRequest) (Page[Event], error) {
	request := &remintv1.ListItemHistoryRequest{
		Drop: drop, Serial: serial, Page: page.makeMessage(), WithReceipts: true, WithCompleteness: true, Ancestry: c.makeAncestryRequest(),
	}
	return requestPage(ctx, c, storefront.ListItemHistory, request, func(response *remintv1.ListItemHistoryResponse) (Page[Event], error) {
		return c.verifyHistoryPage(ctx, market.History{Item: &market.ItemID{Drop: drop, Serial: serial}}, page, response)
	})
}
