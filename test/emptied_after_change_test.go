//go:build linux

package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// After a change of epoch, the role of an emptied node starts later than its process.
func TestEmptiedNodesServeAfterAChangeOfEpoch(t *testing.T) {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c, size := &changingNetwork{network: newNetwork(t, directory), epoch: 1}, small
	size.roleCounts += " worker=4 follower=1"
	c.generateAndStart(size, basePort, nil)
	c.waitForReadiness("", c.listNodes()...)
	c.proposeChange("--fee", "2")
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(c.listNodes(), c.listNodes("worker")...)...)
	c.waitForReadiness("", c.listNodes()...)
	payThroughEachGateway := func() {
		for _, url := range slices.Concat(c.Gateways, c.Followers) {
			c.runWalletLine("--gateway %s transfer --dev-account 1 --to 2 --amount 3", url)
		}
	}

	c.rebuildNodes("gateway-1", "gateway-2", "executor-0", "collector-0", "verifier-0", "consensus-3")
	payThroughEachGateway()

	// No member confirms the epoch, so the gateway's clients must be told to use another.
	c.terminateNodes(c.listNodes()...)
	require.NoError(t, os.RemoveAll(c.getDataPath("gateway-0")))
	c.startNodes("gateway-0")
	c.waitForPageText("gateway-0", "/servingz", "epoch 1 is older than the data directory")
	require.Contains(t, c.callAPI(0, "LedgerService/GetStatus", "{}"), "waits for the members to confirm its epoch")
	c.startStoppedNodes()
	c.waitForReadiness("", c.listNodes()...)
	payThroughEachGateway()
	c.requireNoExit()
}
