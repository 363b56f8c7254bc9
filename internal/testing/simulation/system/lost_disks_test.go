//go:build fakecrypto

package system

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// diskScenario is a run without Byzantine members, whose methods fail the test.
type diskScenario struct {
	*run
	t *testing.T
}

// runDiskScenarios calls scenario for a tenth of the seeds, with 4 or 7 consensus nodes.
func runDiskScenarios(t *testing.T, scenario func(s diskScenario)) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			_, err := runScenario(seed, getLog(), func(r *run) error {
				scenario(diskScenario{r, t})
				err := r.checkLiveness()
				if r.checker.checkVoids(); err == nil {
					err = r.checker.err
				}
				return err
			}, func(r *run) {
				r.isFaultFree = true
				r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4 + 3*int(seed%2), Executors: 4, Verifiers: 4}
			})
			require.NoError(t, err)
		})
	}
}

func (s diskScenario) listMembers(role peer.Role) []*member {
	return slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.ID().Role != role })
}

// drawLostNodes returns more than f consensus nodes, and leaves more than f.
func (s diskScenario) drawLostNodes() []*member {
	members, faultBound := s.listMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members[:faultBound+1+s.random.IntN(faultBound)]
}

func (s diskScenario) runFor(duration time.Duration) {
	s.t.Helper()
	_, err := s.runUntil(func() bool { return false }, duration)
	require.NoError(s.t, err)
}

func checkReady(m *member) error { return m.role.(interface{ CheckReady() error }).CheckReady() }

func (s diskScenario) waitUntilReady(members ...*member) {
	s.t.Helper()
	startedAt := s.world.Now()
	for _, m := range members {
		if isReady, err := s.runUntil(func() bool { return checkReady(m) == nil }, livenessTimeout); err != nil || !isReady {
			s.t.Fatalf("%s: CheckReady=%v and error=%v, expected neither: %s", m.ID(), checkReady(m), err, s.describeMembers())
		}
	}
	s.t.Logf("%s and %d others are ready after %s", members[0].ID(), len(members)-1, s.world.Now().Sub(startedAt))
}

func (s diskScenario) dropMessages(messageType wire.MessageType) (stop func()) {
	return s.addFilter(func(_ peer.ID, message node.Message) bool { return message.Spec().Type == messageType })
}

func TestNodeWithLostStoreDoesNotVoteAgain(t *testing.T) {
	for _, name := range []string{"chain", "sealing"} {
		for _, isDeleted := range []bool{false, true} {
			t.Run(fmt.Sprintf("store=%s,isDeleted=%t", name, isDeleted), func(t *testing.T) {
				runDiskScenarios(t, func(s diskScenario) { s.requireAbstention(name, isDeleted) })
			})
		}
	}
}

// requireAbstention loses the store with name after seal votes that no peer received.
func (s diskScenario) requireAbstention(name string, isDeleted bool) {
	s.client = startClient(s.run, 3*time.Second)
	s.runFor(2 * time.Second)
	subject, deliverVotes := s.listMembers(peer.Consensus)[0], s.dropMessages(sealVoteType)
	var saved simulation.Disk
	if !isDeleted {
		saved = subject.SaveDisk()
	}
	s.runFor(time.Second)
	subject.RestoreStore(name, saved)
	for _, m := range s.listMembers(peer.Consensus) {
		m.Restart()
	}
	for slot := range s.checker.signed {
		if slot.signer == subject.ID() && slot.kind == "seal vote" {
			delete(s.checker.signed, slot)
		}
	}
	s.runFor(8 * time.Second)
	for slot := range s.checker.signed {
		if slot.signer == subject.ID() && slot.kind == "seal vote" {
			s.t.Fatalf("%s voted at height %d, expected it to abstain", subject.ID(), slot.number)
		}
	}
	require.ErrorContains(s.t, checkReady(subject), "abstaining from")
	deliverVotes()
	s.waitUntilReady(subject)
}

