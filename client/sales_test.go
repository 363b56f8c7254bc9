package client_test

import (
	"context"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// sealSales creates drop 7 and sells its two items.
func sealSales(t *testing.T, ledger *ledgertest.Ledger) {
	c := openClient(t, ledger)
	ledger.Seal(signOperation(t, c, 1, client.CreateDrop(7, client.DropTerms{Supply: 2, Price: 1})).Bytes())
	for range 2 {
		ledger.Seal(signOperation(t, c, 2, client.BuyDrop(7, 1)).Bytes())
	}
}

func TestSaleWithARecordOfLaterRulesIsUnknown(t *testing.T) {
	ledger := ledgertest.New()
	sealSales(t, ledger)
	ledger.SealLaterRecord(market.MakeDropKey(7))
	page, err := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{})).ListSales(makeContext(t), 7, client.PageRequest{})
	require.NoError(t, err)
	require.Empty(t, page.Rows)
	require.Equal(t, 2, page.UnknownCount)
}

func TestAlteredSalesAreRejected(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListSalesProcedure
	ledger := ledgertest.New()
	sealSales(t, ledger)
	honest := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, startGateway(t, ledger, ledgertest.Faults{}))
	listSales := func(drop uint64, page client.PageRequest, alter func(*remintv1.ListSalesResponse)) (client.Page[client.Event], error) {
		url := startReplacing(t, ledger, procedure, connect.NewUnaryHandler(procedure,
			func(ctx context.Context, request *connect.Request[remintv1.ListSalesRequest]) (*connect.Response[remintv1.ListSalesResponse], error) {
				response, err := honest.ListSales(ctx, connect.NewRequest(request.Msg))
				if err != nil {
					return nil, err
				}
				alter(response.Msg)
				return connect.NewResponse(response.Msg), nil
			}))
		return openClient(t, ledger, url).ListSales(makeContext(t), drop, page)
	}
	keepResponse := func(*remintv1.ListSalesResponse) {}
	genuine, err := listSales(7, client.PageRequest{}, keepResponse)
	require.NoError(t, err)
	require.Len(t, genuine.Rows, 2)
	for _, test := range []struct {
		message string
		drop    uint64
		page    client.PageRequest
		alter   func(*remintv1.ListSalesResponse)
	}{
		{"sells no item of drop 8", 8, client.PageRequest{}, keepResponse},
		{"expected at most 1", 7, client.PageRequest{Limit: 1}, keepResponse},
		{"out of order", 7, client.PageRequest{Cursor: genuine.Rows[1].Cursor}, keepResponse},
		{"out of order", 7, client.PageRequest{}, func(r *remintv1.ListSalesResponse) { slices.Reverse(r.Events) }},
		{"out of order", 7, client.PageRequest{}, func(r *remintv1.ListSalesResponse) { r.Events[1] = r.Events[0] }},
		{"amounts of transaction", 7, client.PageRequest{}, func(r *remintv1.ListSalesResponse) { r.Events[0].AmountsProof = nil }},
		{"does not end the list", 7, client.PageRequest{}, func(r *remintv1.ListSalesResponse) { r.Events, r.NextCursor = nil, "1" }},
	} {
		_, err := listSales(test.drop, test.page, test.alter)
		require.ErrorIs(t, err, client.ErrInvalidProof, test.message)
		require.ErrorContains(t, err, test.message)
	}
}
