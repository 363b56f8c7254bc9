//go:build fakecrypto

package system

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// tipOfferType is that of a message which package chaincopy does not export.
const tipOfferType wire.MessageType = 107

// orderLostBatch returns the height of a batch that nobody serves, some blocks after it. The batch is not voided before
// deliverReports, and no other one is ordered.
func (s diskScenario) orderLostBatch() (height uint64, deliverReports func()) {
	s.client = startClient(s.run, 0)
	s.world.After(warmUpDuration, s.client.submitNew)
	deliverReports = s.dropMessages(new(protocol.MissingBatch).Spec().Type)
	header, err := s.loseNextBatch()
	require.NoError(s.t, err)
	s.addFilter(func(_ peer.ID, message node.Message) bool {
		notice, isNotice := message.(*protocol.CertificateNotice)
		_, isOffer := message.(*protocol.BatchOffer)
		return isOffer || isNotice && notice.Certificate.Header != header
	})
	s.waitUntil("the batch is ordered", func() bool { return s.checker.isOrdered[header] })
	height = uint64(len(s.checker.chain) - 1)
	s.runFor(3 * time.Second)
	return height, deliverReports
}

// The copies have the block of a batch, but not the later one that voided it. The batch then reappears.
func TestRestoredDisksForgetNoSealedVoid(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		height, deliverReports := s.orderLostBatch()
		lost := s.restoreQuorumAfter(func() {
			s.addFilter(func(to peer.ID, _ node.Message) bool { return to.Role == peer.Collector })
			deliverReports()
			s.waitUntil("the height is sealed", func() bool { return s.checker.getSealedHeight() >= height })
		})
		require.Positive(s.t, s.report.Counts["void_batch"])
		s.filters = nil
		s.requireNoVotes(15 * time.Second)
		require.ErrorContains(s.t, checkReady(lost[0]), "a verifier has the finalized height")
		s.resumeOrderingAfterFullStop(lost)
		s.waitUntilReady(lost...)
	})
}

func TestNoVoidIsSealedBeforeVerifiersHaveSyncedItsBlock(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		height, deliverReports := s.orderLostBatch()
		s.dropMessages(tipOfferType)
		deliverReports()
		s.waitUntil("the batch is voided", func() bool { return s.report.Counts["void_batch"] > 0 })
		s.runFor(10 * time.Second)
		require.Less(s.t, s.checker.getSealedHeight(), height)
		s.filters = nil
	})
}

// A faulty combiner would publish any seal for which a quorum has voted.
func TestNoSealVoteIsSentBeforeExecutorsHaveSyncedItsBlock(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 4*time.Second)
		s.runFor(2 * time.Second)
		reportedHeight := uint64(len(s.checker.chain) - 1)
		deliverNotices := s.dropMessages(new(chaincopy.SyncNotice).Spec().Type)
		s.runFor(4 * time.Second)
		for slot := range s.checker.signed {
			if slot.kind == "seal vote" {
				require.LessOrEqual(s.t, slot.number, reportedHeight, "the height of a seal vote of %s", slot.signer)
			}
		}
		deliverNotices()
	})
}

// f+1 consensus nodes are restored from before their seal votes, and restart twice. The q-1 others keep running, so no
// rejoin waits for another role. They have missed the seal, and f of them also the approvals.
func TestRestoredDisksBesideARunningQuorumVoidNoBatchOfAReceipt(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		voters, executors := s.shuffleMembers(peer.Consensus), s.shuffleMembers(peer.Executor)
		faultBound := s.committee.GetFaultBound(peer.Consensus)
		restored, running := voters[:faultBound+1], collectIDs(voters[faultBound+1:])
		uninformed := collectIDs(voters[len(voters)-faultBound:])
		backups := map[*member]simulation.Disk{}
		for _, m := range executors[1:] {
			backups[m] = m.SaveDisk()
		}
		sumsType := new(protocol.ApprovalSums).Spec().Type
		deliverSums := s.dropMessages(sumsType)
		s.client.submitNew()
		s.waitUntilEveryNodeHasABatch()
		// The running nodes get no vote that would reveal the restore.
		deliverVotes := s.dropMessages(new(simplex.Votes).Spec().Type)
		s.runFor(time.Second)
		for _, m := range restored {
			backups[m] = m.SaveDisk()
		}
		endPartition := s.addFilter(func(to peer.ID, message node.Message) bool {
			messageType := message.Spec().Type
			return to.Role == peer.Collector || uninformed[to] || running[to] && messageType != sumsType
		})
		deliverSums()
		s.waitUntil("a transaction is answered", func() bool { return s.report.Counts["answered transaction"] > 0 })
		finalizedHeight := uint64(len(s.checker.chain) - 1)
		crashMembers(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return running[m.ID()] }))
		s.dropMessages(approvedNoticeType)
		s.runFor(time.Second)
		endPartition()
		deliverVotes()
		s.dropMessages(new(protocol.BatchReply).Spec().Type)
		for _, m := range s.members {
			if backup, isRestored := backups[m]; isRestored {
				m.hadOldDisk = true
				m.RestoreDisk(backup)
			}
			if m != executors[0] && m.ID().Role != peer.Gateway {
				m.restartIfStopped()
			}
		}
		s.runFor(s.drawDuration(0, time.Second))
		for _, m := range restored {
			m.Restart()
		}
		var reportCount int
		s.addFilter(func(_ peer.ID, message node.Message) bool {
			if _, isReport := message.(*protocol.MissingBatch); isReport {
				reportCount++
			}
			return false
		})
		s.runFor(10 * time.Second)
		require.Positive(s.t, reportCount, "MissingBatch messages")
		s.requireNoVoidThrough(finalizedHeight)
		s.filters = nil
	})
}

