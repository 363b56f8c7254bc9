//go:build linux

package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func (c *changingNetwork) changeFeeInEpoch1(fee string, running ...string) {
	c.epoch = 1
	c.proposeChange("--fee", fee)
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(running...)
}

// giveUpAnEpoch returns a stopped network whose nodes, except those that listKeeping returns, are restored from before epoch 1.
func giveUpAnEpoch(t *testing.T, listKeeping func(*network) []string) (c *changingNetwork, keeping []string) {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c = &changingNetwork{network: newNetwork(t, directory)}
	c.generateAndStart(small, basePort, nil)
	c.waitForReadiness("", c.listNodes()...)
	keeping = listKeeping(c.network)
	restored := excludeNames(c.listNodes(), keeping...)
	c.terminateNodes(restored...)
	c.replaceBackups(restored...)
	c.startStoppedNodes()
	c.waitForReadiness("", c.listNodes()...)
	c.changeFeeInEpoch1("7", c.listNodes()...)
	c.waitForReadiness("", c.listNodes()...)

	c.killAllNodes()
	c.restoreBackups("", restored...)
	for _, name := range restored {
		require.NoError(t, os.RemoveAll(c.getPath("nodes", name, "epochs")))
	}
	return c, keeping
}

// A gateway and a verifier keep the file of an epoch that the other nodes give up.
func TestEmptiedNodesReplaceAGivenUpEpoch(t *testing.T) {
	c, emptied := giveUpAnEpoch(t, func(n *network) []string { return append(n.listNodes("gateway"), "verifier-0") })
	for _, name := range emptied {
		require.NoError(t, os.RemoveAll(c.getDataPath(name)))
	}
	c.startStoppedNodes()
	c.waitForReadiness("epoch 1 is older than the data directory", "verifier-0")
	c.rejectSeal(c.listNodes("consensus"), "--all")
	c.waitForReadiness("", c.listNodes("gateway", "consensus")...)

	c.changeFeeInEpoch1("2", c.listNodes()...)
	c.waitForReadiness("", c.listNodes()...)
	for _, name := range emptied {
		require.Equal(t, 1, c.countLogLines("discarded the epochs of another ledger", name), name)
	}
	for _, url := range c.Gateways {
		c.runWalletLine("--gateway %s transfer --dev-account 1 --to 2 --amount 3", url)
	}
	c.requireNoExit()
}

// One node of each role keeps its data. They return while the network is in epoch 0, and again after another change.
func TestNodesWithDataOfAGivenUpEpochExit(t *testing.T) {
	c, keeping := giveUpAnEpoch(t, func(*network) []string {
		return []string{"collector-7", "consensus-3", "executor-3", "verifier-0", "gateway-1"}
	})
	c.Gateways = c.Gateways[:1]
	running := excludeNames(c.listNodes(), keeping...)
	requireExits := func() {
		for _, name := range keeping {
			c.startNodes(name)
			returned := c.running[name]
			delete(c.running, name)
			c.requireFailure(returned, name, "another ledger with this genesis")
		}
	}
	c.startNodes(running...)
	c.rejectSeal(excludeNames(c.listNodes("consensus"), keeping...), "--all")
	c.waitForReadiness("", "gateway-0")
	c.runWalletLine("--gateway %s transfer --dev-account 1 --to 2 --amount 3", c.Gateways[0])
	requireExits()

	c.changeFeeInEpoch1("2", running...)
	requireExits()
	c.requireNoExit()
}
