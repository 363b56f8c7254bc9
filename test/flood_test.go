//go:build linux && byzantine

package test

import (
	"strconv"
	"testing"
)

// Each flooding collector offers the window in about a second. One of them is the author that gateways prefer.
func TestDropSealsThroughFloodingCollectors(t *testing.T) {
	const window = 8192
	faulty := fault{"collector", "flood", 2}
	n := startNetwork(t, small, []fault{faulty}, "--window-transactions", strconv.Itoa(window))
	n.waitForMetric("remint_availability_refused_offers_total", 0, n.listNodes("executor")...)
	if summary := n.startLoadCommand("--workload", "drop", "--rate", "100", "--duration", "8s").stop(); summary.SealedCount != 800 {
		t.Errorf("%+v, expected 800 sealed transactions and no refusal", summary)
	}
	// The bound is two shares of the window, and the rewards for the 800 fees.
	report := n.checkSafety()
	if unpaidCount := report.TransactionCount - report.ExecutedCount; unpaidCount == 0 || unpaidCount > window {
		t.Errorf("%d unpaid transactions were ordered, expected 1 to %d", unpaidCount, window)
	}
}
