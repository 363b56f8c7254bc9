//go:build linux

package test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// isGatewayVerified reports whether a handshake with the gateway succeeds under the CA in directory.
func (n *network) isGatewayVerified(directory string) bool {
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(readFile(n.T, filepath.Join(directory, "ca.pem")))
	socket, err := tls.Dial("tcp", strings.TrimPrefix(n.Gateways[0], "https://"), &tls.Config{RootCAs: pool})
	return err == nil && socket.Close() == nil
}

func TestPlayersOverTLSAndCertificateRenewal(t *testing.T) {
	const transactionCount = 100
	n := startNetwork(t, singleGateway, nil, "--tls")
	n.restartGateway(nil, 4096)
	n.signalNodes(syscall.SIGHUP, gatewayName)
	for _, flags := range [][]string{{"--players"}, {"--players", "--http1"}} {
		lines, initialCount := makeTransfers(transactionCount), n.sumMetric("remint_api_accepted_connections_total", gatewayName)
		lines[0]["copies"] = 3
		players := n.runTrace(lines, flags...)
		if records := players.readHistory(); records[0].Nonce == records[1].Nonce {
			t.Errorf("%v: two players have nonce=%d, expected independent ones", flags, records[0].Nonce)
		}
		if summary := players.stop(); summary.SealedCount != transactionCount {
			t.Errorf("%v: summary %+v, expected %d sealed transactions", flags, summary, transactionCount)
		}
		if count := n.sumMetric("remint_api_accepted_connections_total", gatewayName) - initialCount; count < transactionCount+2 {
			t.Errorf("%v: %v connections, expected one for each of %d copies", flags, count, transactionCount+2)
		}
	}
	n.checkPromises()

	renewed := n.getPath("renewed")
	runCommand(t, slices.Concat([]string{"network", "generate", "--tls", "--dir", renewed, "--hosts", n.getPath("hosts"), "--cluster-size", "4"}, genesisFlags)...)
	replaceFile := func(name string) {
		require.NoError(t, os.Rename(filepath.Join(renewed, "nodes", gatewayName, name), n.getPath("nodes", gatewayName, name)))
	}
	replaceFile("tls-certificate.pem")
	n.waitUntil("the gateway reports the mismatched key", func() bool { return n.countLogLines("keeping the previous TLS certificate", gatewayName) > 0 })
	if !n.isGatewayVerified(n.directory) || n.isGatewayVerified(renewed) {
		t.Error("the gateway does not serve the previous certificate during the renewal")
	}
	replaceFile("tls-key.pem")
	n.waitUntil("the gateway serves the new certificate", func() bool { return n.isGatewayVerified(renewed) })

	n.waitUntil("the failed handshake is logged", func() bool { return n.countLogLines("TLS handshake error", gatewayName) > 0 })
	n.killNodes(gatewayName)
	for line := range bytes.Lines(readFile(t, n.getLogPath(gatewayName))) {
		if !json.Valid(line) {
			t.Errorf("--log-json wrote the line %q", line)
		}
	}
}
