//go:build byzantine && fakecrypto

package dropday

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmittedWaitIsBoundedInOverload(t *testing.T) {
	const maxWait = 2 * time.Second
	for _, rate := range []int{19_000, 36_000} {
		report, err := Run(Config{
			Seed: 1, Network: "small", Scenario: "healthy", Rate: rate, CopyCount: 1,
			Duration: 3 * time.Second, FaultPeriod: time.Second,
		})
		require.NoError(t, err)
		// The lower rate builds a backlog of under 2 s, which the gateways hold.
		if rate == 19_000 {
			require.LessOrEqual(t, report.P99, maxWait, "rate=%d", rate)
		} else {
			require.LessOrEqual(t, report.FirstRefusal, maxWait, "rate=%d", rate)
		}
		require.LessOrEqual(t, report.AdmittedP99, maxWait, "rate=%d", rate)
	}
}