// The subject is absent from the last certificates, and no peer has its votes in memory.
func TestOldBackupIsDetectedAfterEveryNodeRestarts(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		subject := s.listMembers(peer.Consensus)[0]
		saved := subject.SaveDisk()
		s.runFor(8 * time.Second)
		subject.RestoreDisk(saved)
		s.runFor(5 * time.Second)
		crashMembers(s.members)()
		_, err := s.runUntil(func() bool {
			err := checkReady(subject)
			return err == nil || strings.Contains(err.Error(), "old disk")
		}, time.Minute)
		require.NoError(s.t, err)
		require.ErrorContains(s.t, checkReady(subject), "old disk")
	})
}

func TestEveryDiskIsEmptiedInTurnOnceReady(t *testing.T) {
	for _, loadDuration := range []time.Duration{0, 8 * time.Second} {
		t.Run(fmt.Sprintf("loadDuration=%s", loadDuration), func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				s.client = startClient(s.run, loadDuration)
				members := slices.Concat(s.listMembers(peer.Consensus), s.listMembers(peer.Collector), s.listMembers(peer.Verifier))
				s.waitUntilReady(members...)
				for _, m := range members {
					if m.RestartWithEmptyDisk(); checkReady(m) == nil {
						s.t.Fatalf("%s: CheckReady=nil at the start, expected an error", m.ID())
					}
					s.waitUntilReady(m)
				}
				if keepCount := s.report.Counts[protocol.KeepHeight.String()]; keepCount > 0 {
					s.t.Fatalf("keepCount=%d, expected 0 with at most one abstaining node", keepCount)
				}
			})
		})
	}
}

// warningCounter counts the log lines that say that more than f consensus nodes abstain.
type warningCounter int

func (c *warningCounter) Write(line []byte) (int, error) {
	*c += warningCounter(bytes.Count(line, []byte("more than f consensus nodes abstain")))
	return len(line), nil
}

// A node that waits for its first seal records hears the claims of the nodes that were emptied before it.
func TestNodesWarnOnlyWhileMoreThanFAbstain(t *testing.T) {
	var warningCount warningCounter
	_, err := runScenario(*firstSeed, &warningCount, func(r *run) error {
		s := diskScenario{r, t}
		s.client = startClient(r, 0)
		voters := s.listMembers(peer.Consensus)
		s.waitUntilReady(voters...)
		for _, m := range voters {
			s.waitForSeals(10)
			deliverRecords := s.dropMessages(new(protocol.SealRecords).Spec().Type)
			m.RestartWithEmptyDisk()
			s.runFor(s.drawDuration(2*time.Second, 6*time.Second))
			deliverRecords()
			s.waitUntilReady(m)
		}
		require.Zero(t, warningCount)

		s.dropMessages(sealVoteType)
		for _, m := range voters[:2] {
			m.RestartWithEmptyDisk()
			s.runFor(10 * time.Second)
		}
		require.Positive(t, warningCount)
		return nil
	}, func(r *run) {
		r.isFaultFree, r.size = true, devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
	})
	require.NoError(t, err)
}

// The operators ignore readiness and empty the disks in turn, while ordering continues and nothing is sealed.
func TestSealingResumesAfterMoreThanFNodesAbstain(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 5*time.Second)
		s.runFor(2 * time.Second)
		endStall := s.dropMessages(
			pickOne(s.random, sealVoteType, new(protocol.ApprovalSums).Spec().Type,
				new(protocol.SignedResult).Spec().Type),
		)
		s.runFor(2 * time.Second)
		lost := pickOne(s.random, s.drawLostNodes(), s.listMembers(peer.Consensus))
		for _, m := range lost {
			m.RestartWithEmptyDisk()
			s.runFor(10 * time.Second)
			require.ErrorContains(s.t, checkReady(m), "abstaining from sealing")
		}
		if s.random.IntN(2) == 0 {
			crashMembers(s.members)()
		}
		endStall()
		s.waitUntilReady(lost...)
	})
}

func isFinalizeVote(slot signingSlot, blockID protocol.Hash) bool {
	return strings.HasPrefix(slot.kind, "finalize") && blockID != protocol.Hash{}
}

