//go:build byzantine

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/testing/simulation"
)

// enableCombiners makes one site of 10 consensus nodes or, in every eighth seed, two of 9 and 10. In every second seed, the first
// combiners of a site are all Byzantine.
func enableCombiners(seed uint64) func(*run) {
	return func(r *run) {
		nodeCount, regionCount := 10, 1
		if seed%8 < 2 {
			nodeCount, regionCount = 19, 2
		}
		r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: nodeCount, Executors: 4, Verifiers: 4}
		r.network = simulation.Network{Delay: time.Millisecond, Jitter: time.Millisecond}
		r.world.SetNetwork(r.network)
		r.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
			return time.Duration(from.Index%regionCount-to.Index%regionCount).Abs() * 40 * time.Millisecond
		})
		if seed%2 == 0 {
			return
		}
		r.replaceConsensusMembers = func(members []*member) {
			r.spareFaults[peer.Consensus] = r.committee.GetFaultBound(peer.Consensus) - relay.MaxCombiners
			faultyCount := 0
			for _, index := range simplex.NewLeaderSchedule(r.committee).ShuffleNodes(0) {
				members[index] = &member{}
				if index%regionCount == 0 && faultyCount < relay.MaxCombiners {
					members[index].behavior, members[index].isFaulty = consensus.CorruptBundles, true
					faultyCount++
				}
			}
		}
	}
}

// TestCombinerSeeds is TestSeeds with sites that are large enough for combiners.
func TestCombinerSeeds(t *testing.T) {
	long.SkipByDefault(t)
	counts := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		report, err := runScenario(seed, getLog(), (*run).runPhases, enableCombiners(seed))
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run %s -first-seed %d -seed-count 1 -log", err, t.Name(), seed)
		}
		printReport(seed, report)
		for name, count := range report.Counts {
			counts[name] += count
		}
	}
	t.Logf("counts: %v", counts)
	if *seedCount >= coverageSeedCount {
		require.Positive(t, counts["relayed votes"])
		require.Positive(t, counts["consensus:"+consensus.CorruptBundles])
	}
}
