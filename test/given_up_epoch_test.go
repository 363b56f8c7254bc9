//go:build linux

package test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// A gateway and a verifier keep the file of an epoch that the other nodes give up.
func TestEmptiedNodesReplaceAGivenUpEpoch(t *testing.T) {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c := &changingNetwork{network: newNetwork(t, directory)}
	c.generateAndStart(small, basePort, nil)
	changeFee := func(fee string) {
		c.epoch = 1
		c.proposeChange("--fee", fee)
		c.runOperatorStep("approve", "consensus-1", "consensus-2")
		c.waitForEpoch(c.listNodes()...)
		c.waitForReadiness("", c.listNodes()...)
	}
	c.waitForReadiness("", c.listNodes()...)
	emptied := slices.Concat(c.listNodes("gateway"), []string{"verifier-0"})
	restored := excludeNames(c.listNodes(), emptied...)
	c.terminateNodes(restored...)
	c.replaceBackups(restored...)
	c.startStoppedNodes()
	c.waitForReadiness("", c.listNodes()...)
	changeFee("7")

	c.killAllNodes()
	c.restoreBackups("", restored...)
	for _, name := range restored {
		require.NoError(t, os.RemoveAll(c.getPath("nodes", name, "epochs")))
	}
	for _, name := range emptied {
		require.NoError(t, os.RemoveAll(c.getDataPath(name)))
	}
	c.startStoppedNodes()
	c.waitForReadiness("epoch 1 is older than the data directory", "verifier-0")
	c.rejectSeal(c.listNodes("consensus"), "--all")
	c.waitForReadiness("", c.listNodes("gateway", "consensus")...)

	changeFee("2")
	for _, name := range emptied {
		require.Equal(t, 1, c.countLogLines("discarded the epochs of another ledger", name), name)
	}
	for _, url := range c.Gateways {
		c.runWalletLine("--gateway %s transfer --dev-account 1 --to 2 --amount 3", url)
	}
	c.requireNoExit()
}
