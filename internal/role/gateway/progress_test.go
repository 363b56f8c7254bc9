package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/role/gateway"
)

func TestRefusalOfAQuotaHasTheProgress(t *testing.T) {
	g := newNetwork(t, keyedAccountCount).addGateway(gateway.Start)
	request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/remint.v1.LedgerService/GetStatus", strings.NewReader("{}"))
	request.Header.Set("Content-Type", "application/json")
	// The values share one string, and count as 16 GiB.
	request.Header["Padding"] = slices.Repeat([]string{strings.Repeat("x", 1<<20)}, 16<<10)
	recorder := httptest.NewRecorder()
	g.Handler().ServeHTTP(recorder, request)
	require.Contains(t, recorder.Body.String(), "resource_exhausted")
	require.NotNil(t, remintv1.ParseProgress(recorder.Header()))
}
