package client_test

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestEventStreamReportsFailuresWhileItRetries(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startFailingGateway(t, ledger.NewHandler(ledgertest.Faults{}), "/StreamEvents", connect.CodeUnavailable, 1000))
	ctx, cancel := context.WithCancelCause(makeContext(t))
	defer cancel(nil)
	err := c.StreamEventsWithOptions(ctx, "0", client.EventFilter{}, client.StreamOptions{OnFailure: cancel}, func(client.Event) error { return nil })
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, context.Cause(ctx), "scripted failure")
}

func TestArchiveOutageIsNotStaleness(t *testing.T) {
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		outage := connect.NewError(connect.CodeUnavailable, errors.New("the archive is unavailable"))
		outage.Meta().Set(remintv1.OutageHeader, "archive")
		_ = connect.NewErrorWriter().Write(writer, request, outage)
	}))
	server.Start()
	t.Cleanup(server.Close)
	_, err := openClient(t, ledgertest.New(), server.URL).GetReceipt(makeContext(t), client.Hash{1})
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrStale)
}
