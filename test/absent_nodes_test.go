//go:build linux

package test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireAbsence requires that absent, the only absent nodes of their role, use up its fault bound: the node with name
// serves but is not ready, and `remint status` and the metrics name them although nothing stalls.
func (n *network) requireAbsence(name string, absent ...string) {
	n.Helper()
	n.waitForReadiness("because these are absent: ["+strings.Join(absent, " ")+"]", name)
	reason, isServing := n.fetchMonitorPage(name, "/servingz")
	require.True(n.T, isServing, reason)
	n.waitUntil("status names the absent nodes", func() bool {
		output, _ := tryCommand(n.Context(), "status", "--dir", n.directory, "--gateway", n.Gateways[0])
		isUnnamed := func(absentName string) bool { return !strings.Contains(string(output), "  "+absentName+" ") }
		return strings.Contains(string(output), "no stall reported") && !slices.ContainsFunc(absent, isUnnamed)
	})
	for _, absentName := range absent {
		n.waitForPageText("gateway-0", "/metrics", `operator="",peer="`+absentName+`"} 1`)
	}
}

// stopNodesUpToTheFaultBound checks readiness while f nodes of each role are down, and after their return.
func (n *network) stopNodesUpToTheFaultBound() {
	n.Helper()
	faultBounds := map[string]int{"collector": 2, "consensus": 1, "executor": 1, "verifier": 2}
	var stopped []string
	for role, count := range faultBounds {
		stopped = append(stopped, listNames(role, count)...)
	}
	n.waitForReadiness("", n.listNodes()...)
	n.killNodes(stopped...)
	for role, count := range faultBounds {
		n.requireAbsence(role+"-3", listNames(role, count)...)
	}
	n.waitForReadiness("", n.listNodes("gateway")...)
	n.requireSealing()
	n.startNodes(stopped...)
	n.waitForReadiness("", n.listNodes()...)
}

func TestReadinessFailsWhileFNodesAreDown(t *testing.T) {
	n := startLoadedNetwork(t)
	n.stopNodesUpToTheFaultBound()
	n.checkPromises()
}

// approveProposal approves the latest proposal on each of approvers, with flags.
func (c *changingNetwork) approveProposal(approvers []string, flags ...string) {
	c.Helper()
	for _, name := range approvers {
		_, err := c.tryOperatorCommand(name, append(c.makeStepArguments("approve", name), flags...))
		require.NoError(c.T, err)
	}
}

// proposeReplacement proposes a new consensus node in place of leaving. Its `join` has returned, but it does not run.
func (c *changingNetwork) proposeReplacement(proposer, leaving string) (joining string) {
	c.Helper()
	c.beginChange()
	c.proposer, joining = proposer, c.createNode("consensus")
	c.proposeChange("--leave", leaving)
	c.runOperatorStep("join", joining)
	return joining
}

// stopLeavingNode waits until joining has entered the epoch, and then removes leaving from the network.
func (c *changingNetwork) stopLeavingNode(leaving, joining string) {
	c.Helper()
	c.waitForEpoch(joining)
	c.checkBlame(networkStatus{})
	c.killNodes(leaving)
	c.Nodes = slices.DeleteFunc(c.Nodes, func(entry nodeEntry) bool { return entry.Name == leaving })
}

// replaceWhileOneNodeIsDown replaces consensus-3 and consensus-0. consensus-2 crashes after a quorum has approved the
// first change and before its joiner starts, and stays down throughout the second change.
func (c *changingNetwork) replaceWhileOneNodeIsDown(prepareJoiner func()) {
	c.Helper()
	prepareJoiner()
	first := c.proposeReplacement("consensus-0", "consensus-3")
	c.approveProposal(listNames("consensus", 3))
	c.waitForTally("consensus-0", "new shares  3 of 4 (4 required)")
	c.requireSealing()
	c.killNodes("consensus-2")
	c.requireSealing()

	// No approval can exempt the joiner.
	approvers := []string{"consensus-0", "consensus-1", "consensus-3"}
	c.approveProposal(approvers, "--absent", "consensus-2")
	c.waitForTally("consensus-0", "new shares  2 of 4 (3 required)")
	c.requireSealing()
	require.Zero(c.T, c.countLogLines("kind=end_epoch", approvers...), "votes before the start of the joiner")
	c.startNodes(first)
	c.stopLeavingNode("consensus-3", first)
	c.requireSealing()

	prepareJoiner()
	second := c.proposeReplacement("consensus-1", "consensus-0")
	c.startNodes(second)
	c.approveProposal([]string{"consensus-1", first, "consensus-0"}, "--absent", "consensus-2")
	c.stopLeavingNode("consensus-0", second)
	c.requireSealing()

	// The absent node recovers its share, and every seal then needs it.
	c.startNodes("consensus-2")
	c.waitForReadiness("", c.listNodes("consensus")...)
	c.killNodes("consensus-1")
	c.requireSealing()
}

func TestReplacementsWhileOneConsensusNodeIsDown(t *testing.T) {
	c := startChangingNetwork(t)
	propose := c.makeProposeArguments([]string{"--reshare", "--leave", "verifier-6", "--absent"})
	c.requireRefusal(`absent="verifier-0"`, append(slices.Clip(propose), "verifier-0")...)
	c.requireRefusal("expected at most f=1", append(slices.Clip(propose), "consensus-1,consensus-2")...)
	c.replaceWhileOneNodeIsDown(func() {})
	c.checkPromisesAllowingRefusals()
}

// Each leaving executor is stopped as soon as the epoch has risen, and the next change is approved at once.
func TestReplacementWaitsForTheRemainingExecutors(t *testing.T) {
	c := startChangingNetwork(t)
	approvers := c.listNodes("consensus")
	proposeExecutor := func(leaving string) (joining string) {
		c.beginChange()
		joining = c.createNode("executor")
		c.proposeChange("--leave", leaving)
		c.runOperatorStep("join", joining)
		c.approveProposal(approvers[1:])
		return joining
	}
	first := proposeExecutor("executor-0")
	c.waitForEpoch(approvers...)
	c.killNodes("executor-0")
	c.Nodes = slices.DeleteFunc(c.Nodes, func(entry nodeEntry) bool { return entry.Name == "executor-0" })
	sealedHeight := c.sumMetric("remint_replica_sealed_height", "executor-1")

	// The first joiner has taken the name executor-0, and has not started.
	second := proposeExecutor("executor-1")
	c.startNodes(second)
	c.waitForTally(approvers[0], "2 of the next 4 executor nodes would count against f=1, including 1 that join or move: waiting for [executor-0]")
	c.requireSealing()
	require.EqualValues(t, len(approvers), c.sumMetric("remint_epoch", approvers...))
	c.startNodes(first)
	c.stopLeavingNode("executor-1", second)
	require.GreaterOrEqual(t, c.sumMetric("remint_replica_sealed_height", first), sealedHeight)
	require.EqualValues(t, 1, c.sumMetric("remint_replica_first_height", first))
	c.requireSealing()
	c.checkPromisesAllowingRefusals()
}
