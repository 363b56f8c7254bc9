package gateway_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/node"
)

// latestRequests holds, by procedure, the bodies of requests that need the latest state.
var latestRequests = map[string]string{
	remintv1connect.LedgerServiceReadProcedure:                 accountQuery,
	remintv1connect.LedgerServiceProveLatestProcedure:          accountQuery,
	remintv1connect.StorefrontServiceListItemsProcedure:        `{"account": 1}`,
	remintv1connect.StorefrontServiceListTransactionsProcedure: `{"account": 1}`,
}

// requireUnavailable requires that the readiness check and each of latestRequests fail with a reason that matches pattern.
func requireUnavailable(t *testing.T, g *testGateway, pattern string) {
	t.Helper()
	require.Regexp(t, pattern, g.CheckReady())
	for procedure, body := range latestRequests {
		recorder := startRequest(g, procedure, body)
		require.Equal(t, http.StatusServiceUnavailable, recorder.Code, procedure)
		require.Regexp(t, pattern, recorder.Body.String(), procedure)
	}
}

type loggingEnv struct {
	node.Env
	logger *slog.Logger
}

func (e loggingEnv) Logger() *slog.Logger { return e.logger }

// addLoggingGateway is addGateway for a gateway that logs to log.
func (n *network) addLoggingGateway(log *strings.Builder) *testGateway {
	return n.addGateway(func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		return gateway.Start(loggingEnv{env, slog.New(slog.NewTextHandler(log, nil))}, config)
	})
}

func TestGatewayWithAFastClockNamesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const reason = "this node's clock is 1m0s ahead"
		var log strings.Builder
		n := newNetwork(t, keyedAccountCount)
		g := n.addLoggingGateway(&log)
		g.node.SetClockSkew(time.Minute)
		g.node.Restart()
		n.world.RunFor(6 * time.Second)
		n.finishGatewayWork()
		requireUnavailable(t, g, reason)
		require.Equal(t, 1, strings.Count(log.String(), reason), log.String())
		g.node.SetClockSkew(0)
		n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
	})
}

// A gateway cannot tell a halt of ordering from a partition, in which its state would become stale.
func TestLatestAnswersEndAfter20SecondsWithoutOrdering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log strings.Builder
		n := newNetwork(t, keyedAccountCount)
		g := n.addLoggingGateway(&log)
		n.submitAndWait(g, n.signTransfer(1, 0, 1))
		n.haltOrdering()
		n.world.RunFor(19 * time.Second)
		for procedure, body := range latestRequests {
			require.Equal(t, http.StatusOK, startRequest(g, procedure, body).Code, procedure)
		}
		n.world.RunFor(2 * time.Second)
		requireUnavailable(t, g, `is 2\ds old by this node's clock, expected less than 20s`)

		// A new process receives an old block too, and must not blame its clock.
		g.node.Restart()
		n.world.RunFor(6 * time.Second)
		requireUnavailable(t, g, `is 2\ds old by this node's clock, expected less than 20s`)
		require.NotContains(t, log.String(), "check the clock")
		body := fmt.Sprintf(`{"height": %d, "queries": [{"account": 1}]}`, g.GetStatus().Seal.Header.Height)
		require.Equal(t, http.StatusOK, startRequest(g, remintv1connect.LedgerServiceReadProcedure, body).Code)

		for _, id := range n.committee.ListIDs(peer.Consensus)[2:] {
			n.members[id].Restart()
		}
		n.waitUntil("the gateway is ready", func() bool { return g.IsReady() })
	})
}

func TestLaggingGatewayIsNotServingButStillAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetworkWithOptions(t, networkOptions{blockIntervalMs: 400})
		g := n.addGateway(gateway.Start)
		isServing := func() bool { return health.GetLevel(g.CheckReady()) >= health.Serving }
		n.waitUntil("the gateway is serving", isServing)
		n.world.SetFilter(func(from, to peer.ID, _ node.Message) bool { return from.Role != peer.Executor || to != g.node.ID() })
		require.True(t, n.world.RunUntil(func() bool { return !isServing() }, 6*time.Second))
		require.ErrorContains(t, g.CheckReady(), "lagging")
		for procedure, body := range latestRequests {
			require.Equal(t, http.StatusOK, startRequest(g, procedure, body).Code, procedure)
		}
		n.world.SetFilter(nil)
		n.waitUntil("the gateway is serving again", isServing)
	})
}
