//go:build byzantine && fakecrypto

package system

import "testing"

// A seed has its schedule only with this file's build tags, and any change of timing gives it another.

func TestRecoveryAfterAForkingLeaderProposedAhead(t *testing.T) {
	if _, err := Run(9509333, getLog()); err != nil {
		t.Fatal(err)
	}
}

func TestRecoveryAfterAForkingLeaderKeptItsTerm(t *testing.T) {
	if _, err := Run(9512427, getLog()); err != nil {
		t.Fatal(err)
	}
}
