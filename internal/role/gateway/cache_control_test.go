package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/role/gateway"
)

func TestOnlyAcceptableAnswersToGetMayBeCached(t *testing.T) {
	n := newNetwork(t, 0)
	ctx, server := n.startServer(n.addGateway(gateway.Start))
	const latestPolicy, fixedPolicy = "public, max-age=0, s-maxage=1", "public, max-age=0, s-maxage=86400"
	for _, c := range []struct {
		method, field, policy string
		status                int
	}{
		{"Read", `"minHeight":1`, latestPolicy, http.StatusOK},
		{"ProveLatest", `"minHeight":1`, latestPolicy, http.StatusOK},
		{"Read", `"height":1`, fixedPolicy, http.StatusOK},
		{"Read", `"minHeight":1000000`, "no-store", http.StatusOK},
		{"ProveLatest", `"minHeight":1000000`, "no-store", http.StatusOK},
		{"Read", `"height":1000000`, "no-store", http.StatusBadRequest},
		{"Read", `"unknown":1`, "no-store", http.StatusBadRequest},
		{"GetReceipt", `"unknown":1`, "no-store", http.StatusMethodNotAllowed},
	} {
		query := url.Values{"encoding": {"json"}, "message": {fmt.Sprintf(`{"queries":[{"drop":1}],%s}`, c.field)}}
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/remint.v1.LedgerService/"+c.method+"?"+query.Encode(), nil)
		require.NoError(t, err)
		response, err := server.Client().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, c.status, response.StatusCode, c)
		require.Equal(t, []string{c.policy}, response.Header.Values("Cache-Control"), c)
		require.Equal(t, "*", response.Header.Get("Access-Control-Allow-Origin"), c)
		require.Empty(t, response.Header.Get("X-Accel-Buffering"), c)
	}
}
