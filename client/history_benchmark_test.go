package client_test

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// BenchmarkHistoryPage reads 200 rows, each at its own height, with a new client from a gateway that repeats its response.
func BenchmarkHistoryPage(b *testing.B) {
	const rowCount, heightsPerRow = 200, 5
	ledger := ledgertest.New()
	gateway := startGateway(b, ledger, ledgertest.Faults{})
	signer := openClient(b, ledger, gateway)
	for range rowCount {
		ledger.Seal(signOperation(b, signer, 1, client.Transfer(2, 1)).Bytes())
		for range heightsPerRow - 1 {
			ledger.Seal()
		}
	}
	var once sync.Once
	var response *connect.Response[remintv1.ListTransactionsResponse]
	var responseErr error
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	server := ledgertest.NewServer(connect.NewUnaryHandlerSimple(procedure,
		func(ctx context.Context, request *remintv1.ListTransactionsRequest) (*remintv1.ListTransactionsResponse, error) {
			once.Do(func() {
				response, responseErr = remintv1connect.NewStorefrontServiceClient(http.DefaultClient, gateway).ListTransactions(ctx, connect.NewRequest(request))
			})
			if responseErr != nil {
				return nil, responseErr
			}
			return response.Msg, nil
		}))
	server.Start()
	defer server.Close()
	var page client.Page[client.Event]
	for b.Loop() {
		c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{server.URL}, MaxStaleness: 1 << 50, TrustLocalClock: true})
		require.NoError(b, err)
		page, err = c.ListTransactions(b.Context(), 1, client.PageRequest{Limit: rowCount})
		require.NoError(b, err)
		require.Len(b, page.Rows, rowCount)
		c.Close()
	}
	b.ReportMetric(float64(proto.Size(response.Msg)), "B/response")
	b.ReportMetric(float64(len(page.Rows[rowCount/2].Receipt.Proof)), "B/receipt")
}
