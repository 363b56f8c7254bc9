package client_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// startFailingGateway returns a gateway that answers the first failureCount requests for procedure with code.
func startFailingGateway(
	t *testing.T, gateway http.Handler, procedure string, code connect.Code, failureCount int64,
) string {
	var requestCount atomic.Int64
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, procedure) && requestCount.Add(1) <= failureCount {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(code, errors.New("scripted failure")))
			return
		}
		gateway.ServeHTTP(writer, request)
	}))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestResubmissionReturnsTheFirstOutcomeUnderOverload(t *testing.T) {
	for name, lifetime := range map[string]time.Duration{"expired": -time.Second, "unexpired": time.Hour} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ledger := ledgertest.NewWithClockOffset(-5 * time.Second)
			overloaded := ledger.NewHandler(ledgertest.Faults{RefusalCode: client.RefusalOverloaded})
			// One gateway has pruned the receipt, and the other at first refuses to look for it.
			c := openClient(t, ledger,
				startFailingGateway(t, overloaded, "/GetReceipt", connect.CodeFailedPrecondition, 1000),
				startFailingGateway(t, overloaded, "/GetReceipt", connect.CodeResourceExhausted, 5))
			signed := signUntil(t, c, 1, client.Transfer(2, 10), time.Now().Add(lifetime))
			ledger.Seal(signed.Bytes())
			stored, err := c.ParseTransaction(signed.Bytes())
			require.NoError(t, err)
			submitExpecting(t, c, stored, client.StatusOK, "")
		})
	}
}

func TestOrderWithNonceExecutesOnce(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	key, _ := c.DeriveDevelopmentKey(1)
	sponsorKey, _ := c.DeriveDevelopmentKey(3)
	for index, sponsor := range []client.Sponsor{nil, client.NewSponsor(3, sponsorKey)} {
		options := client.SignOptions{Nonce: new(uint64(4711 + index)), Sponsor: sponsor}
		_, receipt, err := c.SubmitWithOptions(makeContext(t), 1, key, client.Transfer(2, 10), options)
		require.NoError(t, err)
		require.Equal(t, client.StatusOK, receipt.Status)

		// The ledger would have evicted an expiring nonce by then.
		ledger.SetClockOffset(time.Duration(2*index+2) * client.NonceRetention)
		ledger.Seal()
		_, _, err = c.SubmitOperation(makeContext(t), 1, key, client.Transfer(2, 0))
		require.NoError(t, err)
		_, _, err = c.SubmitWithOptions(makeContext(t), 1, key, client.Transfer(2, 10), options)
		require.ErrorIs(t, err, client.ErrNonceUsed)
	}
	checkBalance(t, c, 2, 1_000_020)
}

func TestChosenExpiryIsNeverRenewed(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger,
		startGateway(t, ledger, ledgertest.Faults{RefusalCode: "expired", RefusedRequestCount: 1}))
	key, _ := c.DeriveDevelopmentKey(1)
	options := client.SignOptions{Expiry: time.Now().Add(-time.Minute)}
	_, _, err := c.SubmitWithOptions(makeContext(t), 1, key, client.Transfer(2, 10), options)
	require.ErrorIs(t, err, client.ErrExpired)
	checkBalance(t, c, 2, 1_000_000)
}

func TestNegativeConfigIsRejected(t *testing.T) {
	genesisFile := ledgertest.New().GenesisFile
	for _, config := range []client.Config{{PreferredCount: -1}, {MaxStaleness: -1}, {HedgeDelay: -1}} {
		_, err := client.New(genesisFile, config)
		require.ErrorContains(t, err, "expected")
	}
}

func TestUnservableEventStreamFails(t *testing.T) {
	ledger := ledgertest.New()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			ledger.Seal()
		}
	}()
	honest := ledger.NewHandler(ledgertest.Faults{})
	pruned := startFailingGateway(t, honest, "/StreamEvents", connect.CodeFailedPrecondition, 1000)
	failing := startFailingGateway(t, honest, "/StreamEvents", connect.CodeInternal, 1000)
	for name, test := range map[string]struct {
		gateways []string
		cursor   string
		timeout  time.Duration
		expected error
	}{
		"pruned":             {[]string{pruned}, "0", time.Minute, client.ErrNotFound},
		"pruned and failing": {[]string{pruned, failing}, "0", time.Minute, client.ErrNotFound},
		"unsealed": {
			[]string{startGateway(t, ledger, ledgertest.Faults{})}, "999999", time.Minute, client.ErrNotFound,
		},
		"failing": {[]string{failing}, "0", 2 * time.Second, client.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := client.Config{
				Gateways: test.gateways, HedgeDelay: 200 * time.Millisecond, ConfirmationTimeout: time.Millisecond,
			}
			c, err := client.New(ledger.GenesisFile, config)
			require.NoError(t, err)
			defer c.Close()
			ctx, cancel := context.WithTimeout(t.Context(), test.timeout)
			defer cancel()
			err = c.StreamEvents(ctx, test.cursor, client.EventFilter{}, func(client.Event) error { return nil })
			require.ErrorIs(t, err, test.expected)
		})
	}
}
