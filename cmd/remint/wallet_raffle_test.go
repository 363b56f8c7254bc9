package main

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/tool/wallet"
)

// A gateway without a recent block still reports its status.
func TestWinnersFailsIfNoGatewayServesLatestReads(t *testing.T) {
	long.SkipByDefault(t)
	f := newWalletFixture(t, ledgertest.Faults{})
	honest := f.ledger.NewHandler(ledgertest.Faults{})
	halted := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/ProveLatest") {
			honest.ServeHTTP(writer, request)
			return
		}
		rejection := connect.NewError(connect.CodeUnavailable, errors.New("the gateway is catching up"))
		_ = connect.NewErrorWriter().Write(writer, request, rejection)
	}))
	halted.Start()
	t.Cleanup(halted.Close)
	f.gatewayURL = halted.URL
	ctx, cancel := context.WithTimeout(t.Context(), 2*wallet.PageTimeout)
	defer cancel()
	_, err := f.executeWallet(ctx, "winners 1")
	require.ErrorContains(t, err, "the gateway is catching up")
	require.NoError(t, ctx.Err(), "the command has no timeout of its own")
}
