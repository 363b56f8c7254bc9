package client_test

import (
	"context"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// tunnelTarget is the address of the latest CONNECT request to the proxy in HTTPS_PROXY.
var tunnelTarget atomic.Value

// TestMain sets HTTPS_PROXY, which net/http reads once per process and does not apply to 127.0.0.1.
func TestMain(m *testing.M) {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		tunnelTarget.Store(request.Host)
		writer.WriteHeader(http.StatusForbidden)
	}))
	defer proxy.Close()
	for name, value := range map[string]string{"HTTPS_PROXY": proxy.URL, "NO_PROXY": "", "no_proxy": ""} {
		_ = os.Setenv(name, value)
	}
	m.Run()
}

func TestClientUsesTheProxyOfTheEnvironment(t *testing.T) {
	ledger := ledgertest.New()
	// net/http exempts only the lower-case name from proxies.
	address := strings.Replace(startGateway(t, ledger, ledgertest.Faults{}), "http://127.0.0.1", "LOCALHOST", 1)
	if _, err := openClient(t, ledger, "https://"+address).GetStatus(makeContext(t)); err == nil || tunnelTarget.Load() != address {
		t.Errorf("error %v and a tunnel to %v, expected a refused tunnel to %s", err, tunnelTarget.Load(), address)
	}
}

func TestNewClientSubmitsWithOneRequestOverEachProtocol(t *testing.T) {
	for name, test := range map[string]struct {
		hasTLS        bool
		expectedMajor int
	}{"h2c": {false, 2}, "HTTP/1.1": {false, 1}, "h2": {true, 2}, "HTTP/1.1 with TLS": {true, 1}} {
		t.Run(name, func(t *testing.T) {
			ledger, config := ledgertest.New(), client.Config{RootCAs: x509.NewCertPool()}
			var requestCount atomic.Int64
			handler := ledger.NewHandler(ledgertest.Faults{})
			server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPost {
					if requestCount.Add(1); request.ProtoMajor != test.expectedMajor {
						t.Errorf("protocol %s, expected HTTP/%d", request.Proto, test.expectedMajor)
					}
				}
				handler.ServeHTTP(writer, request)
			}))
			server.Config.Protocols.SetUnencryptedHTTP2(test.expectedMajor == 2)
			if test.hasTLS {
				server.Config.Protocols, server.EnableHTTP2 = nil, test.expectedMajor == 2
				server.StartTLS()
				config.RootCAs.AddCert(server.Certificate())
			} else {
				server.Start()
			}
			defer server.Close()
			config.Gateways = []string{server.URL}
			submitTransfer(makeContext(t), t, ledger, config)
			if requestCount.Load() != 1 {
				t.Errorf("requestCount=%d, expected 1", requestCount.Load())
			}
		})
	}
}

func submitTransfer(ctx context.Context, t *testing.T, ledger *ledgertest.Ledger, config client.Config) {
	c, err := client.New(ledger.GenesisFile, config)
	require.NoError(t, err)
	defer c.Close()
	key, err := c.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	_, _, err = c.SubmitOperation(ctx, 1, key, client.Transfer(2, 1))
	require.NoError(t, err)
}
