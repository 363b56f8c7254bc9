package launch

import (
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitingProcessReportsItsReason(t *testing.T) {
	const reason = "the network requires rules version 9"
	handler := newWaitingHandler(errors.New(reason)).ServeHTTP
	require.HTTPSuccess(t, handler, http.MethodGet, "/healthz", nil)
	require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "remint_rules_unsupported 1")
	require.HTTPBodyContains(t, handler, http.MethodGet, "/metrics", nil, "remint_serving 0")
	for _, path := range []string{"/startupz", "/servingz", "/readyz"} {
		require.HTTPStatusCode(t, handler, http.MethodGet, path, nil, http.StatusServiceUnavailable)
		require.HTTPBodyContains(t, handler, http.MethodGet, path, nil, reason)
	}
}
