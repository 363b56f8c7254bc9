package client_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestReadStateRangeDetectsOmittedEntries(t *testing.T) {
	ledger := ledgertest.New()
	honest := ledger.StartGateway(ledgertest.Faults{})
	defer honest.Close()
	const procedure = remintv1connect.LedgerServiceProveRangeProcedure
	omitting := ledgertest.NewServer(connect.NewUnaryHandler(procedure,
		func(ctx context.Context, request *connect.Request[remintv1.ProveRangeRequest]) (*connect.Response[remintv1.ProveRangeResponse], error) {
			start := contract.MakeAccountKey(11)
			shortened := &remintv1.ProveRangeRequest{StartKey: start[:], EndKey: request.Msg.EndKey}
			response, err := remintv1connect.NewLedgerServiceClient(http.DefaultClient, honest.URL).ProveRange(ctx, connect.NewRequest(shortened))
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response.Msg), nil
		}))
	omitting.Start()
	defer omitting.Close()
	readRange := func(url string) (client.StatePage, error) {
		reader, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{url}})
		require.NoError(t, err)
		defer reader.Close()
		return reader.ReadStateRange(t.Context(), client.KeyRange{Start: contract.MakeAccountKey(10), End: contract.MakeAccountKey(20)}, 1)
	}
	page, err := readRange(honest.URL)
	require.NoError(t, err)
	require.Len(t, page.Entries, 10)
	_, err = readRange(omitting.URL)
	require.ErrorIs(t, err, client.ErrInvalidProof)
}
