//go:build byzantine && fakecrypto

package dropday

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The waits are in virtual time, so the limits do not depend on the machine that runs the test.
func TestFaultsCauseNoRefusalAndOnlySilenceDemotes(t *testing.T) {
	for _, c := range []struct {
		scenario     string
		maxP99       time.Duration
		demotedCount int
	}{{"slow", 800 * time.Millisecond, 0}, {"outage", 2500 * time.Millisecond, 35}} {
		t.Run(c.scenario, func(t *testing.T) {
			report, err := Run(Config{Seed: 1, Network: "small", Scenario: c.scenario, Rate: 4000, CopyCount: 1, Duration: 6 * time.Second, FaultPeriod: 2 * time.Second})
			require.NoError(t, err)
			maxDemotedCount := 0
			for _, second := range report.Seconds {
				maxDemotedCount = max(maxDemotedCount, second.DemotedCount)
			}
			if finalCount := report.Seconds[len(report.Seconds)-1].DemotedCount; maxDemotedCount != c.demotedCount || finalCount != 0 {
				t.Errorf("%d verifiers were demoted and %d still are, expected %d and 0", maxDemotedCount, finalCount, c.demotedCount)
			}
			if t.Logf("P99=%s", report.P99); report.RefusedCount+report.TimeoutCount > 0 || report.P99 > c.maxP99 {
				t.Errorf("RefusedCount=%d, TimeoutCount=%d and P99=%s, expected 0, 0 and at most %s", report.RefusedCount, report.TimeoutCount, report.P99, c.maxP99)
			}
		})
	}
}
