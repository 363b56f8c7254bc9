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

// nginxConfig takes the location block of docs/operations.md, and otherwise only keeps nginx's files in its prefix.
const nginxConfig = `
daemon off; master_process off; pid nginx.pid; error_log stderr;
events {}
http {
	access_log off;
	client_body_temp_path body; proxy_temp_path proxy; fastcgi_temp_path fastcgi; uwsgi_temp_path uwsgi; scgi_temp_path scgi;
	server {
		listen %s;
		%s
	}
}`

// startNginx returns the URL of a reverse proxy for the first gateway.
func (n *network) startNginx(port int) string {
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	_, location, _ := strings.Cut(string(readFile(n.T, "../docs/operations.md")), "```nginx")
	location, _, _ = strings.Cut(location, "```")
	const exampleURL = "http://192.0.2.20:9000"
	require.Contains(n.T, location, exampleURL)
	location = strings.Replace(location, exampleURL, n.Gateways[0], 1)
	require.NoError(n.T, os.WriteFile(n.getPath("nginx.conf"), fmt.Appendf(nil, nginxConfig, address, location), 0o600))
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
