//go:build linux

package backoffice

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standardwebhooks "github.com/standard-webhooks/standard-webhooks/libraries/go"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/postgrestest"
)

func makeSecret(character string) string {
	return "whsec_" + base64.StdEncoding.EncodeToString([]byte(strings.Repeat(character, 32)))
}

func parseEndpoints(t *testing.T, text string) ([]Endpoint, error) {
	path := filepath.Join(t.TempDir(), "webhooks.json")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadEndpoints(path)
}

// receiver is an endpoint that verifies each message with the standard's library.
type receiver struct {
	*httptest.Server
	mutex sync.Mutex
	// selectStatus gets the number of earlier attempts.
	selectStatus func(attemptCount int) int
	attemptIDs   []string
	// events holds those of the acknowledged messages, without repeated messages.
	events      []map[string]any
	acceptedIDs []string
}

func startReceiver(t *testing.T, selectStatus func(attemptCount int) int) *receiver {
	r := &receiver{selectStatus: selectStatus}
	verifier, err := standardwebhooks.NewWebhook(makeSecret("b"))
	require.NoError(t, err)
	r.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		if err != nil {
			return
		}
		var payload struct {
			Data struct{ Events []map[string]any }
		}
		assert.NoError(t, verifier.Verify(body, request.Header))
		assert.NoError(t, json.Unmarshal(body, &payload))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		id, status := request.Header.Get("webhook-id"), r.selectStatus(len(r.attemptIDs))
		if r.attemptIDs = append(r.attemptIDs, id); status == http.StatusNoContent && !slices.Contains(r.acceptedIDs, id) {
			r.events, r.acceptedIDs = append(r.events, payload.Data.Events...), append(r.acceptedIDs, id)
		}
		writer.Header().Set("Location", "/moved")
		writer.WriteHeader(status)
	}))
	t.Cleanup(r.Close)
	return r
}

func acceptAll(int) int { return http.StatusNoContent }

func makeEndpoint(t *testing.T, name, url, furtherMembers string) Endpoint {
	endpoints, err := parseEndpoints(t, fmt.Sprintf(`[{"name": %q, "url": %q, "secrets": [%q, %q] %s}]`, name, url, makeSecret("a"), makeSecret("b"), furtherMembers))
	require.NoError(t, err)
	return endpoints[0]
}

// waitForEvents waits until the endpoint with name has acknowledged every height, and returns the locations of its events.
func (r *receiver) waitForEvents(server *postgrestest.Server, name string) (received []string) {
	server.WaitUntil("(webhooks.height, position) = (progress.height, $1) AND isempty(late_heights) FROM webhooks, progress WHERE name = $2", math.MaxInt32, name)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, event := range r.events {
		received = append(received, fmt.Sprint(event["height"], "|", event["position"]))
	}
	return received
}

// requireEvents compares the result of waitForEvents with the events that satisfy condition.
func (r *receiver) requireEvents(t *testing.T, server *postgrestest.Server, name, condition string) {
	t.Helper()
	received := r.waitForEvents(server, name)
	require.Equal(t, server.Query("SELECT height, position FROM events WHERE "+condition+" ORDER BY 1, 2"), received)
}

func TestWebhooksArriveInOrderThroughFailures(t *testing.T) {
	t.Parallel()
	load, server := newMarketTraffic(t, 6), postgrestest.Start(t)
	startHeight, failures := load.height, []int{2: 500, 3: 302, 7: 410, 20: 429}
	unreliable := startReceiver(t, func(attemptCount int) int {
		if attemptCount < len(failures) && failures[attemptCount] != 0 {
			return failures[attemptCount]
		}
		return http.StatusNoContent
	})
	filtered, closed, release := startReceiver(t, acceptAll), startReceiver(t, acceptAll), make(chan struct{})
	hanging := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { <-release }))
	defer hanging.Close()
	defer close(release)
	closed.Close()
	index := load.newIndex(server)
	log := captureLog(index)
	index.Endpoints = []Endpoint{
		makeEndpoint(t, "unreliable", unreliable.URL, `, "max_events": 7`), makeEndpoint(t, "filtered", filtered.URL, `, "ops": ["buy_item", "place_bid"]`),
		makeEndpoint(t, "closed", closed.URL+"/hunter2?token=hunter2", ""), makeEndpoint(t, "hanging", hanging.URL, ""),
	}
	stop := load.startIndex(index)
	server.WaitUntil("count(*) = 4 FROM webhooks")
	for range 4 {
		stopNext := load.startIndex(index)
		load.sealRandomBlocks(10)
		load.waitUntilIndexed(server)
		stop()
		stop = stopNext
	}
	unreliable.requireEvents(t, server, "unreliable", fmt.Sprint("height > ", startHeight))
	filtered.requireEvents(t, server, "filtered", "op IN ('buy_item', 'place_bid')")
	for attempt, status := range failures {
		if status != 0 {
			require.Equal(t, unreliable.attemptIDs[attempt], unreliable.attemptIDs[attempt+1])
		}
	}
	server.WaitUntil("height = $1 AND last_error LIKE '%refused%' FROM webhooks WHERE name = 'closed'", startHeight)
	require.NotContains(t, log.String(), "hunter2")
}

