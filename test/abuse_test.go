//go:build linux && byzantine

package test

import "testing"

// requireDropSealsThrough runs the drop workload while each of faults happens, and accepts no refusal.
func requireDropSealsThrough(t *testing.T, size topology, faults ...fault) {
	n := startNetwork(t, size, faults)
	if summary := n.startLoadCommand("--workload", "drop", "--rate", "50", "--duration", "8s").stop(); summary.SealedCount != 400 {
		t.Errorf("%+v, expected 400 sealed transactions and no refusal", summary)
	}
	for name := range n.behaviors {
		n.waitForMetric(faultMetric, 0, name)
	}
	if report := n.checkSafety(); report.OutcomeCount != 400 {
		t.Errorf("check report %+v, expected 400 outcomes", report)
	}
}

// twoFaultyLeaders is small with enough consensus nodes for two behaviours.
var twoFaultyLeaders = topology{"collector=8 consensus=7 verifier=7 gateway=2", 4, 4, 1}

func TestDropSealsThroughCostlyBehaviorsInEveryRole(t *testing.T) {
	requireDropSealsThrough(t, twoFaultyLeaders, []fault{
		{"collector", "flood", 2}, {"consensus", "forge-block", 2}, {"consensus", "withhold", 1}, {"executor", "withhold", 1},
		{"verifier", "intermittent", 2}, {"verifier", "report-idle", 1},
	}...)
}

func TestDropSealsThroughSpamFromEveryRole(t *testing.T) {
	requireDropSealsThrough(t, small, []fault{
		{"collector", "spam", 2}, {"consensus", "spam", 1}, {"executor", "spam", 1}, {"verifier", "spam", 2}, {"gateway", "spam", 1},
	}...)
}
