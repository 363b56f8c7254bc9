//go:build fakecrypto && byzantine

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

// scheduleFaultyVerifiers uses the rest of the verifiers' fault bound. Each one turns Byzantine at its own time, while results are in flight.
func (r *run) scheduleFaultyVerifiers() {
	for _, m := range r.members {
		if m.ID().Role != peer.Verifier || m.isFaulty || r.spareFaults[peer.Verifier] == 0 {
			continue
		}
		r.spareFaults[peer.Verifier]--
		m.isFaulty, r.checker.isByzantine[m.ID()] = true, true
		behavior := pickOne(r.random, "approve-all", "false-challenge", "silent")
		r.world.After(r.drawDuration(0, 3*time.Second), func() {
			m.behavior = behavior
			m.Restart()
		})
	}
}

func (c *checker) hasExcludedVerifier() bool {
	for _, id := range c.chain {
		header := &c.blocks[id].Header
		if c.committee.FindByHeight(header.Height).Sampling().DecodePopulation(header.ChainState.Demoted).CountExcluded() > 0 {
			return true
		}
	}
	return false
}

// Every run has f faulty verifiers, besides the random faults. A third of them change the epoch, and another third the rules too.
func TestExcludedVerifierSeeds(t *testing.T) {
	runCount, excludingCount := max(*seedCount/10, 3), 0
	for seed := *firstSeed; seed < *firstSeed+runCount; seed++ {
		_, err := runScenario(seed, getLog(), func(r *run) error {
			if r.isCollusion {
				return nil
			}
			r.scheduleFaultyVerifiers()
			runPhases := r.runEpochPhases
			if seed%3 == 0 {
				runPhases = r.runPhases
			}
			if err := runPhases(); err != nil {
				return err
			}
			if r.checker.hasExcludedVerifier() {
				excludingCount++
			}
			return nil
		}, func(r *run) {
			r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: pickOne(r.random, 4, 7), Executors: 4, Verifiers: pickOne(r.random, 7, 13, 16, 49)}
			if seed%3 == 2 {
				r.genesisRules = protocol.Rules5
			}
		})
		if err != nil {
			t.Errorf("%v\nreplay with the same build tags and: -run %s -first-seed %d -log", err, t.Name(), seed)
		}
	}
	t.Logf("%d of %d runs have excluded a verifier", excludingCount, runCount)
	require.Positive(t, excludingCount)
}

// One of 7 consensus nodes is down, so with an emptied one f are absent. An executor and some verifiers are convicted meanwhile.
func TestEmptiedNodesGetTheirClearanceWithFNodesAbsent(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		_, err := runScenario(seed, getLog(), func(r *run) error {
			s := diskScenario{r, t}
			voters, forger := s.listMembers(peer.Consensus), s.listMembers(peer.Executor)[0]
			r.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
			s.client = startClient(r, 10*time.Second)
			s.waitUntilReady(voters...)
			r.scheduleFaultyVerifiers()
			forger.behavior, forger.isFaulty, r.checker.isByzantine[forger.ID()] = "wrong-result", true, true
			forger.Restart()
			voters[0].Crash()
			voters[0].isFaulty, r.spareFaults = true, [peer.RoleCount]int{}
			for index, m := range voters[1:] {
				if index == 3 {
					require.NoError(t, r.requireEpochChange())
				}
				m.RestartWithEmptyDisk()
				s.runFor(r.drawDuration(0, 2*time.Second))
				m.Restart()
				s.waitUntilReady(m)
			}
			return r.checkLiveness()
		}, func(r *run) {
			r.isFaultFree, r.size = true, devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 7, Executors: 4, Verifiers: 13}
		})
		require.NoError(t, err)
	}
}
