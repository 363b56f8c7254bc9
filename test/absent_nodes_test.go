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

// approveReplacement replaces the consensus node leaving by a new one, whose `join` has returned but which does not
// run. approvers are a quorum, whose first member proposes, and flags go to each approval.
func (c *changingNetwork) approveReplacement(leaving string, approvers []string, flags ...string) (joining string) {
	c.Helper()
	c.beginChange()
	c.proposer, joining = approvers[0], c.createNode("consensus")
	c.proposeChange("--leave", leaving)
	join := c.startJoin(joining)
	for _, name := range approvers {
		_, err := c.tryOperatorCommand(name, append(c.makeStepArguments("approve", name), flags...))
		require.NoError(c.T, err)
	}
	require.Zero(c.T, join.waitForExit(c.T))
	c.waitForEpoch(approvers...)
	c.checkBlame(networkStatus{})
	c.killNodes(leaving)
	c.Nodes = slices.DeleteFunc(c.Nodes, func(entry nodeEntry) bool { return entry.Name == leaving })
	return joining
}

// replaceWhileOneNodeIsDown replaces consensus-3 and consensus-0. consensus-2 crashes before the first joiner starts,
// and stays down throughout the second change.
func (c *changingNetwork) replaceWhileOneNodeIsDown(prepareJoiner func()) {
	c.Helper()
	prepareJoiner()
	first := c.approveReplacement("consensus-3", listNames("consensus", 3))
	c.requireSealing()
	c.killNodes("consensus-2")
	c.waitForStatus("the stall names both nodes", func(status networkStatus) bool {
		return len(status.Stalls) > 0 && status.Stalls[0].Stage == "ordering" && len(status.Stalls[0].Missing) == 2
	})
	c.startNodes(first)
	c.requireSealing()

	prepareJoiner()
	second := c.approveReplacement("consensus-0", []string{"consensus-1", first, "consensus-0"},
		"--absent", "consensus-2")
	c.startNodes(second)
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
