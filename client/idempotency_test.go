package client_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func serveHandler(t *testing.T, handler http.Handler) string {
	server := ledgertest.NewServer(handler)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func payWithKey(t *testing.T, c *client.Client, idempotencyKey string, amount uint64) (*client.Receipt, error) {
	key, _ := c.DeriveDevelopmentKey(1)
	_, receipt, err := c.SubmitWithOptions(makeContext(t), 1, key, client.Transfer(2, amount), client.SignOptions{IdempotencyKey: &idempotencyKey})
	return receipt, err
}

func TestConcurrentClientsWithOneIdempotencyKeyGetOneReceipt(t *testing.T) {
	ledger := ledgertest.New()
	url := startGateway(t, ledger, ledgertest.Faults{})
	var calls sync.WaitGroup
	receipts, errs := make([]*client.Receipt, 8), make([]error, 8)
	for index := range receipts {
		c := openClient(t, ledger, url)
		calls.Go(func() { receipts[index], errs[index] = payWithKey(t, c, "order-1", 5) })
	}
	calls.Wait()
	for index, receipt := range receipts {
		require.NoError(t, errs[index])
		require.Equal(t, receipts[0].TransactionID, receipt.TransactionID)
	}
	c := openClient(t, ledger, url)
	_, err := payWithKey(t, c, "order-1", 6)
	require.ErrorIs(t, err, client.ErrIdempotencyConflict)
	_, err = payWithKey(t, c, "", 5)
	require.ErrorContains(t, err, "0 bytes")
	checkBalance(t, c, 2, 1_000_005)
}

func TestRetryAsksAnotherGatewayIfAHistoryOmitsTheFirstTransaction(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	ledger, mux := ledgertest.New(), http.NewServeMux()
	mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(context.Context, *remintv1.ListTransactionsRequest) (*remintv1.ListTransactionsResponse, error) {
			return &remintv1.ListTransactionsResponse{}, nil
		}))
	omitting := serveHandler(t, mux)
	first, err := payWithKey(t, openClient(t, ledger, omitting), "order-1", 5)
	require.NoError(t, err)
	_, err = payWithKey(t, openClient(t, ledger, omitting), "order-1", 5)
	require.ErrorIs(t, err, client.ErrNonceUsed)
	retried, err := payWithKey(t, openClient(t, ledger, omitting, startGateway(t, ledger, ledgertest.Faults{})), "order-1", 5)
	require.NoError(t, err)
	require.Equal(t, first.TransactionID, retried.TransactionID)
}

func TestIdempotencyKeyAppliesToAtomicTransactions(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	key, _ := c.DeriveDevelopmentKey(1)
	cart, options := []client.Operation{client.Transfer(2, 5), client.Transfer(3, 5)}, client.SignOptions{IdempotencyKey: new("cart")}
	first, err := c.FindTransaction(makeContext(t), 1, "cart", cart...)
	require.NoError(t, err)
	require.Nil(t, first)
	transaction, err := c.SignAtomic(makeContext(t), 1, []client.Signer{key}, cart, options)
	require.NoError(t, err)
	submitExpecting(t, c, transaction, client.StatusOK, "")
	first, err = c.FindTransaction(makeContext(t), 1, "cart", cart...)
	require.NoError(t, err)
	require.Equal(t, transaction.ID(), first.Transaction.ID())
	_, err = c.FindTransaction(makeContext(t), 1, "cart", cart[0])
	require.ErrorIs(t, err, client.ErrIdempotencyConflict)
	options.Nonce = new(uint64)
	_, err = c.SignWithOptions(makeContext(t), 1, key, cart[0], options)
	require.ErrorContains(t, err, "both Nonce and IdempotencyKey")
}

