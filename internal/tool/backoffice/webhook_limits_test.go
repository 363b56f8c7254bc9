//go:build linux

package backoffice

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

func TestLargeEventsBlockNoEndpoint(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	index, receivers := n.newIndex(server), map[string]*receiver{}
	// The first must get no larger message, and the second answers one with 413.
	for name, limit := range map[string]int64{"usual": 64_000, "small": 8000} {
		receivers[name] = startReceiver(t, acceptAll)
		limiter := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.ContentLength <= limit {
				receivers[name].Config.Handler.ServeHTTP(writer, request)
			} else if assert.Equal(t, "small", name) {
				_, _ = io.Copy(io.Discard, request.Body)
				writer.WriteHeader(http.StatusRequestEntityTooLarge)
			}
		}))
		t.Cleanup(limiter.Close)
		index.Endpoints = append(index.Endpoints, makeEndpoint(t, name, limiter.URL, ""))
	}
	n.startIndex(index)
	server.WaitUntil("count(*) = 2 FROM webhooks")
	n.sealBlock(func(uint64) (transactions []protocol.RawTransaction) {
		for range 80 {
			transactions = append(transactions, n.signOperation(1, market.Operation{Kind: market.CreateDrop, Drop: 9, Supply: 1, Metadata: bytes.Repeat([]byte("<"), 512)}))
		}
		return transactions
	})
	n.waitUntilIndexed(server)
	for name, endpoint := range receivers {
		endpoint.requireEvents(t, server, name, "true")
		require.Len(t, endpoint.events, 80)
	}
}

func TestEndpointBeginsAtThePresent(t *testing.T) {
	t.Parallel()
	n, server := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t)
	first, second := startReceiver(t, acceptAll), startReceiver(t, acceptAll)
	n.sealOperations(1, client.Transfer(2, 1))
	n.isCatchingUp.Store(true)
	index := n.newIndex(server)
	index.Endpoints = []Endpoint{makeEndpoint(t, "first", first.URL, "")}
	log := captureLog(index)
	stop := n.startIndex(index)
	log.waitForText(t, "no gateway is ready")
	n.sealOperations(1, client.Transfer(2, 2))
	n.isCatchingUp.Store(false)
	n.waitUntilIndexed(server)
	stop()

	// The second endpoint is added to an index that has been stopped for a minute.
	n.blockTime = n.blockTime.Add(time.Minute)
	n.sealOperations(1, client.Transfer(2, 3))
	index.Endpoints = append(index.Endpoints, makeEndpoint(t, "second", second.URL, ""))
	n.startIndex(index)
	server.WaitUntil("count(*) = 2 FROM webhooks")
	n.sealOperations(1, client.Transfer(2, 4))
	n.waitUntilIndexed(server)
	first.requireEvents(t, server, "first", "fields->>'amount' >= '3'")
	second.requireEvents(t, server, "second", "fields->>'amount' = '4'")
}

func TestRetryLeavesADeadHTTP2Connection(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { assert.Equal(t, 2, request.ProtoMajor) }))
	receiver.EnableHTTP2 = true
	receiver.StartTLS()
	defer receiver.Close()
	defer receiver.CloseClientConnections()
	var generation atomic.Int64
	sender, endpoint := newWebhookClient(), makeEndpoint(t, "shop", receiver.URL, "")
	sender.transport.TLSClientConfig = receiver.Client().Transport.(*http.Transport).TLSClientConfig
	sender.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return silentConnection{connection, generation.Load(), &generation}, err
	}
	require.Nil(t, sender.postMessage(t.Context(), &endpoint, message{}))
	generation.Add(1)
	sender.timeout = 100 * time.Millisecond
	require.NotNil(t, sender.postMessage(t.Context(), &endpoint, message{}))
	sender.timeout = deliveryTimeout
	require.Nil(t, sender.postMessage(t.Context(), &endpoint, message{}))
}

func TestStatus101IsAFailure(t *testing.T) {
	t.Parallel()
	receiver := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		connection, _, err := http.NewResponseController(writer).Hijack()
		if assert.NoError(t, err) {
			defer connection.Close()
			_, _ = io.WriteString(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: other\r\n\r\n")
			assert.NoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
			_, err = io.Copy(io.Discard, connection)
			assert.NoError(t, err, "the sender must close the connection")
		}
	}))
	defer receiver.Close()
	endpoint := makeEndpoint(t, "shop", receiver.URL, "")
	require.Equal(t, http.StatusSwitchingProtocols, newWebhookClient().postMessage(t.Context(), &endpoint, message{}).status)
}
