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
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestUnknownOperationNeitherEndsNorShortensAHistory(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListTransactionsProcedure
	ledger := ledgertest.New()
	url := startGateway(t, ledger, ledgertest.Faults{})
	ledger.Seal(signOperation(t, openClient(t, ledger, url), 1, client.Transfer(2, 5)).Bytes())
	ledger.SealLaterRules()
	honest := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, url)
	listWithout := func(firstIndex, endIndex int) (client.Page[client.Event], error) {
		mux := http.NewServeMux()
		mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
		mux.Handle(procedure, connect.NewUnaryHandler(procedure, func(
			ctx context.Context, request *connect.Request[remintv1.ListTransactionsRequest],
		) (*connect.Response[remintv1.ListTransactionsResponse], error) {
			response, err := honest.ListTransactions(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			response.Msg.Events = slices.Delete(response.Msg.Events, firstIndex, endIndex)
			return connect.NewResponse(response.Msg), nil
		}))
		return openClient(t, ledger, serveHandler(t, mux)).ListTransactions(makeContext(t), 1, client.PageRequest{})
	}
	page, err := listWithout(0, 0)
	require.NoError(t, err)
	require.Len(t, page.Rows, 5)
	require.False(t, page.IsComplete)
	for _, omitted := range [][2]int{{0, 1}, {1, 2}, {4, 5}, {2, 5}} {
		_, err := listWithout(omitted[0], omitted[1])
		require.ErrorIs(t, err, client.ErrInvalidProof, "omitted rows %v", omitted)
	}
}

func TestUnknownRecordNeitherEndsNorShortensAnInventory(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListItemsProcedure
	ledger := ledgertest.New()
	url := startGateway(t, ledger, ledgertest.Faults{})
	ledger.Seal(signOperation(t, openClient(t, ledger, url), 2, client.TransferItem(0, 2, 1)).Bytes())
	ledger.SealLaterRules()
	honest := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, url)
	// The item with index 0 has an unknown record.
	listRows := func(cursor, nextCursor string, indexes ...int) (client.Page[client.ItemRow], error) {
		mux := http.NewServeMux()
		mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
		mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure, func(
			ctx context.Context, request *remintv1.ListItemsRequest,
		) (*remintv1.ListItemsResponse, error) {
			response, err := honest.ListItems(ctx, connect.NewRequest(request))
			if err != nil {
				return nil, err
			}
			items := response.Msg.Items
			response.Msg.Items, response.Msg.NextCursor = nil, nextCursor
			for _, index := range indexes {
				response.Msg.Items = append(response.Msg.Items, items[index])
			}
			return response.Msg, nil
		}))
		return openClient(t, ledger, serveHandler(t, mux)).ListItems(makeContext(t), 1, client.PageRequest{Cursor: cursor})
	}
	for _, indexes := range [][]int{{0}, {0, 0}} {
		_, err := listRows("", "", indexes...)
		require.ErrorIs(t, err, client.ErrInvalidProof, "rows %v", indexes)
	}
	first, err := listRows("", "0.2", 0)
	require.NoError(t, err)
	_, err = listRows(first.NextCursor, "")
	require.ErrorIs(t, err, client.ErrInvalidProof)
	last, err := listRows(first.NextCursor, "", 1)
	require.NoError(t, err)
	require.Empty(t, last.NextCursor)
	require.False(t, last.IsComplete)
}
