package client

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/ledgertest"
)

// newClientWithSilentGateways returns a Client whose gateways are all silent, and ejected except for the first.
func newClientWithSilentGateways(t *testing.T) *Client {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		<-request.Context().Done()
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	config := Config{SilenceTimeout: 100 * time.Millisecond, TrustLocalClock: true}
	for index := range 5 {
		config.Gateways = append(config.Gateways, server.URL+"/"+strconv.Itoa(index))
	}
	c, err := New(ledgertest.New().GenesisFile, config)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	for _, g := range c.gateways[1:] {
		g.isEjected.Store(true)
	}
	return c
}

func TestCallReturnsToAReadmittedGatewayBeforeTheEjectedOnes(t *testing.T) {
	c := newClientWithSilentGateways(t)
	readmitted, failed := c.gateways[0], c.gateways[1]
	attempts := make(chan *gateway, 1)
	pending := &call[int]{client: c, tried: readmitted.bit | failed.bit, active: failed.bit, enqueue: func(g *gateway) { attempts <- g }}
	pending.retry(failed, errSilent, 0)
	require.Equal(t, readmitted.bit, (<-attempts).bit)
}

func TestFailoverSkipsSilentGatewaysBesideAHealthyOne(t *testing.T) {
	c := newClientWithSilentGateways(t)
	var attempts []gatewaySet
	f := &failover{client: c, isPersistent: true}
	require.NoError(t, f.run(t.Context(), func(_ context.Context, g *connection) error {
		if attempts = append(attempts, g.bit); len(attempts) == 1 {
			return errBehind
		}
		return nil
	}))
	require.Equal(t, []gatewaySet{c.gateways[0].bit, c.gateways[0].bit}, attempts)
}
