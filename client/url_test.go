package client_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

func TestRequestsHaveEveryPartOfTheURLAndErrorsNoSecret(t *testing.T) {
	ledger := ledgertest.New()
	mux := http.NewServeMux()
	mux.Handle("/", ledger.NewHandler(ledgertest.Faults{}))
	mux.HandleFunc(protocol.DiagnosisPath, func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write([]byte("{}")) })
	proxy := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if user, password, _ := request.BasicAuth(); user != "user" || password != "secret/" || request.URL.RawQuery != "token=secret" {
			writer.WriteHeader(http.StatusUnauthorized)
			return
		}
		http.StripPrefix("/prefix", mux).ServeHTTP(writer, request)
	}))
	proxy.Start()
	t.Cleanup(proxy.Close)
	address := strings.Replace(proxy.URL, "http://", "HTTP://user:secret%2F@", 1) + "/prefix/?token=secret#fragment"
	c := openClient(t, ledger, address)
	submitExpecting(t, c, signOperation(t, c, 1, client.Transfer(2, 1)), client.StatusOK, "")
	status, err := c.GetStatus(makeContext(t))
	require.NoError(t, err)
	require.Equal(t, proxy.URL+"/prefix", status.Gateway)
	for _, gatewayURL := range []string{address, status.Gateway} {
		_, err = c.GetDiagnosis(makeContext(t), gatewayURL)
		require.NoError(t, err)
	}

	proxy.CloseClientConnections()
	proxy.Close()
	_, receiptErr := c.GetReceipt(makeContext(t), client.Hash{1})
	_, diagnosisErr := c.GetDiagnosis(makeContext(t), address)
	for _, err := range []error{receiptErr, diagnosisErr} {
		require.ErrorContains(t, err, proxy.URL)
		require.NotContains(t, err.Error(), "secret")
	}
}
