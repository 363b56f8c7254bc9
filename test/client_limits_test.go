//go:build linux

package test

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

const gatewayName = "gateway-0"

// singleGateway is the smallest network. Its clients cannot fail over.
var singleGateway = topology{"collector=4 consensus=4 verifier=4 gateway=1", 4, 4, 1}

// restartGateway restarts gatewayName with settings in its config.json, and with RLIMIT_NOFILE=descriptorLimit.
func (n *network) restartGateway(settings map[string]any, descriptorLimit int) {
	n.Helper()
	n.killNodes(gatewayName)
	path := n.getPath("nodes", gatewayName, "config.json")
	config := decodeJSON[map[string]any](n.T, readFile(n.T, path))
	maps.Copy(config, settings)
	text, err := json.Marshal(config)
	require.NoError(n.T, err)
	require.NoError(n.T, os.WriteFile(path, text, 0o600))
	require.NoError(n.T, os.Remove(n.getLogPath(gatewayName)))
	command := newCommand(context.Background(), "node", "--dir", n.getPath("nodes", gatewayName), "--log-json", "--log-level=debug")
	command.Path, command.Args = "/bin/sh", append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$0" "$@"`, descriptorLimit)}, command.Args...)
	n.running[gatewayName] = startProcess(n.T, command, n.getLogPath(gatewayName))
	n.waitUntilReady(gatewayName)
}

func (n *network) openClient(urls ...string) (context.Context, *client.Client) {
	ledger, err := client.New(readFile(n.T, n.getPath("genesis.json")), client.Config{Gateways: urls})
	require.NoError(n.T, err)
	ctx, cancel := context.WithTimeout(n.Context(), waitTimeout)
	n.Cleanup(func() {
		cancel()
		ledger.Close()
	})
	return ctx, ledger
}

// makeDialer connects from the loopback address 127.1.0.sourceIndex.
func makeDialer(sourceIndex byte) *net.Dialer {
	return &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, 0, sourceIndex)}}
}

func (p *process) readPeakMemoryMiB(t *testing.T) int {
	var kibibytes int
	_, text, _ := strings.Cut(string(readFile(t, fmt.Sprintf("/proc/%d/status", p.command.Process.Pid))), "VmHWM:")
	_, err := fmt.Sscan(text, &kibibytes)
	require.NoError(t, err)
	return kibibytes >> 10
}

// requestUnreadPages requests requestCount full pages of account 0's history over HTTP/2, with a receive
// window of one byte, and reads none. It returns the number that the gateway began to send.
func (n *network) requestUnreadPages(sourceIndex byte, requestCount int) int64 {
	transport := &http.Transport{Protocols: new(http.Protocols), DialContext: makeDialer(sourceIndex).DialContext, HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 1}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	var group errgroup.Group
	var admittedCount atomic.Int64
	group.SetLimit(16)
	for range requestCount {
		group.Go(func() error {
			request, err := http.NewRequestWithContext(n.Context(), http.MethodPost, n.Gateways[0]+"/remint.v1.StorefrontService/ListTransactions",
				strings.NewReader(`{"withReceipts": true, "page": {"limit": 256}}`))
			if err != nil {
				return err
			}
			request.Header.Set("Content-Type", "application/json")
			//nolint:bodyclose // The response stays unread until the end of the test.
			if response, err := transport.RoundTrip(request); err == nil && response.StatusCode == http.StatusOK {
				admittedCount.Add(1)
			}
			return nil
		})
	}
	require.NoError(n.T, group.Wait())
	return admittedCount.Load()
}

func TestClientsCannotExhaustAGateway(t *testing.T) {
	const budgetMiB, descriptorLimit, requestCount, maxGoroutineCount = 128, 2048, 5000, 3000
	n := startNetwork(t, singleGateway, nil)
	n.restartGateway(map[string]any{"client_memory_mib": budgetMiB}, descriptorLimit)
	n.runTrace(makeTransfers(300))
	initialMiB := n.running[gatewayName].readPeakMemoryMiB(t)

	for sourceIndex := range byte(2) {
		if admittedCount := n.requestUnreadPages(1+sourceIndex, requestCount); admittedCount == 0 {
			t.Fatal("no page was sent, so none holds memory")
		}
	}
	for range 2 * descriptorLimit {
		socket, err := makeDialer(3).DialContext(t.Context(), "tcp", strings.TrimPrefix(n.Gateways[0], "http://"))
		require.NoError(t, err)
		defer socket.Close()
	}
	n.waitForMetric("remint_api_refused_connections_total", 0, gatewayName)
	if count := n.sumMetric("go_goroutines", gatewayName); count > maxGoroutineCount {
		t.Errorf("the gateway has %v goroutines, expected at most %d", count, maxGoroutineCount)
	}

	ctx, ledger := n.openClient(n.Gateways...)
	// The gateway drops unread responses after 60 s, so a later answer would prove nothing.
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	_, err := ledger.ListTransactions(ctx, 0, client.PageRequest{})
	require.NoError(t, err)
	n.requireNoRefusal()
	// Garbage doubles the live heap.
	peakMiB := n.running[gatewayName].readPeakMemoryMiB(t)
	if t.Logf("peak memory rose from %d to %d MiB", initialMiB, peakMiB); peakMiB > initialMiB+2*budgetMiB {
		t.Errorf("expected a rise of at most twice client_memory_mib=%d", budgetMiB)
	}
	if count := n.countLogLines("too many open files", gatewayName); count > 0 {
		t.Errorf("the gateway lacked a descriptor %d times, expected 0", count)
	}
}
