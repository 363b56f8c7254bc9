//go:build fakecrypto

package system

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// No node that answers has a block of epoch 1, as if that had just begun.
func TestEmptiedNodesDoNotBeginALaterEpochAgain(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		require.NoError(s.t, s.requireEpochChange())
		s.waitForSeals(10)
		members := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return !s.isCurrent(m) })
		crashMembers(members)
		s.runFor(time.Second)
		intactDisks := map[*member]simulation.Disk{}
		for _, m := range members {
			intactDisks[m] = m.SaveDisk()
			m.RestartWithEmptyDisk()
		}
		s.requireNoVotes(15 * time.Second)
		crashMembers(members)
		s.runFor(time.Second)
		for _, m := range members {
			m.RestoreDisk(intactDisks[m])
			m.Restart()
		}
	})
}

// All consensus nodes lose their disks before the first block of epoch 1.
func TestProcedureBeginsAnEpochAfterEveryDiskWasLost(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		require.NoError(s.t, s.requireEpochChange())
		deliverVotes := s.addFilter(func(_ peer.ID, message node.Message) bool {
			_, isVotes := message.(*simplex.Votes)
			return isVotes
		})
		s.runFor(2 * time.Second)
		voters := slices.DeleteFunc(s.listMembers(peer.Consensus), func(m *member) bool { return !s.isCurrent(m) })
		restartMembers := crashMembers(s.members)
		s.runFor(time.Second)
		deliverVotes()
		s.forgetUnrecordedViews(collectIDs(voters))
		s.config.IntactNodeCount, s.config.LaunchEpoch = new(0), 1
		for _, m := range voters {
			m.hadOldDisk = true
			m.RestoreDisk(nil)
		}
		restartMembers()
		s.waitUntilReady(voters...)
	})
}

// f joiners and the other members lose their disks in epoch 1, except for f consensus nodes that have missed it.
// Each directory has the launch file of epoch 0, as if it had been deployed again.
func TestEmptiedJoinersAndAnOldLaunchFileBeginNoEpochAgain(t *testing.T) {
	for name, intactCount := range map[string]*int{"restart": nil, "procedure": new(0)} {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				s.client = startClient(s.run, 0)
				s.runFor(2 * time.Second)
				voters, faultBound := s.listMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
				s.approveReplacement(voters[:faultBound]...)
				lagging := voters[faultBound : 2*faultBound]
				crashMembers(lagging)
				s.waitUntil("epoch 1 begins", func() bool { return s.checker.committee.Epoch == 1 })
				s.waitForSeals(10)
				crashMembers(s.members)
				s.runFor(time.Second)
				s.config.IntactNodeCount = intactCount
				intactDisks := map[*member]simulation.Disk{}
				for _, m := range s.members {
					if intactDisks[m] = m.SaveDisk(); !slices.Contains(lagging, m) {
						m.RestoreDisk(nil)
					}
					m.Restart()
				}
				s.requireNoVotes(15 * time.Second)
				crashMembers(s.members)
				s.runFor(time.Second)
				s.config.IntactNodeCount = nil
				for _, m := range s.members {
					m.RestoreDisk(intactDisks[m])
					m.Restart()
				}
			})
		})
	}
}

// The joiner's directory is deployed again as it was before its first vote.
func TestPeersRevealTheVotesOfAJoinerWithAnOldLaunchFile(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		joiner := s.approveReplacement(s.listMembers(peer.Consensus)[0])
		s.waitUntil("epoch 1 begins", func() bool { return s.checker.committee.Epoch == 1 })
		s.waitForSeals(8)
		s.waitUntilReady(joiner)
		joiner.Crash()
		s.waitForSeals(20)
		restartMembers := crashMembers(s.members)
		s.runFor(time.Second)
		joiner.RestoreDisk(nil)
		joiner.hasLaunchFile = true
		restartMembers()
		s.waitUntil("the joiner abstains", func() bool {
			return joiner.role != nil && strings.Contains(fmt.Sprint(checkReady(joiner)), "abstaining from")
		})
		s.waitUntilReady(joiner)
	})
}