// A batch has a draw, and then the verifiers stop. The operators ignore readiness, and restore each consensus node in turn
// from a copy from before that draw. Executors then report the batch as missing, and nobody serves it.
func TestDisksRestoredInTurnWithoutVerifiersKeepADrawnBatch(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		voters, executors, backups := s.shuffleMembers(peer.Consensus), s.listMembers(peer.Executor), map[*member]simulation.Disk{}
		for _, m := range slices.Concat(voters, executors) {
			backups[m] = m.SaveDisk()
		}
		s.dropMessages(sealVoteType)
		s.client.submitNew()
		s.waitUntil("a block has a draw", func() bool { return len(s.checker.draws.blockIDs) > 0 })
		s.runFor(s.drawDuration(0, time.Second))
		drawnHeight := slices.Max(slices.Collect(maps.Keys(s.checker.draws.blockIDs)))
		crashMembers(slices.Concat(s.listMembers(peer.Verifier), s.listMembers(peer.Collector), executors))
		for _, m := range voters {
			m.RestoreDisk(backups[m])
			m.Restart()
			s.waitUntil("the node orders again", func() bool {
				return strings.Contains(fmt.Sprint(checkReady(m)), "abstaining from sealing")
			})
		}
		s.filters = nil
		var reportCount int
		s.addFilter(func(_ peer.ID, message node.Message) bool {
			if _, isReport := message.(*protocol.MissingBatch); isReport {
				reportCount++
			}
			return false
		})
		for _, m := range executors {
			m.RestoreDisk(backups[m])
			m.Restart()
		}
		s.runFor(10 * time.Second)
		require.Positive(s.t, reportCount, "MissingBatch messages")
		s.requireNoVoidThrough(drawnHeight)
	})
}

// The nodes lose power as they send their first Finalize votes, which nobody receives. The leader stays down, so the view
// times out, and only a node's own disk can keep it from voting to nullify that view.
func TestPowerLossRightAfterAFinalizeVote(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		var view protocol.View
		deliverVotes := s.addFilter(func(_ peer.ID, message node.Message) bool {
			if votes, isVotes := message.(*simplex.Votes); isVotes {
				for _, vote := range votes.Votes {
					if view == 0 && vote.Kind == simplex.Finalize {
						view = vote.View
					}
				}
				return view > 0
			}
			return false
		})
		s.waitUntil("a node votes to finalize", func() bool { return view > 0 })
		crashMembers(s.members)
		s.runFor(time.Second)
		leader := peer.ID{Role: peer.Consensus, Index: simplex.NewLeaderSchedule(s.committee).GetLeader(view)}
		for _, m := range s.members {
			if m.ID() != leader {
				m.Restart()
			}
		}
		// The scenario reports a violation, with its seed.
		_, _ = s.runUntil(func() bool { return false }, 10*time.Second)
		deliverVotes()
	})
}

// A quorum is restored from one moment, and answers as intact until it learns better. Another node starts with an empty disk.
func TestEmptiedNodeDoesNotRelyOnRestoredOnes(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
		s.restoreQuorumAfter(func() { s.waitForSeals(uint64(len(s.checker.chain)) + 12 - s.checker.getSealedHeight()) })
		voters := s.listMembers(peer.Consensus)
		for _, m := range voters {
			if !m.IsRunning() {
				m.RestartWithEmptyDisk()
			}
		}
		s.requireNoVotes(15 * time.Second)
		s.resumeOrderingAfterFullStop(voters)
		s.waitUntilReady(voters...)
	})
}

// Only f+1 of 49 verifiers, which answer last, have kept their disks.
func TestLaunchWaitsForAllButFVerifiers(t *testing.T) {
	_, err := runScenario(*firstSeed, getLog(), func(r *run) error {
		s := diskScenario{r, t}
		s.client = startClient(r, 0)
		verifiers, voters := s.listMembers(peer.Verifier), s.listMembers(peer.Consensus)
		informed := verifiers[:s.committee.GetFaultBound(peer.Verifier)+1]
		s.waitForSeals(2)
		crashMembers(s.members)
		s.runFor(time.Second)
		for _, m := range s.members {
			if !slices.Contains(informed, m) {
				m.RestartWithEmptyDisk()
			}
		}
		s.requireNoVotes(10 * time.Second)
		s.restartStopped()
		s.requireNoVotes(10 * time.Second)
		require.ErrorContains(t, checkReady(voters[0]), "a verifier has the finalized height")
		return nil
	}, func(r *run) {
		r.isFaultFree, r.size = true, devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 49}
	})
	require.NoError(t, err)
}

// The operators need the seal of an empty block to replace the verifiers.
func TestEmptyBlocksAreSealedWithoutVerifiersOnlyWithIntactNodeCount(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		voters, verifiers := s.listMembers(peer.Consensus), s.listMembers(peer.Verifier)
		s.waitForSeals(2)
		crashMembers(verifiers[:2])
		s.waitForSeals(8)
		crashMembers(verifiers)
		s.runFor(2 * time.Second)
		sealedHeight := s.checker.getSealedHeight()
		s.runFor(5 * time.Second)
		require.Equal(s.t, sealedHeight, s.checker.getSealedHeight())
		require.Equal(s.t, peer.Verifier, voters[0].role.(*consensus.Node).GetProgress().AwaitedRole)

		s.config.IntactNodeCount = new(len(voters) - 1)
		crashMembers(voters)()
		s.config.IntactNodeCount = nil
		s.waitForSeals(30)
	})
}
