//go:build byzantine && fakecrypto

package system

import (
	"strings"
	"testing"

	"github.com/remint/remint/internal/testing/knownissue"
)

// expectSlowRecovery marks a seal gap above maxSealGap in the run of seed as a known issue. Any other violation fails t.
// A seed has its schedule only with this file's build tags, and any change of timing gives it another.
func expectSlowRecovery(t *testing.T, seed uint64) {
	t.Helper()
	_, err := Run(seed, getLog())
	if err != nil && !strings.Contains(err.Error(), "slow recovery") {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, err)
}

func TestRecoveryAfterAForkingLeaderProposedAhead(t *testing.T) {
	expectSlowRecovery(t, 9509333)
}

func TestRecoveryAfterAForkingLeaderKeptItsTerm(t *testing.T) {
	expectSlowRecovery(t, 9512427)
}