// Each transaction has a word of its own, and the pauses between them range from seconds to hours.
func TestNonceProofsFindEveryEvictedUse(t *testing.T) {
	for seed := range uint64(2) {
		random, ledger := rand.New(rand.NewPCG(seed, 0)), ledgertest.New()
		var readCount atomic.Int64
		honest := ledger.NewHistoryHandler(ledgertest.Faults{}, 1)
		c := openClient(t, ledger, serveHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if strings.HasSuffix(request.URL.Path, "/Read") {
				readCount.Add(1)
			}
			honest.ServeHTTP(writer, request)
		})))
		key, _ := c.DeriveDevelopmentKey(1)
		isExecuted, offset := map[*client.Transaction]bool{}, time.Duration(0)
		for index := range 150 {
			offset += time.Duration(random.Int64N(int64(2 * time.Minute)))
			if random.IntN(50) == 0 {
				offset += 3 * client.NonceRetention
			}
			ledger.SetClockOffset(offset)
			expiry := time.Now().Add(offset + time.Minute + time.Duration(random.Int64N(int64(10*time.Minute))))
			transaction, err := openClient(t, ledger).SignWithExpiry(1, key, client.Transfer(2, 1), expiry)
			require.NoError(t, err)
			if index%15 <= 1 {
				isExecuted[transaction] = index%15 == 0
			}
			if index%15 != 1 {
				ledger.Seal(transaction.Bytes())
			}
		}
		offset += time.Hour
		ledger.SetClockOffset(offset)
		ledger.Seal()
		for transaction, isExecuted := range isExecuted {
			expiryErr := c.CheckExpiry(makeContext(t), transaction)
			revocation, err := c.SignWithNonce(1, key, client.Revoke(), transaction.Nonce(), time.Now().Add(offset+time.Hour))
			require.NoError(t, err)
			event, err := c.VerifyTransaction(revocation.Bytes(), ledger.Seal(revocation.Bytes())[0])
			require.NoError(t, err)
			readCount.Store(0)
			revocationErr := c.CheckRevocation(makeContext(t), event)
			if isExecuted {
				require.ErrorIs(t, expiryErr, client.ErrNonceUsed, "seed=%d", seed)
				require.True(t, event.Receipt.Code == "late_revocation" || errors.Is(revocationErr, client.ErrNonceUsed), "seed=%d", seed)
			} else {
				require.ErrorIs(t, expiryErr, client.ErrExpired, "seed=%d", seed)
				require.NoError(t, revocationErr, "seed=%d", seed)
				require.Less(t, readCount.Load(), int64(30), "seed=%d", seed)
			}
		}
	}
}

func TestBidWithoutAnEndTimeIsBoundToItsAuction(t *testing.T) {
	const seller, bidder = 1, 2
	ledger, endTimeMs := ledgertest.New(), uint64(time.Now().Add(time.Hour).UnixMilli())
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	submitExpecting(t, c, signOperation(t, c, seller, client.CreateAuction(0, seller, 1, endTimeMs, 0)), client.StatusOK, "")
	key, _ := c.DeriveDevelopmentKey(bidder)
	bid, options := client.PlaceBid(0, seller, 5, 0, false), client.SignOptions{IdempotencyKey: new("bid")}
	for range 2 {
		_, receipt, err := c.SubmitWithOptions(makeContext(t), bidder, key, bid, options)
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status)
	}
	first, err := c.FindTransaction(makeContext(t), bidder, "bid", bid)
	require.NoError(t, err)
	require.Equal(t, endTimeMs, first.Operation.EndTimeMs)
	_, err = c.FindTransaction(makeContext(t), bidder, "bid", client.PlaceBid(0, seller, 5, endTimeMs+1, false))
	require.ErrorIs(t, err, client.ErrIdempotencyConflict)
}

func TestRetryMatchesEveryEncodingOfAnyPrice(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	key, _ := c.DeriveDevelopmentKey(1)
	submit := func(idempotencyKey string, operation client.Operation) (*client.Receipt, error) {
		_, receipt, err := c.SubmitWithOptions(makeContext(t), 1, key, operation, client.SignOptions{IdempotencyKey: &idempotencyKey})
		return receipt, err
	}
	withPrice := client.BuyDropFrom(2, 7, client.AnyPrice).WithAcceptedTerms()
	withoutPrice := withPrice // The SDK signs this encoding.
	withoutPrice.HasMaxPrice = false
	for idempotencyKey, operations := range map[string][2]client.Operation{"a": {withPrice, withoutPrice}, "b": {withoutPrice, withPrice}} {
		first, err := submit(idempotencyKey, operations[0])
		require.NoError(t, err)
		retry, err := submit(idempotencyKey, operations[1])
		require.NoError(t, err)
		require.Equal(t, first.TransactionID, retry.TransactionID)
		_, err = submit(idempotencyKey, client.BuyDropFrom(2, 7, client.AnyPrice-1).WithAcceptedTerms())
		require.ErrorIs(t, err, client.ErrIdempotencyConflict)
	}
}
