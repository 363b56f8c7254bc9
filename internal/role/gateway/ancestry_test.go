package gateway_test

import (
	"errors"
	"net/http"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestOnlyRowsFromBeforeRules6KeepTheirSeals(t *testing.T) {
	t.Parallel()
	l := newTradedLedger(t, protocol.Rules5)
	service := remintv1connect.NewStorefrontServiceClient(http.DefaultClient, l.server.URL)
	listEvents := func(cursor string, ancestry *remintv1.AncestryRequest) *remintv1.ListTransactionsResponse {
		request := &remintv1.ListTransactionsRequest{Account: 6, Page: &remintv1.Page{Cursor: cursor}, WithReceipts: true, Ancestry: ancestry}
		response, err := service.ListTransactions(l.ctx, connect.NewRequest(request))
		require.NoError(t, err)
		return response.Msg
	}
	hasSeal := func(event *remintv1.Event) bool {
		return wire.Decode(event.Outcome.Receipt, new(protocol.Receipt)) == nil
	}

	signed, anchored := listEvents("", nil), listEvents("", new(remintv1.AncestryRequest))
	require.Nil(t, signed.Ancestry)
	require.NotEmpty(t, anchored.Ancestry.ActivationProof)
	require.False(t, hasSeal(anchored.Events[0]))
	for index, event := range anchored.Events {
		require.True(t, hasSeal(signed.Events[index]))
		require.Equal(t, event.Outcome.Height < l.firstCountedHeight-1, hasSeal(event), "height %d", event.Outcome.Height)
	}

	// A page that the client's seal covers has that seal.
	event := l.events[slices.IndexFunc(l.events, func(event client.Event) bool {
		return event.Operation.Kind == client.KindTransfer && event.Receipt.Height+1 < l.events[0].Receipt.Height
	})]
	knownHeight := event.Receipt.Height + 1
	request := &remintv1.ListTransactionsRequest{
		Account: event.Account, Page: &remintv1.Page{Cursor: event.Cursor, Limit: 1}, WithReceipts: true,
		Ancestry: &remintv1.AncestryRequest{KnownHeight: knownHeight},
	}
	response, err := service.ListTransactions(l.ctx, connect.NewRequest(request))
	require.NoError(t, err)
	var anchor protocol.Anchor
	require.NoError(t, wire.Decode(response.Msg.Ancestry.Anchor, &anchor))
	require.Equal(t, knownHeight, anchor.Seal.Header.Height)
}

func TestStreamCatchesUpWithAnAncestry(t *testing.T) {
	t.Parallel()
	l := newTradedLedger(t, protocol.Rules6)
	expected := slices.DeleteFunc(slices.Clone(l.events), func(event client.Event) bool { return event.Account != 6 })
	slices.Reverse(expected)
	var events []client.Event
	errDone, verifier := errors.New("done"), l.openClient(l.server.URL)
	err := l.openClient(l.server.URL).StreamEvents(l.ctx, "0", client.EventFilter{Account: new(uint64(6))}, func(event client.Event) error {
		if _, err := verifier.VerifyReceipt(event.Transaction.ID(), event.Receipt.Proof); err != nil || event.Account != 6 {
			return err
		}
		if events = append(events, event); len(events) == len(expected) {
			return errDone
		}
		return nil
	})
	require.ErrorIs(t, err, errDone)
	require.Equal(t, listCursors(expected), listCursors(events))
	require.True(t, slices.ContainsFunc(events, func(event client.Event) bool {
		return wire.Decode(event.Receipt.Proof, new(protocol.Receipt)) != nil
	}), "no receipt has an anchored seal")
}
