//go:build byzantine && fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

// The first leader proposes siblings of its first block. The delay exceeds the interval between idle blocks, so a sibling
// could be notarized before that block is finalized.
func TestLeaderCannotSkipAViewWithoutANullification(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		_, err := runScenario(seed, getLog(), func(r *run) error {
			r.checker.finalizations = newFinalizationRecord()
			r.client = startClient(r, 2*time.Second)
			if _, err := r.runUntil(func() bool { return false }, 10*time.Second); err != nil {
				return err
			}
			r.countByzantineFaults()
			require.Positive(t, r.report.Counts["consensus:fork"], "seed %d has no sibling proposal", seed)
			r.world.SetNetwork(r.network)
			return r.checkLiveness()
		}, func(r *run) {
			r.isFaultFree = true
			r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4 + 3*int(seed%2), Executors: 4, Verifiers: 4}
			r.world.SetNetwork(simulation.Network{Delay: 500 * time.Millisecond, Jitter: 20 * time.Millisecond})
			r.replaceConsensusMembers = func(members []*member) {
				members[0] = &member{behavior: "fork", isFaulty: true}
				r.spareFaults[peer.Consensus]--
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}
