//go:build linux

package test

import (
	"strings"
	"testing"
)

// Every executor runs its contracts on a worker. With the work of epoch 0 they would all sign a wrong
// result, which verifiers would refuse.
func TestWorkersFollowNewParameters(t *testing.T) {
	c := startChangingNetwork(t)
	c.beginChange()
	c.proposeChange(strings.Fields("--work 17 --security-bits 20")...)
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(c.listNodes()...)
	for _, name := range c.listNodes("executor") {
		c.waitForIncrease("remint_execution_delegated_evidence_total", name)
	}
	c.requireSealing()
	c.checkPromises()
}
