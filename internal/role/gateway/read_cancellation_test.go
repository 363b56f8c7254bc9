package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/role/gateway"
)

func TestPastReadEndsWhenItsCallerLeaves(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	n.finishGatewayWork()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	searchCount := 0
	g.ObserveWriteSearches(func() {
		if searchCount++; searchCount == 3 {
			cancel()
		}
	})
	body := `{"height":0,"queries":[` + strings.Repeat(`{"account":1},`, 1023) + `{"account":1}]}`
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, remintv1connect.LedgerServiceReadProcedure, strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	response := httptest.NewRecorder()
	g.Handler().ServeHTTP(response, request)
	require.Equal(t, 3, searchCount)
	require.Contains(t, response.Body.String(), "canceled")
}
