//go:build fakecrypto

package system

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// cloneScenario is a network that has halted at a fork for longer than its clone ran.
type cloneScenario struct {
	diskScenario
	cloneDisks map[peer.ID]simulation.Disk
}

// runCloneScenario simulates one seed twice. The first run continues at the fork, and is the clone. The second
// calls scenario while its members are paused, and returns that result.
func runCloneScenario(t *testing.T, scenario func(s cloneScenario) error) error {
	return runScenarioAfterClone(t, func(diskScenario) {}, scenario)
}

// runScenarioAfterClone is runCloneScenario with a clone that begins with startClone.
func runScenarioAfterClone(t *testing.T, startClone func(s diskScenario), scenario func(s cloneScenario) error) (scenarioErr error) {
	const cloneDuration = 12 * time.Second
	runFromFork := func(resume func(s diskScenario)) {
		_, err := runScenario(0, getLog(), func(r *run) error {
			s := diskScenario{r, t}
			s.client = startClient(r, 0)
			s.waitForSeals(5)
			resume(s)
			return nil
		}, disableFaults, func(r *run) {
			r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
		})
		require.NoError(t, err)
	}
	cloneDisks := map[peer.ID]simulation.Disk{}
	runFromFork(func(s diskScenario) {
		endTime := s.world.Now().Add(cloneDuration)
		startClone(s)
		s.runFor(endTime.Sub(s.world.Now()))
		for _, m := range s.members {
			cloneDisks[m.ID()] = m.SaveDisk()
		}
	})
	runFromFork(func(s diskScenario) {
		endHalt := s.addFilter(func(peer.ID, node.Message) bool { return true })
		s.runFor(cloneDuration + time.Second)
		endHalt()
		scenarioErr = scenario(cloneScenario{s, cloneDisks})
	})
	return scenarioErr
}

// startFromClone restarts the first member of role with the clone's disk and the production code, as a faulty member.
func (s cloneScenario) startFromClone(role peer.Role) *member {
	m := s.listMembers(role)[0]
	m.Crash()
	m.behavior, s.checker.isByzantine[m.ID()] = fieldMutation, true
	m.RestoreDisk(s.cloneDisks[m.ID()])
	m.Restart()
	return m
}

// checkSealing returns an error unless heightCount further heights are sealed in time.
func (s cloneScenario) checkSealing(heightCount uint64) error {
	expectedHeight := s.checker.getSealedHeight() + heightCount
	isSealed, err := s.runUntil(func() bool { return s.checker.getSealedHeight() >= expectedHeight }, maxSealGap)
	if !isSealed {
		return cmp.Or(err, fmt.Errorf("height %d is not sealed: %s", expectedHeight, s.describeMembers()))
	}
	return err
}

// The network is above the fork, and in a lower view than the clone.
func TestConsensusNodeWithTheDiskOfACloneStopsNoOther(t *testing.T) {
	require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
		s.waitForSeals(10)
		s.startFromClone(peer.Consensus)
		return s.checkSealing(20)
	}))
}

// An honest consensus node and a gateway stay at the fork, and then hear only one faulty consensus node and one faulty executor.
func TestLaggingConsensusNodeNamesNoHeightOfAClone(t *testing.T) {
	require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
		victim := s.listMembers(peer.Gateway)[0]
		isolated := []peer.ID{s.listMembers(peer.Consensus)[1].ID(), victim.ID()}
		s.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
			const rejoinRequestType, rejoinReplyType = 70, 71
			messageType := message.Spec().Type
			return slices.Contains(isolated, from) == slices.Contains(isolated, to) ||
				messageType == rejoinRequestType || messageType == rejoinReplyType
		})
		s.waitForSeals(10)
		isolated = append(isolated, s.startFromClone(peer.Consensus).ID(), s.startFromClone(peer.Executor).ID())
		genuineIDs := slices.Clone(s.checker.sealed)
		getSeal := func() *protocol.ResultHeader { return new(victim.role.(*gateway.Gateway).GetStatus().Seal.Header) }
		s.world.RunUntil(func() bool { return !slices.Contains(genuineIDs, getSeal().ComputeID()) }, maxSealGap)
		if seal := getSeal(); !slices.Contains(genuineIDs, seal.ComputeID()) {
			return fmt.Errorf("%s serves the clone's seal of height %d", victim.ID(), seal.Height)
		}
		return nil
	}))
}