// recoverInEndedEpoch starts the procedure with empty consensus disks, and with copies from epoch 0 on the other nodes,
// although epoch 1 has seals. The nodes stand for the first members of a network that has grown, and the returned disks
// of epoch 1 for the members that they do not know.
func (s diskScenario) recoverInEndedEpoch(isCopyRecognized bool, latestEpoch *uint64) (intactDisks map[*member]simulation.Disk) {
	s.client = startClient(s.run, 0)
	s.runFor(2 * time.Second)
	genesis, backups := s.checker.committee, map[*member]simulation.Disk{}
	for _, m := range s.members {
		if m.ID().Role != peer.Consensus {
			backups[m] = m.SaveDisk()
		}
	}
	data, err := json.Marshal(protocol.Change{Version: protocol.Version, GenesisHash: genesis.GenesisHash, Epoch: 1, ClusterSize: 3})
	require.NoError(s.t, err)
	s.changes = append(s.changes, approvedChange{1, data})
	s.waitUntil("epoch 1 begins", func() bool { return s.checker.committee.Epoch == 1 })
	s.waitForSeals(10)
	crashMembers(s.members)
	s.runFor(time.Second)

	intactDisks = map[*member]simulation.Disk{}
	s.config.IntactNodeCount, s.config.LatestEpoch = new(0), latestEpoch
	for _, m := range s.members {
		intactDisks[m], m.committee = m.SaveDisk(), genesis
		m.origin = &chaincopy.Origin{MayBeRestored: isCopyRecognized, OnCurrent: func() {}}
		m.RestoreDisk(backups[m])
		m.Restart()
	}
	return intactDisks
}

func TestProcedureResumesNoEpochThatHasEnded(t *testing.T) {
	for name, latestEpoch := range map[string]*uint64{"copies": nil, "snapshots and a named epoch": new(uint64(1))} {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				intactDisks := s.recoverInEndedEpoch(latestEpoch == nil, latestEpoch)
				s.requireNoVotes(15 * time.Second)

				voters := s.listMembers(peer.Consensus)
				s.forgetUnrecordedViews(collectIDs(voters))
				s.permitNullifyWithoutFinalization(collectIDs(voters))
				for _, m := range s.members {
					if !slices.Contains(voters, m) {
						m.RestoreDisk(intactDisks[m])
						m.committee, m.origin = s.checker.committee, nil
						m.Restart()
					}
				}
				s.waitForSeals(10)
				s.waitUntilReady(voters...)
			})
		})
	}
}

// f executors may be restored or claim to be, because the others know any later epoch.
func TestProcedureNeedsNoNamedEpochWithFRestoredExecutors(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		voters, executor, callCount := s.listMembers(peer.Consensus), s.listMembers(peer.Executor)[0], 0
		crashMembers(voters)
		s.runFor(time.Second)
		executor.Crash()
		executor.origin = &chaincopy.Origin{MayBeRestored: true, OnCurrent: func() { callCount++ }}
		s.resumeOrderingAfterFullStop(voters)
		s.waitUntilReady(voters...)
		require.Equal(s.t, 1, callCount)
	})
}

// f+1 nodes lose their disks, and one of them stays down, so only f claim to abstain from sealing.
func TestProcedureResumesSealingWhileAnEmptiedNodeStaysDown(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		recovering := s.recoverWithOneNodeDown(1)
		require.NoError(s.t, s.checkSealingResumes())
		s.waitUntilReady(recovering...)
	})
}

// Each start with an empty disk abstains from further views, which the intact nodes must not leave by growing timeouts.
func TestRepeatedProcedureResumesSealingWhileAnEmptiedNodeStaysDown(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.recoverWithOneNodeDown(3)
		require.NoError(s.t, s.checkSealingResumes())
	})
}

