//go:build linux

package test

import (
	"testing"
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