// The restarted node is needed for a quorum, and one of its rejoin replies has the clone's certificates.
func TestRestartedConsensusNodeAdoptsNoCertificateOfAClone(t *testing.T) {
	require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
		s.waitForSeals(10)
		s.startFromClone(peer.Consensus)
		for _, m := range s.listMembers(peer.Consensus)[1:] {
			s.waitForSeals(3)
			m.Crash()
			m.Restart()
		}
		s.waitForSeals(20)
		return nil
	}))
}

// restartBesideAClone starts all consensus nodes at once, one of them with the clone's disk.
func (s cloneScenario) restartBesideAClone() (faulty *member, honest []*member) {
	honest = s.listMembers(peer.Consensus)[1:]
	restartHonest := crashMembers(honest)
	faulty = s.startFromClone(peer.Consensus)
	restartHonest()
	return faulty, honest
}

// The ledgers differ in sealed blocks. The clone has the higher seal at first, and the network after 400 further heights.
func TestStartWithoutARunningQuorumTakesNoCertificateOfAClone(t *testing.T) {
	for _, heightCount := range []uint64{10, 400} {
		require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
			for range heightCount / 10 {
				s.waitForSeals(10)
			}
			s.restartBesideAClone()
			return s.checkSealing(20)
		}))
	}
}

// The clone continues the network's own tip, so to the others its node equals the only one that was not restored.
func TestStartAtTheForkWaitsAndAdoptsNoBlockOfAClone(t *testing.T) {
	require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
		faulty, honest := s.restartBesideAClone()
		s.runFor(time.Minute)
		for _, m := range honest {
			require.ErrorContains(t, checkReady(m), "the disks of a clone")
			require.Contains(t, s.checker.chain, m.role.(*consensus.Node).GetStatus().Tip.ComputeID())
		}
		faulty.Crash()
		return s.recoverFromExecutors(honest)
	}))
}

// recoverFromExecutors follows the procedure of docs/operations.md for voters, with no intact node.
func (s cloneScenario) recoverFromExecutors(voters []*member) error {
	s.forgetUnrecordedViews(collectIDs(s.listMembers(peer.Consensus)))
	s.permitNullifyWithoutFinalization(collectIDs(voters))
	s.config.IntactNodeCount = new(0)
	for _, m := range voters {
		m.RestartWithEmptyDisk()
	}
	return s.checkSealing(20)
}

// This is the limit that docs/guarantees.md states: the operators have declared the votes lost, and one node has later certificates.
func TestRecoveryBelievesOneNodeEvenWithTheDiskOfAClone(t *testing.T) {
	require.NoError(t, runCloneScenario(t, func(s cloneScenario) error {
		honest := s.listMembers(peer.Consensus)[1:]
		crashMembers(honest)
		faulty := s.startFromClone(peer.Consensus)
		getHeight := func(m *member) uint64 { return m.role.(*consensus.Node).GetStatus().Tip.Height }
		s.world.RunFor(time.Second)
		cloneHeight := getHeight(faulty)
		require.Greater(t, cloneHeight, uint64(len(s.checker.chain)))
		s.config.IntactNodeCount = new(0)
		for _, m := range honest {
			m.RestartWithEmptyDisk()
		}
		require.True(t, s.world.RunUntil(func() bool { return honest[0].role != nil && getHeight(honest[0]) >= cloneHeight }, maxSealGap))
		return nil
	}))
}
