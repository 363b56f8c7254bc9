package client_test

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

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