// The test holds the sender's lock, so the writer indexes new heights before the sender begins.
func TestEndpointAddedAtARestartGetsEveryLaterEvent(t *testing.T) {
	t.Parallel()
	load, server, endpoint := newMarketTraffic(t, 6), postgrestest.Start(t), startReceiver(t, acceptAll)
	stop := load.startIndex(load.newIndex(server))
	load.waitUntilIndexed(server)
	stop()
	startHeight, index := load.height, load.newIndex(server)
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, "")}
	require.NoError(t, index.Database.withConnection(t.Context(), func(connection *session) error {
		require.NoError(t, waitForLock(t.Context(), connection, index.Logger, "webhook shop"))
		load.startIndex(index)
		load.sealRandomBlocks(3)
		load.waitUntilIndexed(server)
		return nil
	}))
	endpoint.requireEvents(t, server, "shop", fmt.Sprint("height > ", startHeight))
	require.NotEmpty(t, endpoint.events)
}

func TestWebhookPayloadAndReplay(t *testing.T) {
	t.Parallel()
	n, server, endpoint := newNetwork(t, withRules(protocol.LatestRules)), postgrestest.Start(t), startReceiver(t, acceptAll)
	n.sealOperations(1, client.CreateDrop(math.MaxUint64, client.DropTerms{Supply: 5, Price: 10}))
	index := n.newIndex(server)
	index.Endpoints = []Endpoint{makeEndpoint(t, "shop", endpoint.URL, `, "max_events": 1`)}
	n.startIndex(index)
	server.WaitUntil("count(*) = 1 FROM webhooks")
	n.sealOperations(2, client.BuyDrop(math.MaxUint64, 10))
	n.waitUntilIndexed(server)
	endpoint.requireEvents(t, server, "shop", "op = 'buy_drop'")
	stored := strings.Split(server.Query("SELECT time_ms, encode(transaction_id, 'hex'), nonce FROM events WHERE op = 'buy_drop'")[0], "|")
	actual, err := json.Marshal(endpoint.events[0])
	require.NoError(t, err)
	require.JSONEq(t, fmt.Sprintf(`{"height": "3", "position": "0", "time_ms": %q, "transaction_id": %q, "account": "2", "nonce": %q, "fee": "1",
		"op": "buy_drop", "drop_id": "18446744073709551615", "serial": "0", "allocated": "0", "fields": {"drop": "18446744073709551615", "max_price": "10"},
		"sale": {"buyer": "2", "seller": "1", "price": "10", "proceeds": "10", "creator": "1", "royalty": "0", "marketplace_fee": "0"}}`,
		stored[0], stored[1], stored[2]), string(actual))

	endpoint.events, endpoint.acceptedIDs = nil, nil
	server.Query("UPDATE webhooks SET height = 0, pending_height = NULL")
	endpoint.requireEvents(t, server, "shop", "true")
}

func TestSignatureEqualsThatOfTheStandardsLibrary(t *testing.T) {
	next, err := newMessage([]messageEvent{{timeMs: 1, encoding: []byte(`{"text": "100%s é"}`)}})
	require.NoError(t, err)
	now := time.Now()
	var expected []string
	for _, secret := range []string{makeSecret("a"), makeSecret("b")} {
		signer, err := standardwebhooks.NewWebhook(secret)
		require.NoError(t, err)
		signature, err := signer.Sign(next.id, now, next.body)
		require.NoError(t, err)
		expected = append(expected, signature)
	}
	header := next.makeHeader(makeEndpoint(t, "shop", "https://shop.example.com", "").keys, now)
	require.Equal(t, strings.Join(expected, " "), header.Get("webhook-signature"))
}

func TestInvalidEndpoints(t *testing.T) {
	valid := fmt.Sprintf(`{"name": "shop", "url": "https://shop.example.com", "secrets": [%q]}`, makeSecret("a"))
	replace := func(old, replacement string) string { return "[" + strings.Replace(valid, old, replacement, 1) + "]" }
	for text, message := range map[string]string{
		"[" + valid + "," + valid + "]":                 "unique name",
		replace("https://", "user:hunter2@"):            "URL is malformed",
		replace("https://", "https://shop:248000/"):     "port is out of range",
		replace(makeSecret("a"), "whsec_hunter2A"):      "secret 0 is malformed",
		replace(`["`+makeSecret("a")+`"]`, "[]"):        "secrets is empty",
		replace(`["`+makeSecret("a")+`"]`, `"hunter2"`): "secrets",
		replace("{", `{"ops": ["buy"],`):                `unknown operation "buy"`,
		replace("{", `{"max_events": 10001,`):           "max_events=10001",
		replace("{", `{"secret": "hunter2",`):           "secret",
	} {
		_, err := parseEndpoints(t, text)
		require.ErrorContains(t, err, message)
		require.NotContains(t, err.Error(), "hunter2")
	}
}
