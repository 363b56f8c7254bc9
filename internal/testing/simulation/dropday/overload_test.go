//go:build byzantine && fakecrypto

package dropday

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAdmittedWaitIsBoundedInOverload(t *testing.T) {
	const maxWait = 2 * time.Second
	// At 1.5 times the capacity, gateways hold the deficit of the first 3 s as they would that of a cold pipeline.
	for _, test := range []struct {
		rate                      int
		duration, maxFirstRefusal time.Duration
	}{{19_000, 6 * time.Second, 5 * time.Second}, {36_000, 3 * time.Second, 2 * time.Second}} {
		report, err := Run(Config{
			Seed: 1, Network: "small", Scenario: "healthy", Rate: test.rate, CopyCount: 1,
			Duration: test.duration, FaultPeriod: time.Second,
		})
		require.NoError(t, err)
		require.LessOrEqual(t, report.FirstRefusal, test.maxFirstRefusal, "rate=%d", test.rate)
		require.LessOrEqual(t, report.AdmittedP99, maxWait, "rate=%d", test.rate)
	}
}
