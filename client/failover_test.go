package client_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// The gateway catches up for more rounds than a call gives to a failed one, and then drops a connection.
func TestLookupWaitsForGatewayThatCatchesUp(t *testing.T) {
	const unavailableCount = 4
	ledger := ledgertest.New()
	gateway := ledger.StartGateway(ledgertest.Faults{})
	t.Cleanup(gateway.Close)
	sender := openClient(t, ledger, gateway.URL)
	expected := submitExpecting(t, sender, signOperation(t, sender, 1, client.Transfer(2, 1)), client.StatusOK, "")

	var requestCount atomic.Int32
	restarted := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch count := requestCount.Add(1); {
		case count <= unavailableCount:
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeUnavailable, errors.New("the gateway is catching up")))
		case count == unavailableCount+1:
			panic(http.ErrAbortHandler)
		default:
			gateway.Config.Handler.ServeHTTP(writer, request)
		}
	}))
	restarted.Config.Protocols = gateway.Config.Protocols
	restarted.Start()
	t.Cleanup(restarted.Close)
	if actual, err := openClient(t, ledger, restarted.URL).GetReceipt(makeContext(t), expected.TransactionID); err != nil || actual.Height != expected.Height {
		t.Fatalf("GetReceipt = %+v, %v, expected height %d", actual, err, expected.Height)
	}
}

func TestLookupWithoutAnswerReturnsErrUnavailable(t *testing.T) {
	ledger := ledgertest.New()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	t.Cleanup(server.Close)
	c := openClient(t, ledger, server.URL)
	_, receiptErr := c.GetReceipt(makeContext(t), client.Hash{1})
	_, committeeErr := c.GetCommittee(makeContext(t))
	for _, err := range []error{receiptErr, committeeErr} {
		require.ErrorIs(t, err, client.ErrUnavailable)
		require.NotErrorIs(t, err, client.ErrNotFound)
	}
}

// startBalancerWithBackfill returns a URL whose first connection with a request reaches a gateway without history,
// and whose other connections reach gateway.
func startBalancerWithBackfill(t *testing.T, gateway *httptest.Server) string {
	type connectionKey struct{}
	var backfillingConnection atomic.Value
	balancer := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		connection := request.Context().Value(connectionKey{})
		if backfillingConnection.CompareAndSwap(nil, connection); backfillingConnection.Load() == connection {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeFailedPrecondition, errors.New("not backfilled")))
			return
		}
		gateway.Config.Handler.ServeHTTP(writer, request)
	}))
	balancer.Config.Protocols = gateway.Config.Protocols
	balancer.Config.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	balancer.Start()
	t.Cleanup(balancer.Close)
	return balancer.URL
}

func TestMissingHistoryIsRetriedOnNewConnection(t *testing.T) {
	ledger := ledgertest.New()
	gateway := ledger.StartGateway(ledgertest.Faults{})
	t.Cleanup(gateway.Close)
	sender := openClient(t, ledger, gateway.URL)
	receipt := submitExpecting(t, sender, signOperation(t, sender, 1, client.Transfer(2, 1)), client.StatusOK, "")

	_, err := openClient(t, ledger, startBalancerWithBackfill(t, gateway)).GetReceipt(makeContext(t), receipt.TransactionID)
	require.NoError(t, err)
	_, err = openClient(t, ledger, startBalancerWithBackfill(t, gateway)).Read(makeContext(t), client.QueryAccount(1).AtHeight(receipt.Height))
	require.NoError(t, err)
}
