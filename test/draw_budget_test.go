//go:build linux

package test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// The epoch's last seal can need a void, so a renewal must work after the last block, while nothing is sealed.
func TestOperatorsRenewTheDrawBudgetAfterTheLastBlock(t *testing.T) {
	c := startChangingNetwork(t)
	voters, verifiers := listNames("consensus", 4), c.listNodes("verifier")
	c.killNodes(verifiers...)
	c.waitForStatus("a backlog is ordered", func(status networkStatus) bool {
		return status.OrderedTransactions-status.SealedTransactions >= defaultRate
	})
	c.beginChange()
	c.proposeChange()
	c.runOperatorStep("approve", voters[1:]...)
	c.waitUntil("all nodes vote for the end", func() bool { return c.countLogLines("kind=end_epoch", voters...) >= len(voters)-1 })
	c.proposeChange("--renew-draws")
	c.runOperatorStep("approve", voters[1:]...)
	c.waitForTally(voters[0], "draws       688 of 688 remain in budget 1")
	c.startNodes(verifiers...)
	c.waitForEpoch(voters...)
	c.requireSealing()
	c.waitForTally(voters[0], "draws       688 of 688 remain in budget 0")
}

// Two emptied executors are not ready while nothing is sealed, so the replacement of a third must wait. Its renewal must not.
func TestDrawBudgetIsRenewedWhileTheChangeWaitsForExecutors(t *testing.T) {
	c := startChangingNetwork(t)
	voters := listNames("consensus", 4)
	c.killNodes(c.listNodes("verifier")...)
	c.waitForStatus("a backlog is ordered", func(status networkStatus) bool {
		return status.OrderedTransactions-status.SealedTransactions >= defaultRate
	})
	for _, name := range []string{"executor-0", "executor-1"} {
		c.killNodes(name)
		require.NoError(t, os.RemoveAll(c.getPath("nodes", name, "data")))
		c.startNodes(name)
	}
	c.beginChange()
	joiner := c.createNamedNode("executor", "joiner")
	c.proposeChange("--renew-draws", "--leave", "executor-3")
	c.runOperatorStep("join", joiner)
	c.startNodes(joiner)
	c.runOperatorStep("approve", voters[1:]...)
	c.waitForTally(voters[0], "waiting for [executor-0 executor-1]")
	c.waitForTally(voters[0], "remain in budget 1")
}