// Of f+1 emptied nodes, f are down, or connected but waiting without the count. Only one can say that it abstains.
func TestRepeatedProcedureResumesSealingWithFAbsentNodes(t *testing.T) {
	for _, isConnected := range []bool{false, true} {
		t.Run(fmt.Sprintf("isConnected=%t", isConnected), func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				s.client = startClient(s.run, 6*time.Second)
				voters := s.shuffleMembers(peer.Consensus)
				lost := voters[:s.committee.GetFaultBound(peer.Consensus)+1]
				if isConnected {
					// The waiting nodes would rejoin once the recovering one has.
					s.runFor(2 * time.Second)
					s.addFilter(func(to peer.ID, message node.Message) bool {
						return collectIDs(lost[1:])[to] && fmt.Sprintf("%T", message) == "*simplex.rejoinReply"
					})
				}
				for range 4 {
					s.runFor(s.drawDuration(2*time.Second, 5*time.Second))
					crashMembers(lost)
					s.runFor(time.Second)
					s.permitNullifyWithoutFinalization(collectIDs(lost))
					for _, m := range lost[1:] {
						m.RestoreDisk(nil)
						if isConnected {
							m.Restart()
						}
					}
					s.config.IntactNodeCount = new(len(voters) - len(lost))
					lost[0].RestartWithEmptyDisk()
					s.config.IntactNodeCount = nil
				}
				require.NoError(s.t, s.checkSealingResumes())
				s.waitUntilReady(lost[0])
				s.filters = nil
			})
		})
	}
}

// recoverWithOneNodeDown crashes f+1 consensus nodes, and starts all but one of them startCount times with an empty disk.
func (s diskScenario) recoverWithOneNodeDown(startCount int) (recovering []*member) {
	s.client = startClient(s.run, 6*time.Second)
	s.runFor(2 * time.Second)
	voters := s.listMembers(peer.Consensus)
	lost := voters[:s.committee.GetFaultBound(peer.Consensus)+1]
	s.config.IntactNodeCount = new(len(voters) - len(lost))
	for index := range startCount {
		if index > 0 {
			s.runFor(4 * time.Second)
		}
		crashMembers(lost)
		s.runFor(time.Second)
		s.forgetUnrecordedViews(collectIDs(lost))
		s.permitNullifyWithoutFinalization(collectIDs(lost))
		for _, m := range lost[1:] {
			m.RestartWithEmptyDisk()
		}
	}
	return lost[1:]
}

func (s diskScenario) checkSealingResumes() error {
	expectedHeight := s.checker.getSealedHeight() + 20
	hasResumed, err := s.runUntil(func() bool { return s.checker.getSealedHeight() >= expectedHeight }, time.Minute)
	require.NoError(s.t, err)
	if !hasResumed {
		return fmt.Errorf("the sealed height is %d, expected at least %d", s.checker.getSealedHeight(), expectedHeight)
	}
	return nil
}

// f emptied nodes stay down, so every quorum needs all others. The intact nodes run without the count.
func TestProcedureResumesSealingWithFEmptiedNodesDown(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		voters, faultBound := s.shuffleMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
		lost := voters[:faultBound+1+s.random.IntN(len(voters)-faultBound)]
		endStall := s.dropMessages(pickOne(s.random, sealVoteType, new(protocol.SignedResult).Spec().Type))
		s.runFor(s.drawDuration(0, 2*time.Second))
		crashMembers(s.members)
		s.runFor(time.Second)
		endStall()
		s.forgetUnrecordedViews(collectIDs(lost))
		s.permitNullifyWithoutFinalization(collectIDs(lost))
		for _, m := range s.members {
			if !slices.Contains(lost, m) {
				m.Restart()
			}
		}
		s.config.IntactNodeCount = new(len(voters) - len(lost))
		for _, m := range lost[faultBound:] {
			m.RestartWithEmptyDisk()
			s.runFor(s.drawDuration(0, time.Second))
		}
		s.config.IntactNodeCount = nil
		s.waitUntilReady(lost[faultBound:]...)
		s.waitForSeals(20)
		for _, m := range lost[:faultBound] {
			m.RestartWithEmptyDisk()
			s.waitUntilReady(m)
		}
	})
}
