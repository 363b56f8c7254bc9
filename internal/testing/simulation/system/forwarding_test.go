package system

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/long"
)

// forwardingSeedInterval selects the seeds that also run with forwardingSize, which takes ten times as long.
const forwardingSeedInterval = 4

// forwardingSize is the smallest network whose executors forward the verifiers' reports.
var forwardingSize = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 73}

func TestForwardingSeeds(t *testing.T) {
	long.SkipByDefault(t)
	runForwardingSeeds(t, max(*seedCount, forwardingSeedInterval), map[string]int{})
}

// runForwardingSeeds adds the reports' counts to counts.
func runForwardingSeeds(t *testing.T, seedCount uint64, counts map[string]int, options ...func(*run)) {
	options = append(options, func(r *run) { r.size = forwardingSize })
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		if seed%forwardingSeedInterval != forwardingSeedInterval-1 {
			continue
		}
		report, err := runScenario(seed, getLog(), (*run).runPhases, options...)
		require.NoError(t, err, "replay with the same build tags and: -run %s -first-seed %d -seed-count 1 -log", t.Name(), seed)
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
}
