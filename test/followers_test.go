//go:build linux

package test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// waitForDepths waits until each of the gateways has that many others between itself and the members.
func (n *network) waitForDepths(depths map[string]float64) {
	n.Helper()
	for name, depth := range depths {
		n.waitUntil(name+" has its depth", func() bool { return n.sumMetric("remint_gateway_upstream_depth", name) == depth })
	}
}

func TestFollowersServeClientsAndSurviveTheirUpstreams(t *testing.T) {
	size := small
	size.roleCounts = "collector=8 consensus=4 verifier=7 gateway=1 follower=2"
	n := startNetwork(t, size, nil)
	n.waitForDepths(map[string]float64{"gateway-1": 1, "gateway-2": 1})
	submitTransfers := func() {
		summary := n.runTrace(makeTransfers(20), "--gateway", n.Followers[1]).stop()
		require.EqualValues(t, 20, summary.SealedCount)
	}
	submitTransfers()

	n.killNodes("gateway-0")
	n.waitForDepths(map[string]float64{"gateway-1": 0, "gateway-2": 1})
	submitTransfers()

	n.startNodes("gateway-0")
	n.waitForDepths(map[string]float64{"gateway-1": 1})
	submitTransfers()
	runCommand(t, "audit", "--dir", n.directory, "--gateway", n.Followers[1])
}
