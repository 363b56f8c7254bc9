//go:build linux

package test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

var runsNginx = flag.Bool("nginx", false, "also test the clients through nginx; with -typescript, the SDK too, after npm ci")

// nginxConfig takes deploy/nginx.conf, and otherwise only keeps nginx's files in its prefix.
const nginxConfig = `
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	log_format cache '$request_method $upstream_cache_status'; access_log access.log cache;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	%s
}`

// startNginx returns the URL of a reverse proxy for the first gateway.
func (n *network) startNginx(port int) string {
	address, site := net.JoinHostPort("127.0.0.1", strconv.Itoa(port)), string(readFile(n.T, "../deploy/nginx.conf"))
	for example, value := range map[string]string{
		"192.0.2.20:9000": strings.TrimPrefix(n.Gateways[0], "http://"), "listen 80": "listen " + address, "/var/cache/nginx/remint": "cache",
	} {
		require.Contains(n.T, site, example)
		site = strings.Replace(site, example, value, 1)
	}
	require.NoError(n.T, os.WriteFile(n.getPath("nginx.conf"), fmt.Appendf(nil, nginxConfig, site), 0o600))
	command := exec.Command("nginx", "-p", n.directory, "-c", "nginx.conf")
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	startProcess(n.T, command, n.getPath("nginx.log"))
	n.waitForStatus("nginx forwards requests", func(networkStatus) bool { return true }, "--gateway", "http://"+address)
	return "http://" + address
}

// isEventStreamAdmitted opens a stream from 127.1.0.sourceIndex that claims to be from 127.1.0.2, and leaves it open.
func (n *network) isEventStreamAdmitted(url string, sourceIndex byte) bool {
	request, err := http.NewRequestWithContext(n.Context(), http.MethodPost, url+"/remint.v1.StorefrontService/StreamEvents", strings.NewReader("\x00\x00\x00\x00\x00"))
	require.NoError(n.T, err)
	request.Header = http.Header{"Content-Type": {"application/connect+proto"}, "X-Forwarded-For": {"127.1.0.2"}}
	response, err := (&http.Transport{DialContext: makeDialer(sourceIndex).DialContext}).RoundTrip(request)
	require.NoError(n.T, err)
	n.Cleanup(func() { _ = response.Body.Close() })
	var envelopeFlags [1]byte
	_, err = io.ReadFull(response.Body, envelopeFlags[:])
	require.NoError(n.T, err)
	return envelopeFlags[0] == 0
}

// checkCachedReads reads one drop through the cache at url, from new clients and from one that changes it.
func (n *network) checkCachedReads(url string) {
	const drop, readerCount = 77, 20
	countHits := func() int { return strings.Count(string(readFile(n.T, n.getPath("access.log"))), "GET HIT") }
	ctx, writer := n.openClient(url)
	absent, err := writer.Read(ctx, client.QueryDrop(drop))
	require.NoError(n.T, err)
	require.Nil(n.T, absent.Drop)
	_, reader := n.openClient(url)
	n.waitUntil("the cache serves a latest value", func() bool {
		_, err := reader.Read(ctx, client.QueryDrop(drop))
		require.NoError(n.T, err)
		return countHits() > 0
	})

	key, err := writer.DeriveDevelopmentKey(3)
	require.NoError(n.T, err)
	_, _, err = writer.SubmitOperation(ctx, 3, key, client.CreateDrop(drop, client.DropTerms{Supply: 10, Price: 1}))
	require.NoError(n.T, err)
	created, err := writer.Read(ctx, client.QueryDrop(drop))
	require.NoError(n.T, err)
	require.NotNil(n.T, created.Drop, "the client's own write")
	require.Zero(n.T, created.Trace.FailureCount)

	hitCount, proofCount := countHits(), n.sumMetric("remint_gateway_reads_total", "gateway-0")
	var firstProofCount float64
	for index := range readerCount {
		_, reader := n.openClient(url)
		past, err := reader.Read(ctx, client.QueryDrop(drop).AtHeight(created.Height))
		require.NoError(n.T, err)
		require.Equal(n.T, created.Drop, past.Drop)
		if index == 0 {
			firstProofCount = n.sumMetric("remint_gateway_reads_total", "gateway-0")
		}
	}
	require.Greater(n.T, firstProofCount, proofCount)
	require.Equal(n.T, firstProofCount, n.sumMetric("remint_gateway_reads_total", "gateway-0"), "keys that the gateway has proven")
	n.waitUntil("nginx has logged its hits", func() bool { return countHits() >= hitCount+readerCount-1 })
}

func TestClientsThroughNginx(t *testing.T) {
	if !*runsNginx {
		t.Skip("needs -nginx")
	}
	directory, basePort := reserveResources(t, singleGateway.slotCount)
	sdkDirectoryMutex.Lock()
	defer sdkDirectoryMutex.Unlock()
	n := newNetwork(t, directory)
	n.generateAndStart(singleGateway, basePort+1, nil)
	n.restartGateway(map[string]any{"trusted_proxies": []string{"127.0.0.1"}}, 4096)
	url := n.startNginx(basePort)

	const maxClientStreams = 64
	for index := range maxClientStreams + 1 {
		if isAdmitted := n.isEventStreamAdmitted(url, 1); isAdmitted != (index < maxClientStreams) {
			t.Fatalf("stream %d of one address has isAdmitted=%t, expected a limit of %d", index, isAdmitted, maxClientStreams)
		}
	}
	if !n.isEventStreamAdmitted(url, 2) {
		t.Fatal("a second address behind the proxy shares the limit of the first")
	}

	// A gateway accepts requests of this size, which nginx refuses by default.
	largeRequest := strings.NewReader("{}" + strings.Repeat(" ", 1500<<10))
	response, err := monitorClient.Post(url+"/remint.v1.LedgerService/GetStatus", "application/json", largeRequest)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	n.checkCachedReads(url)
	ctx, ledger := n.openClient(url)
	key, err := ledger.DeriveDevelopmentKey(1)
	require.NoError(t, err)
	status, err := ledger.GetStatus(ctx)
	require.NoError(t, err)
	submitTransfer := func() error {
		_, _, err := ledger.SubmitOperation(ctx, 1, key, client.Transfer(2, 1))
		return err
	}
	require.NoError(t, submitTransfer())
	// Each event causes the next, so the stream must deliver it while it is open.
	eventCount := 0
	if err := ledger.StreamEvents(ctx, fmt.Sprint(status.SealedHeight), client.EventFilter{}, func(client.Event) error {
		if eventCount++; eventCount == 3 {
			return io.EOF
		}
		return submitTransfer()
	}); !errors.Is(err, io.EOF) {
		t.Fatalf("the event stream ended after %d events with %v, expected 3", eventCount, err)
	}
	for _, flags := range [][]string{{"--gateway", url}, {"--gateway", url, "--players"}} {
		if summary := n.runTrace(makeTransfers(100), flags...).stop(); summary.SealedCount != 100 {
			t.Errorf("%v: summary %+v, expected 100 sealed transactions", flags, summary)
		}
	}
	runCommand(t, "audit", "--dir", n.directory, "--gateway", url)

	if *runsTypeScript {
		command := exec.CommandContext(ctx, "node", "--import", "tsx", "test/proxy.ts", n.getPath("genesis.json"), url)
		command.Dir = "../sdk"
		if output, err := command.CombinedOutput(); err != nil {
			t.Errorf("the SDK failed through nginx: %v\n%s", err, output)
		}
	}
}
