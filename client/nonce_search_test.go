package client_test

import (
	"context"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// startPagingGateway serves histories in pages of at most 4 rows, and counts those pages. It proves past values from firstHeight.
func startPagingGateway(t *testing.T, ledger *ledgertest.Ledger, firstHeight uint64) (url string, pageCount *atomic.Int64) {
	const procedure, maxRowCount = remintv1connect.StorefrontServiceListTransactionsProcedure, 4
	unpaged := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, startGateway(t, ledger, ledgertest.Faults{}))
	mux, pageCount := http.NewServeMux(), new(atomic.Int64)
	mux.Handle("/", ledger.NewHistoryHandler(ledgertest.Faults{}, firstHeight))
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(ctx context.Context, request *remintv1.ListTransactionsRequest) (*remintv1.ListTransactionsResponse, error) {
			pageCount.Add(1)
			response, err := unpaged.ListTransactions(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			page := response.Msg
			cursor, err := protocol.ParseCursor(request.Page.Cursor)
			page.Events = slices.DeleteFunc(page.Events, func(event *remintv1.Event) bool {
				location, _ := protocol.ParseCursor(event.Cursor)
				return cursor.IsBefore(location)
			})
			if len(page.Events) > maxRowCount {
				page.Events, page.NextCursor = page.Events[:maxRowCount], page.Events[maxRowCount].Cursor
			}
			return page, err
		}))
	return serveHandler(t, mux), pageCount
}

// openCountedClient returns a client that repeats no request to a slow gateway, which would change the count of pages.
func openCountedClient(t *testing.T, ledger *ledgertest.Ledger, url string) *client.Client {
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{url}, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// extendHistory adds 100 heights to the history of account 1. Their nonces are expiring ones.
func extendHistory(t *testing.T, ledger *ledgertest.Ledger) {
	c := openClient(t, ledger)
	key, _ := c.DeriveDevelopmentKey(1)
	for range 100 {
		transaction, err := c.Sign(1, key, client.Transfer(2, 1))
		require.NoError(t, err)
		ledger.Seal(transaction.Bytes())
	}
}

func TestRetryOfAnIdempotencyKeyReadsNoLaterHistory(t *testing.T) {
	ledger := ledgertest.New()
	url, pageCount := startPagingGateway(t, ledger, 1)
	first, err := payWithKey(t, openCountedClient(t, ledger, url), "order-1", 5)
	require.NoError(t, err)
	extendHistory(t, ledger)
	retried, err := payWithKey(t, openCountedClient(t, ledger, url), "order-1", 5)
	require.NoError(t, err)
	require.Equal(t, first.TransactionID, retried.TransactionID)
	require.EqualValues(t, 1, pageCount.Load())
}

func TestRepeatedAirdropSkipsTheHistoryBetweenItsRuns(t *testing.T) {
	ledger := ledgertest.New()
	url, pageCount := startPagingGateway(t, ledger, 1)
	c := openCountedClient(t, ledger, url)
	key, _ := c.DeriveDevelopmentKey(1)
	runAirdrop := func(c *client.Client, players ...uint64) []client.Gift {
		gifts, err := c.RunAirdrop(makeContext(t), 1, key, client.Airdrop{Drop: 7, Players: players})
		require.NoError(t, err)
		return gifts
	}
	_, _, err := c.SubmitOperation(makeContext(t), 1, key, client.CreateDrop(7, client.DropTerms{Supply: 9}))
	require.NoError(t, err)
	var expected []client.Gift
	for index, player := range []uint64{3, 4, 5} {
		runAirdrop(c, player)
		expected = append(expected, client.Gift{Account: player, Serial: uint64(index), IsEarlier: true})
		extendHistory(t, ledger)
	}

	pageCount.Store(0)
	require.Equal(t, expected, runAirdrop(c, 3, 4, 5))
	require.LessOrEqual(t, pageCount.Load(), int64(5))

	// The later mints have written the same entry of the state as that of player 3.
	pageCount.Store(0)
	require.Equal(t, expected[:1], runAirdrop(c, 3))
	require.LessOrEqual(t, pageCount.Load(), int64(3))

	urlWithoutPastValues, _ := startPagingGateway(t, ledger, c.SealedHeight())
	require.Equal(t, expected, runAirdrop(openCountedClient(t, ledger, urlWithoutPastValues), 3, 4, 5))
}
