package gateway_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/long"
)

// slowStore delays one read by more than the time of a page, once isSlow is set.
type slowStore struct {
	objectstore.Store
	isSlow atomic.Bool
}

func (s *slowStore) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	if s.isSlow.Swap(false) {
		time.Sleep(2100 * time.Millisecond)
	}
	return s.Store.ReadRange(name, offset, byteCount)
}

// requireShortPage requires that the first page of at most 256 rows is short, and that the pages have rowCount rows in all.
func requireShortPage[T any](
	t *testing.T, ctx context.Context, list func(context.Context, uint64, client.PageRequest) (client.Page[T], error), id uint64, rowCount int,
) {
	t.Helper()
	page, err := list(ctx, id, client.PageRequest{Limit: 256})
	require.NoError(t, err)
	require.NotEmpty(t, page.Rows)
	require.Less(t, len(page.Rows), rowCount)
	rows := page.Rows
	for page.NextCursor != "" {
		page, err = list(ctx, id, client.PageRequest{Limit: 256, Cursor: page.NextCursor})
		require.NoError(t, err)
		rows = append(rows, page.Rows...)
	}
	require.Equal(t, rowCount, len(rows))
}

func TestPageOfASlowArchiveEndsEarly(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	n, store := newNetwork(t, keyedAccountCount), &slowStore{Store: objectstore.Directory(t.TempDir())}
	g, transactions := n.rebuildAfterMarket(segments.New(store, n.committee.GenesisHash, 4))
	n.waitUntil("the archive is verified", func() bool { return errors.Is(getError(g.FindReceipt(protocol.Hash{1})), gateway.ErrNotFound) })
	n.finishGatewayWork()
	// The simulator stands still, so that only the request reads the archive.
	server := httptest.NewServer(g.Handler())
	defer server.Close()
	store.isSlow.Store(true)
	list := func(ctx context.Context, account uint64, page client.PageRequest) (client.Page[*remintv1.Event], error) {
		request := &remintv1.ListTransactionsRequest{Account: account, Page: &remintv1.Page{Limit: page.Limit, Cursor: page.Cursor}}
		response, err := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL).ListTransactions(ctx, connect.NewRequest(request))
		if err != nil {
			return client.Page[*remintv1.Event]{}, err
		}
		return client.Page[*remintv1.Event]{Rows: response.Msg.Events, NextCursor: response.Msg.NextCursor}, nil
	}
	requireShortPage(t, t.Context(), list, 2, len(transactions)-2)
}

func TestLargePagesEndEarly(t *testing.T) {
	t.Parallel()
	const itemCount = 250
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransaction(1, 0, client.CreateDrop(7, client.DropTerms{Supply: itemCount})))
	var purchases, listings []protocol.RawTransaction
	for serial := range uint64(itemCount) {
		purchases = append(purchases, n.signTransaction(2, serial, client.BuyDrop(7, 0)))
		listings = append(listings, n.signTransaction(2, itemCount+serial, client.ListItem(7, serial, 1+serial%7)))
	}
	n.submitAndWait(g, purchases...)
	n.submitAndWait(g, listings...)
	ctx, server := n.startServer(g)
	ledger := n.openClient(server.URL)
	// The genesis gives account 2 one more item.
	requireShortPage(t, ctx, ledger.ListItems, 2, itemCount+1)
	requireShortPage(t, ctx, ledger.ListListings, 7, itemCount)
	page, err := ledger.ListTransactions(ctx, 2, client.PageRequest{Limit: 256})
	require.NoError(t, err)
	require.Less(t, len(page.Rows), 256)
	requireShortPage(t, ctx, ledger.ListTransactions, 2, 2*itemCount)
}