// permitNullifyWithoutFinalization lets signers contradict their earlier Finalize votes, but only in a
// view whose Finalize votes, the forgotten ones included, never reach a quorum.
func (s diskScenario) permitNullifyWithoutFinalization(signers map[peer.ID]bool) {
	listFinalizeVotes := func() map[signingSlot]protocol.Hash {
		votes := maps.Clone(s.checker.signed)
		maps.DeleteFunc(votes, func(slot signingSlot, blockID protocol.Hash) bool { return !isFinalizeVote(slot, blockID) })
		return votes
	}
	votes := listFinalizeVotes()
	for slot := range votes {
		if signers[slot.signer] {
			delete(s.checker.signed, slot)
		}
	}
	s.t.Cleanup(func() {
		for slot, blockID := range listFinalizeVotes() {
			if forgotten, found := votes[slot]; found && forgotten != blockID {
				s.t.Errorf("%s voted Finalize for %s and %s in view %d", slot.signer, forgotten, blockID, slot.number)
			}
			votes[slot] = blockID
		}
		voteCounts := map[uint64]int{}
		for slot := range votes {
			voteCounts[slot.number]++
		}
		for slot := range votes {
			if blockID, found := s.checker.signed[slot]; found && blockID == (protocol.Hash{}) && voteCounts[slot.number] >= s.committee.GetQuorum() {
				s.t.Errorf("%s voted Nullify in view %d, which has a quorum of Finalize votes", slot.signer, slot.number)
			}
		}
	})
}

// forgetUnrecordedViews makes the checker forget the Finalize votes, draws and finalizations above the last view
// in which an intact node voted Finalize. It does nothing unless lost is a quorum, and never forgets a sealed block.
func (s diskScenario) forgetUnrecordedViews(lost map[peer.ID]bool) {
	if len(lost) < s.committee.GetQuorum() {
		return
	}
	c, recordedView := s.checker, protocol.View(0)
	for slot, blockID := range c.signed {
		if isFinalizeVote(slot, blockID) && !lost[slot.signer] {
			recordedView = max(recordedView, protocol.View(slot.number))
		}
	}
	isUnrecorded := func(blockID protocol.Hash) bool { return c.blocks[blockID].Header.View > recordedView }
	maps.DeleteFunc(c.signed, func(slot signingSlot, blockID protocol.Hash) bool {
		return isFinalizeVote(slot, blockID) && isUnrecorded(blockID)
	})
	maps.DeleteFunc(c.draws.blockIDs, func(_ uint64, blockID protocol.Hash) bool { return isUnrecorded(blockID) })
	for height := len(c.chain) - 1; height >= len(c.sealed) && isUnrecorded(c.chain[height]); height-- {
		for _, header := range c.blocks[c.chain[height]].Payload.Batches {
			delete(c.isOrdered, header)
		}
		c.chain = c.chain[:height]
	}
}

// resumeOrderingAfterFullStop is resumeOrdering with the further step for at most f intact nodes.
func (s diskScenario) resumeOrderingAfterFullStop(lost []*member) {
	restartMembers := crashMembers(s.members)
	for _, m := range lost {
		m.RestoreDisk(nil)
	}
	s.runFor(time.Second) // No message in flight survives the stop of all nodes.
	restartMembers()
	s.resumeOrdering(lost)
}

// resumeOrdering empties the disks of lost at once, and follows the procedure of docs/operations.md.
func (s diskScenario) resumeOrdering(lost []*member) {
	s.forgetUnrecordedViews(collectIDs(lost))
	s.permitNullifyWithoutFinalization(collectIDs(lost))
	for _, m := range lost {
		m.RestartWithEmptyDisk()
	}
	if s.runFor(time.Second); s.random.IntN(2) == 0 {
		crashMembers(s.members)()
	}
	s.runFor(3 * time.Second)
	s.config.IntactNodeCount = new(len(s.committee.Consensus) - len(lost))
	for _, m := range lost {
		if checkReady(m) == nil {
			s.t.Fatalf("%s: CheckReady=nil, expected ordering to have halted", m.ID())
		}
		m.RestoreDisk(nil)
	}
	for _, m := range lost {
		m.Restart()
		s.runFor(s.drawDuration(0, time.Second))
	}
	s.config.IntactNodeCount = nil
}

