//go:build linux

package test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMalformedInputLeavesNodesRunning(t *testing.T) {
	n := startLoadedNetwork(t)
	noise := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	// The second input starts like a TLS handshake.
	inputs := [][]byte{noise, append([]byte{0x16, 0x03, 0x01, 0x02, 0x00, 0x01}, noise[:1000]...)}
	for _, name := range n.listNodes() {
		config := decodeJSON[struct{ Listen string }](t, readFile(t, n.getPath("nodes", name, "config.json")))
		for _, input := range inputs {
			connection, err := net.Dial("tcp", config.Listen)
			require.NoError(t, err)
			require.NoError(t, connection.SetDeadline(time.Now().Add(waitTimeout)))
			// A reset is as good an answer as an end of file, so only a timeout is an error.
			_, _ = connection.Write(input)
			_, err = io.Copy(io.Discard, connection)
			if errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("%s kept a connection open for %s after malformed bytes", name, waitTimeout)
			}
			_ = connection.Close()
		}
	}
	for _, method := range []string{"Read", "GetReceipt"} {
		for contentType, body := range map[string][]byte{"application/proto": noise[:1000], "application/json": []byte(`{"queries":[{"account":-1}],"transactionId":"?"}`)} {
			response, err := monitorClient.Post(n.Gateways[0]+"/remint.v1.LedgerService/"+method, contentType, bytes.NewReader(body))
			require.NoError(t, err)
			if _ = response.Body.Close(); response.StatusCode != http.StatusBadRequest {
				t.Errorf("%s with a malformed %s body has status %d, expected %d", method, contentType, response.StatusCode, http.StatusBadRequest)
			}
		}
	}
	n.requireSealing()
	n.checkPromises()
}
