//go:build byzantine && fakecrypto

package dropday

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Without the reports of executors and verifiers, the first refusal would take 5 s of virtual time.
func TestReportedQueuesBoundTheWaitInOverload(t *testing.T) {
	const maxWait = 2 * time.Second
	report, err := Run(Config{Seed: 1, Network: "small", Scenario: "healthy", Rate: 36_000, CopyCount: 1, Duration: 3 * time.Second, FaultPeriod: time.Second})
	require.NoError(t, err)
	if report.FirstRefusal > maxWait || report.AdmittedP99 > maxWait {
		t.Errorf("FirstRefusal=%s AdmittedP99=%s, expected at most %s", report.FirstRefusal, report.AdmittedP99, maxWait)
	}
}

// The verifiers limit this network. From their queue time alone, the first refusal would take over 3 s.
func TestMildOverloadOfVerifiersIsRefusedEarly(t *testing.T) {
	const maxFirstRefusal = 1500 * time.Millisecond
	report, err := Run(Config{Seed: 1, Network: "small", Scenario: "healthy", Rate: 17_000, CopyCount: 1, Duration: maxFirstRefusal, FaultPeriod: time.Second})
	require.NoError(t, err)
	require.LessOrEqual(t, report.FirstRefusal, maxFirstRefusal)
}
