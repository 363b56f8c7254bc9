package httpguard_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/runtime/httpguard"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/tool/devnet"
)

// startUpgradingServer answers each request with status 101, and keeps its connection open for a minute.
func startUpgradingServer(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		socket, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			return
		}
		defer socket.Close()
		_ = socket.SetDeadline(time.Now().Add(time.Minute))
		_, _ = io.WriteString(socket, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nContent-Type: application/json\r\n\r\n")
		_, _ = io.Copy(io.Discard, socket)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestCallersRejectAnUpgrade(t *testing.T) {
	for name, call := range map[string]func(t *testing.T, url string) error{
		"gateway": func(t *testing.T, url string) error {
			c, err := client.New(ledgertest.New().GenesisFile, client.Config{Gateways: []string{url}})
			require.NoError(t, err)
			defer c.Close()
			_, err = c.GetReceipt(t.Context(), client.Hash{})
			return err
		},
		"object store": func(t *testing.T, url string) error {
			load := func() (objectstore.Credentials, error) {
				return objectstore.Credentials{AccessKeyID: "id", SecretAccessKey: "secret"}, nil
			}
			bucket, err := objectstore.NewBucket(t.Context(), objectstore.BucketConfig{URL: url + "/ledger", LoadCredentials: load})
			require.NoError(t, err)
			_, err = bucket.ReadRange("object", 0, 1)
			return err
		},
		"monitor": func(_ *testing.T, url string) error {
			response, err := devnet.MonitorClient.Get(url)
			if err != nil {
				return err
			}
			return response.Body.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.ErrorIs(t, call(t, startUpgradingServer(t)), httpguard.ErrUpgrade)
		})
	}
}
