package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// scriptedStorefront answers with fixed events if the stream's cursor is expectedCursor.
type scriptedStorefront struct {
	remintv1connect.UnimplementedStorefrontServiceHandler
	expectedCursor string
	events         []*remintv1.Event
}

func (s *scriptedStorefront) StreamEvents(_ context.Context, request *connect.Request[remintv1.StreamEventsRequest], stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
	if request.Msg.Cursor != s.expectedCursor {
		return nil
	}
	return stream.Send(&remintv1.StreamEventsResponse{Events: s.events, Cursor: "999"})
}

func (s *scriptedStorefront) ListTransactions(context.Context, *connect.Request[remintv1.ListTransactionsRequest]) (*connect.Response[remintv1.ListTransactionsResponse], error) {
	return connect.NewResponse(&remintv1.ListTransactionsResponse{Events: s.events, IndexedHeight: 999}), nil
}

func startStorefront(t *testing.T, expectedCursor string, events ...*remintv1.Event) string {
	_, handler := remintv1connect.NewStorefrontServiceHandler(&scriptedStorefront{expectedCursor: expectedCursor, events: events})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

// sealTransfers seals one transfer of account 1 in each of the heights 2 to 4.
func sealTransfers(t *testing.T, ledger *ledgertest.Ledger) (events []*remintv1.Event) {
	signer := openClient(t, ledger)
	for amount := range uint64(3) {
		raw := signOperation(t, signer, 1, client.Transfer(2, amount)).Bytes()
		events = append(events, &remintv1.Event{Transaction: raw, Outcome: &remintv1.SealedOutcome{Receipt: ledger.Seal(raw)[0]}})
	}
	return events
}

func TestStreamResumesAfterTheLastVerifiedEvent(t *testing.T) {
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	c := openClient(t, ledger, startStorefront(t, "0", events[0], events[0]), startStorefront(t, "2.0.0", events[1:]...))
	var amounts []uint64
	errComplete := errors.New("complete")
	err := c.StreamEvents(makeContext(t), "0", client.EventFilter{}, func(event client.Event) error {
		if amounts = append(amounts, event.Operation.Amount); len(amounts) == len(events) {
			return errComplete
		}
		return nil
	})
	if !errors.Is(err, errComplete) || !slices.Equal(amounts, []uint64{0, 1, 2}) {
		t.Fatalf("amounts %v, expected each transfer once; error: %v", amounts, err)
	}
}

func TestForgedHistoriesAreRejected(t *testing.T) {
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	for name, test := range map[string]struct {
		account uint64
		events  []*remintv1.Event
	}{
		"another account":   {3, events[:1]},
		"ascending order":   {1, events},
		"another's receipt": {1, []*remintv1.Event{{Transaction: events[0].Transaction, Outcome: events[1].Outcome}}},
		"empty event":       {1, []*remintv1.Event{{}}},
	} {
		c := openClient(t, ledger, startStorefront(t, "", test.events...))
		if _, err := c.ListTransactions(makeContext(t), test.account, client.PageRequest{}); !errors.Is(err, client.ErrInvalidProof) {
			t.Errorf("%s: error %v, expected ErrInvalidProof", name, err)
		}
	}
}
