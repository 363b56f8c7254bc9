package client_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func startHandler(t *testing.T, handler http.HandlerFunc) string {
	server := ledgertest.NewServer(handler)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// The request's own timeout of 80 s exceeds that of the context, so only the probes can move it.
func TestLookupLeavesAFrozenGateway(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	healthy := startGateway(t, ledger, ledgertest.Faults{})
	sender := openClient(t, ledger, healthy)
	expected := submitExpecting(t, sender, signOperation(t, sender, 1, client.Transfer(2, 1)), client.StatusOK, "")
	frozen := startHandler(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{frozen, healthy}, PreferredCount: 1, SilenceTimeout: 10 * time.Second})
	require.NoError(t, err)
	defer c.Close()
	actual, err := c.GetReceipt(makeContext(t), expected.TransactionID)
	require.NoError(t, err)
	require.Equal(t, expected.Height, actual.Height)
}

// The gateway answers the lookup only after two probes.
func TestLookupStaysWithASlowGatewayThatAnswersProbes(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	gateway := ledger.StartGateway(ledgertest.Faults{})
	t.Cleanup(gateway.Close)
	sender := openClient(t, ledger, gateway.URL)
	expected := submitExpecting(t, sender, signOperation(t, sender, 1, client.Transfer(2, 1)), client.StatusOK, "")
	var probeCount, movedCount atomic.Int32
	probed := make(chan struct{})
	slow := startHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, remintv1connect.LedgerServiceGetReceiptProcedure) {
			select {
			case <-probed:
			case <-request.Context().Done():
			}
		} else if strings.HasSuffix(request.URL.Path, remintv1connect.LedgerServiceGetStatusProcedure) && probeCount.Add(1) == 2 {
			close(probed)
		}
		gateway.Config.Handler.ServeHTTP(writer, request)
	})
	other := startHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, remintv1connect.LedgerServiceGetReceiptProcedure) {
			movedCount.Add(1)
		}
		gateway.Config.Handler.ServeHTTP(writer, request)
	})
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{slow, other}, PreferredCount: 1, SilenceTimeout: 4 * time.Second})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.GetReceipt(makeContext(t), expected.TransactionID)
	require.NoError(t, err)
	require.Zero(t, movedCount.Load())
}
