package system

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/mutator"
)

// coverageSeedCount is enough seeds for a mutation of every message type.
const coverageSeedCount = 40

// TestFieldMutationSeeds gives Byzantine members messages that decode but have arbitrary fields (I19).
func TestFieldMutationSeeds(t *testing.T) {
	counts := runMutationSeeds(t, enableFieldMutation, 5)
	if t.Failed() {
		return
	}
	runForwardingSeeds(t, *seedCount, counts, enableFieldMutation)
	if *seedCount >= coverageSeedCount && !t.Failed() {
		requireEveryMessageType(t, counts)
	}
}

// TestReplaySeeds lets Byzantine members present the signed messages of other heights and epochs as current.
func TestReplaySeeds(t *testing.T) { runMutationSeeds(t, enableReplays, 2) }

// runMutationSeeds changes the epoch in one of epochSeedInterval seeds, and returns the sums of the reports' counts.
func runMutationSeeds(t *testing.T, enableMutator func(*run), epochSeedInterval uint64) map[string]int {
	counts, stop := map[string]int{}, regexp.MustCompile(*stopPattern)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		scenario := (*run).runPhases
		if seed%epochSeedInterval == 0 {
			scenario = (*run).runEpochPhases
		}
		report, err := runScenario(seed, getLog(), scenario, enableMutator, withFollowers(seed), func(r *run) {
			r.isFaultFree = seed%3 != 0
			if seed%10 == 0 {
				r.genesisRules = protocol.Rules1
			}
		})
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run %s -first-seed %d -seed-count 1 -log",
				err, t.Name(), seed)
			if stop.MatchString(err.Error()) {
				break
			}
		}
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
	t.Logf("counts: %v", counts)
	return counts
}

func requireEveryMessageType(t *testing.T, counts map[string]int) {
	declarations, err := mutator.ListDeclarations("../../..")
	require.NoError(t, err)
	for _, declaration := range declarations {
		// The agents of package membership need node directories, so that package has its own test.
		isMembership := filepath.Base(filepath.Dir(declaration.Position.Filename)) == "membership"
		if !isMembership && counts[nameMutationCount(declaration.Type)] == 0 {
			t.Errorf("no node received a mutation of message type %d of %s", declaration.Type, declaration.Position)
		}
	}
}
