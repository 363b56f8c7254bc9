//go:build linux

package test

import (
	"strconv"
	"testing"
)

// windowTransactions is small enough for a light load to fill the window.
const windowTransactions = 128

var windowFlags = []string{"--window-transactions", strconv.Itoa(windowTransactions)}

// requireBoundedBacklog compares an ordered count with a later sealed count, because a gateway can
// see a block before it has applied the seal that the block records.
func (n *network) requireBoundedBacklog() {
	n.Helper()
	earlier := n.getStatus()
	later := n.waitForStatus("more blocks are final", func(status networkStatus) bool { return status.OrderedHeight >= earlier.OrderedHeight+2 })
	if earlier.OrderedTransactions-later.SealedTransactions > windowTransactions {
		n.Errorf("status %+v and then %+v, expected a backlog of at most %d transactions", earlier, later, windowTransactions)
	}
}

func makeTransfers(count int) (lines []traceLine) {
	for index := range count {
		lines = append(lines, traceLine{"at_ms": 0, "op": "transfer", "account": index % accountCount, "to": 0, "amount": 1})
	}
	return lines
}

// requireNoRefusal requires that a new load is admitted and sealed completely.
func (n *network) requireNoRefusal() {
	n.Helper()
	if summary := n.runTrace(makeTransfers(defaultRate)).stop(); summary.SealedCount != defaultRate {
		n.Errorf("after the overload: %+v, expected %d sealed transactions", summary, defaultRate)
	}
}

func TestFullWindowRefusesAndRecovers(t *testing.T) {
	n := startLoadedNetwork(t, windowFlags...)
	verifiers, gateways := n.listNodes("verifier"), n.listNodes("gateway")
	n.killNodes(verifiers...)
	overload := n.startLoad(4 * defaultRate)
	for _, name := range gateways {
		n.waitForIncrease("remint_gateway_refused_total", name)
	}
	halted := n.waitForStatus("the window is nearly full", func(status networkStatus) bool {
		return status.OrderedTransactions-status.SealedTransactions > windowTransactions/2
	})

	// Nothing can be sealed, so a refusal that arrives has not waited for the backlog. The load shares
	// its address, and thereby its fair share, with the others.
	if summary := n.runTrace(makeTransfers(defaultRate), "--timeout", "10s").stop(); summary.RefusedCount == 0 || summary.SealedCount > 0 {
		t.Errorf("with a full window: %+v, expected refusals and no receipt", summary)
	}
	n.requireBoundedBacklog()
	if status := n.getStatus(); status.SealedTransactions != halted.SealedTransactions {
		t.Errorf("status %+v and then %+v, expected no seal without verifiers", halted, status)
	}

	n.startNodes(verifiers...)
	overload.stop()
	n.loads[0].stop()
	n.requireNoRefusal()
	n.checkPromisesAllowingRefusals()
}
