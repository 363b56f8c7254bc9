//go:build linux

package test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// Three of four consensus nodes and executors are replaced while the late nodes are down, so only collectors and verifiers
// can confirm the first change to them. Followers run throughout, except for one that returns with an empty disk.
func TestNodesReturnAfterMostConsensusNodesAndExecutorsWereReplaced(t *testing.T) {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c := &changingNetwork{network: newNetwork(t, directory), nextPort: basePort + membershipBlockPortCount/2}
	size := small
	size.roleCounts = "collector=8 consensus=4 verifier=7 gateway=1 follower=2"
	c.generateAndStart(size, basePort, nil)
	c.startLoad(defaultRate)
	c.requireSealing()
	late := []string{"collector-0", "verifier-0", "gateway-2"}
	c.killNodes(late...)
	require.NoError(t, os.RemoveAll(c.getDataPath("gateway-2")))

	for index := 1; index < 4; index++ {
		leavingVoter, leavingExecutor := fmt.Sprint("consensus-", index), fmt.Sprint("executor-", index)
		approvers := excludeNames(c.listNodes("consensus"), "consensus-0")
		c.beginChange()
		voter, executor := c.createNode("consensus"), c.createNode("executor")
		c.proposeChange("--leave", leavingVoter+","+leavingExecutor)
		c.runOperatorStep("join", voter, executor)
		c.startNodes(voter, executor)
		c.approveProposal(approvers)
		c.stopLeavingNode(leavingVoter, voter)
		c.stopLeavingNode(leavingExecutor, executor)
		c.waitForEpoch("gateway-1")
		c.requireSealing()
	}

	c.startNodes(late...)
	c.waitForEpoch(late...)
	c.waitForReadiness("", c.listNodes()...)

	// These return with the genesis alone.
	restored := []string{"consensus-0", "executor-0"}
	c.killNodes(restored...)
	for _, name := range restored {
		require.NoError(t, os.RemoveAll(c.getDataPath(name)))
		require.NoError(t, os.RemoveAll(c.getPath("nodes", name, "epochs")))
	}
	c.startNodes(restored...)
	c.waitForEpoch(restored...)
	c.waitForReadiness("", c.listNodes()...)

	c.killNodes(c.listNodes()...)
	c.startNodes(excludeNames(c.listNodes(), "consensus-epoch1", "executor-epoch1")...)
	c.requireSealing()
	c.waitForDepths(map[string]float64{"gateway-1": 1, "gateway-2": 1})
	runCommand(t, "audit", "--dir", directory, "--gateway", c.Followers[1])
	c.checkPromisesAllowingRefusals()
}
