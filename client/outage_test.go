package client_test

import (
	"context"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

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
