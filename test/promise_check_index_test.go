//go:build linux && byzantine && promises

package test

import (
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/postgrestest"
)

// The probes send the orders, mints, burns and terms that the tables must follow.
func TestPromiseIndex(t *testing.T) {
	postgrestest.SkipWithoutServer(t)
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.createVolume()
		s.startUntilReadyz(s.listNodes()...)
		server, received := postgrestest.Start(s.T), &eventLog{messageIDs: map[string]bool{}}
		endpoint := httptest.NewServer(received)
		defer endpoint.Close()
		require.NoError(s.T, os.WriteFile(s.getPath("webhooks.json"),
			fmt.Appendf(nil, `[{"name": "shop", "url": %q, "secrets": ["whsec_%s"]}]`, endpoint.URL, strings.Repeat("A", 32)), 0o600))
		arguments := []string{"index", "--dir", s.directory, "--postgres", server.URL}
		indexer := startProcess(s.T, newCommand(context.Background(), append(arguments, "--webhooks", s.getPath("webhooks.json"))...), s.getPath("index.log"))
		server.WaitUntil("count(*) = 1 FROM webhooks")
		s.startLoad(2 * defaultRate)
		s.requireSealing()
		s.startProbes()
		for range 8 {
			s.injectTransientFault("the index follows", firstNodes)
			s.requireSealing()
		}
		s.waitForReadiness("", s.listNodes()...)
		s.checkRecord()

		server.WaitUntil("height > $1 FROM webhooks", s.getStatus().SealedHeight)
		require.False(s.T, indexer.hasExited(), "the indexer has exited")
		executedIDs, _ := s.requireReceiptsOfExecuted()
		require.Equal(s.T, executedIDs, server.Query("SELECT encode(transaction_id, 'hex') FROM events WHERE coalesce(step, 0) = 0 ORDER BY height, position"))
		received.mutex.Lock()
		defer received.mutex.Unlock()
		require.Equal(s.T, server.Query("SELECT height, position FROM events ORDER BY 1, 2"), received.events)
		require.Contains(s.T, string(runCommand(s.T, append(arguments, "--reconcile")...)), "equals the proven state")
	})
}
