//go:build byzantine && fakecrypto

package dropday

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/long"
)

// The backlog exceeds the authors' debt limits, so without their savings its oldest transactions wait for a second round of credit.
// journal/epoch-change-latency.md has the waits with and without each part.
func TestBacklogOfAnEpochChangeKeepsItsOrder(t *testing.T) {
	long.SkipByDefault(t)
	report, err := Run(Config{
		Seed: 1, Network: "H", Scenario: epochScenario, Rate: 25_000, CopyCount: 1,
		Warmup: time.Second, Duration: 3 * time.Second, FaultPeriod: 2 * time.Second,
	})
	require.NoError(t, err)
	require.Zero(t, report.RefusedCount+report.TimeoutCount)
	require.Greater(t, report.MaxSealGap, 300*time.Millisecond, "the epoch has not changed")
	for index := range report.Seconds {
		require.LessOrEqual(t, computePercentile(report.Seconds[index:index+1], 99), 1350*time.Millisecond, "second=%d", index)
	}
}