func TestIntactNodeCountResumesOrdering(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		// The fault leaves votes, certificates and attestations with only some of the nodes.
		lost := s.drawLostNodes()
		deliverVotesToLostNodesOnly := func() func() {
			return s.addFilter(func(to peer.ID, message node.Message) bool {
				_, isVotes := message.(*simplex.Votes)
				return (isVotes || message.Spec().Type == sealVoteType) && !collectIDs(lost)[to]
			})
		}
		endFault := pickOne(s.random, deliverVotesToLostNodesOnly,
			pickOne(s.random, s.degradeNetwork, s.partitionNetwork, s.partitionOneWay, s.dropMessageTypes, s.withholdBatches))()
		s.runFor(s.drawDuration(0, 3*time.Second))
		s.resumeOrdering(lost)
		endFault()
		s.waitUntilReady(lost...)
	})
}

func TestOneIntactNodeWithEverySealSuffices(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		deliverVotes := s.dropMessages(sealVoteType)
		s.runFor(2 * time.Second)
		lost := s.listMembers(peer.Consensus)[1:]
		crashMembers(lost)
		s.runFor(time.Second)
		s.resumeOrdering(lost)
		deliverVotes()
		s.waitUntilReady(lost...)
	})
}

// Neither the intact node nor an executor has the last blocks that the others finalized.
func TestBlocksThatNoIntactNodeHasAreReplaced(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		deliverVotes := s.dropMessages(sealVoteType)
		s.runFor(time.Second)
		members := s.listMembers(peer.Consensus)
		crashMembers(slices.Concat(members[:1], s.listMembers(peer.Executor)))
		lostHeight := len(s.checker.chain) + 4
		isFinalized, err := s.runUntil(func() bool { return len(s.checker.chain) > lostHeight }, time.Minute)
		require.NoError(s.t, err)
		require.True(s.t, isFinalized)
		lostID := s.checker.chain[lostHeight]
		s.resumeOrderingAfterFullStop(members[1:])
		deliverVotes()
		s.waitUntilReady(members...)
		s.waitUntil("the lost height is finalized again", func() bool { return len(s.checker.chain) > lostHeight })
		require.NotEqual(s.t, lostID, s.checker.chain[lostHeight])
	})
}

func TestIntactNodeCountVoidsLostBatch(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.world.After(warmUpDuration, s.client.submitNew)
		header, err := s.loseNextBatch()
		require.NoError(s.t, err)
		_, err = s.runUntil(func() bool { return s.checker.isOrdered[header] }, time.Minute)
		require.NoError(s.t, err)
		lost := s.drawLostNodes()
		s.resumeOrdering(lost)
		if s.waitUntilReady(lost...); s.report.Counts["void_batch"] == 0 {
			s.t.Fatal("no batch was voided")
		}
	})
}

// The intact nodes are down, so only the executors can show that the chain has begun.
func TestEmptiedQuorumDoesNotOrderASecondChain(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		deliverVotes := s.dropMessages(sealVoteType)
		s.runFor(2 * time.Second)
		members := s.listMembers(peer.Consensus)
		restartIntactNode, lost := crashMembers(members[:1]), members[1:]
		crashMembers(lost)
		s.runFor(time.Second)
		stopObserving := s.addFilter(func(_ peer.ID, message node.Message) bool {
			if proposal, isProposal := message.(*simplex.Proposal); isProposal {
				s.t.Fatalf("height %d was proposed, expected no proposal without an intact node", proposal.Block.Header.Height)
			}
			return false
		})
		for _, m := range append(s.listMembers(peer.Executor)[:1], lost...) {
			m.RestartWithEmptyDisk()
		}
		s.runFor(10 * time.Second)
		stopObserving()
		restartIntactNode()
		s.resumeOrderingAfterFullStop(lost)
		deliverVotes()
		s.waitUntilReady(lost...)
	})
}
