//go:build fakecrypto

package system

import (
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

func (s diskScenario) waitUntil(description string, condition func() bool) {
	s.t.Helper()
	isSatisfied, err := s.runUntil(condition, livenessTimeout)
	require.NoError(s.t, err)
	require.True(s.t, isSatisfied, "timeout, waiting until %s: %s", description, s.describeMembers())
}

// waitForSeals returns in the event that seals the last of count further heights.
func (s diskScenario) waitForSeals(count uint64) {
	s.t.Helper()
	expected := s.checker.getSealedHeight() + count
	s.waitUntil("further heights are sealed", func() bool { return s.checker.getSealedHeight() >= expected })
}

// requireNoVotes runs for duration, and fails if any consensus node votes.
func (s diskScenario) requireNoVotes(duration time.Duration) {
	defer s.addFilter(func(_ peer.ID, message node.Message) bool {
		votes, isVotes := message.(*simplex.Votes)
		if isVotes && len(votes.Votes) > 0 {
			s.t.Fatalf("%+v was signed, expected no vote", votes.Votes[0].Ballot)
		}
		return false
	})()
	s.runFor(duration)
}

func (s diskScenario) shuffleMembers(role peer.Role) []*member {
	members := s.listMembers(role)
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	return members
}

// A quorum of equally old consensus nodes starts while every node that knows better is down. Some of that
// quorum are intact, but were down since the backup.
func TestRestoredDisksSignNothingUntilTheProcedure(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 8*time.Second)
		s.runFor(2 * time.Second)
		voters, executors := s.shuffleMembers(peer.Consensus), s.shuffleMembers(peer.Executor)
		quorum, laggingCount := s.committee.GetQuorum(), s.random.IntN(s.committee.GetFaultBound(peer.Consensus)+1)
		lagging, lost, offline := voters[:laggingCount], voters[laggingCount:quorum], slices.Clone(voters[quorum:])
		restored := slices.Concat(lost, executors[1:1+s.random.IntN(len(executors))], s.listMembers(peer.Gateway)[:1])
		if s.random.IntN(2) == 0 {
			// With all other executors restored, only the collectors show the rollback.
			offline = append(offline, executors[0])
		}
		backups := map[*member]simulation.Disk{}
		for _, m := range restored {
			backups[m] = m.SaveDisk()
		}
		crashMembers(lagging)
		s.runFor(4 * time.Second)
		s.waitForSeals(1)

		crashMembers(s.members)
		s.runFor(time.Second)
		for _, m := range s.members {
			backup, isRestored := backups[m]
			if isRestored {
				m.RestoreDisk(backup)
			}
			if !slices.Contains(offline, m) {
				m.Restart()
			}
		}
		s.requireNoVotes(15 * time.Second)
		for _, m := range voters[:quorum] {
			require.ErrorContains(s.t, checkReady(m), "that answered has")
		}
		s.resumeOrderingAfterFullStop(lost)
		s.waitUntilReady(voters...)
	})
}

// restoreQuorumAfter copies the disks of all but f consensus nodes and executors, calls advance, and stops every node.
// It then starts those copies with the other roles, and returns the restored consensus nodes.
func (s diskScenario) restoreQuorumAfter(advance func()) (lost []*member) {
	voters, executors := s.shuffleMembers(peer.Consensus), s.shuffleMembers(peer.Executor)
	lost = voters[:s.committee.GetQuorum()]
	offline := slices.Concat(voters[len(lost):], executors[:1], s.listMembers(peer.Verifier)[:1], s.listMembers(peer.Gateway))
	backups := map[*member]simulation.Disk{}
	for _, m := range slices.Concat(lost, executors[1:]) {
		backups[m] = m.SaveDisk()
	}
	advance()
	crashMembers(s.members)
	s.runFor(time.Second)
	for _, m := range s.members {
		if backup, isRestored := backups[m]; isRestored {
			m.RestoreDisk(backup)
		}
		if !slices.Contains(offline, m) {
			m.Restart()
		}
	}
	return lost
}

// The copies are just older than the block of a receipt, which no collector has seen.
func TestRestoredDisksSignNothingRightAfterAReceipt(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
		lost := s.restoreQuorumAfter(func() {
			s.client.submitNew()
			s.waitUntil("a transaction is answered", func() bool { return s.report.Counts["answered transaction"] > 0 })
		})
		s.requireNoVotes(15 * time.Second)
		for _, m := range lost {
			require.ErrorContains(s.t, checkReady(m), "that answered has")
		}
		s.resumeOrderingAfterFullStop(lost)
		s.waitUntilReady(lost...)
	})
}

// Only the verifiers show that the network was launched before.
func TestEmptiedNetworkIsNotLaunchedAgain(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.world.After(warmUpDuration, s.client.submitNew)
		s.waitUntil("a transaction is answered", func() bool { return s.report.Counts["answered transaction"] > 0 })
		voters, executors := s.listMembers(peer.Consensus), s.listMembers(peer.Executor)
		offline := slices.Concat(executors[:1], s.listMembers(peer.Gateway))
		crashMembers(s.members)
		s.runFor(time.Second)
		for _, m := range s.members {
			switch {
			case slices.Contains(offline, m):
			case m.ID().Role == peer.Verifier:
				m.Restart()
			default:
				m.RestartWithEmptyDisk()
			}
		}
		s.requireNoVotes(15 * time.Second)
		for _, m := range voters {
			require.ErrorContains(s.t, checkReady(m), "a verifier has a draw")
		}
		s.resumeOrderingAfterFullStop(voters)
		s.waitUntilReady(voters...)
	})
}

// resumeAfterFirstVotes returns the lowest view in which the restored nodes lost resume, or 0 if they wait. No vote is
// delivered, so that the manual's procedure can follow.
func (s diskScenario) resumeAfterFirstVotes(lost []*member) (lowestView protocol.View) {
	for _, m := range lost {
		m.hadOldDisk = true
	}
	deliverVotes := s.addFilter(func(_ peer.ID, message node.Message) bool {
		votes, isVotes := message.(*simplex.Votes)
		if isVotes && (lowestView == 0 || votes.View < lowestView) {
			lowestView = votes.View
		}
		return isVotes
	})
	s.runFor(5 * time.Second)
	crashMembers(lost)
	deliverVotes()
	s.resumeOrderingAfterFullStop(lost)
	s.waitUntilReady(lost...)
	return lowestView
}

// The copies may hold the block of the receipt in any phase of its voting. The nodes wait, or resume beyond its view.
func TestDisksRestoredUnderLoadKeepTheBlockOfAReceipt(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
		s.client.submitNew()
		s.runFor(s.drawDuration(0, 10*s.network.Delay))
		var receiptHeight uint64
		lost := s.restoreQuorumAfter(func() {
			answeredCount := s.report.Counts["answered transaction"]
			s.waitUntil("a transaction is answered", func() bool {
				return s.client.pendingCount == 0 || s.report.Counts["answered transaction"] > answeredCount
			})
			for _, executed := range s.checker.reference.executions {
				receiptHeight = max(receiptHeight, executed.height)
			}
		})
		receiptView := s.checker.blocks[s.checker.chain[receiptHeight]].Header.View
		if view := s.resumeAfterFirstVotes(lost); view != 0 {
			require.Greater(s.t, view, receiptView, "the view in which the restored nodes resume")
		}
	})
}

// The copies of the consensus nodes have the block of a receipt, but not their seal votes. The executors' copies lack its batch.
func TestRestoredDisksVoidNoBatchOfAReceipt(t *testing.T) { restoreWithoutSealVotes(t, false) }

// The other consensus nodes have missed the seal and keep running, and only some restored ones reach the verifiers.
func TestRestoredDisksVoidNoBatchOfAReceiptWithRunningNodes(t *testing.T) {
	restoreWithoutSealVotes(t, true)
}

// waitUntilEveryNodeHasABatch returns once each consensus node has finalized the block of the first batch.
func (s diskScenario) waitUntilEveryNodeHasABatch() {
	s.waitUntil("a batch is ordered", func() bool { return len(s.checker.isOrdered) > 0 })
	height := uint64(len(s.checker.chain) - 1)
	for _, m := range s.listMembers(peer.Consensus) {
		s.waitUntil("every node has the block", func() bool { return m.role.(*consensus.Node).GetStatus().Tip.Height >= height })
	}
}

// requireNoVoidThrough permits the void of a batch that is ordered above finalizedHeight, and that nobody serves either.
func (s diskScenario) requireNoVoidThrough(finalizedHeight uint64) {
	for height := range s.checker.voided {
		require.Greater(s.t, height, finalizedHeight, "the height of a void")
	}
}

func restoreWithoutSealVotes(t *testing.T, hasRunningNodes bool) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		voters, executors := s.shuffleMembers(peer.Consensus), s.shuffleMembers(peer.Executor)
		restored := voters[:s.committee.GetQuorum()]
		offline := slices.Concat(voters[len(restored):], executors[:1], s.listMembers(peer.Gateway))
		var running, uninformed []*member
		if hasRunningNodes {
			running = voters[len(restored):]
			uninformed = restored[len(restored)-1-len(running):]
		}
		isAmong := func(id peer.ID, members []*member) bool {
			return slices.ContainsFunc(members, func(m *member) bool { return m.ID() == id })
		}
		backups := map[*member]simulation.Disk{}
		for _, m := range executors[1:] {
			backups[m] = m.SaveDisk()
		}
		deliverSums := s.dropMessages(new(protocol.ApprovalSums).Spec().Type)
		s.client.submitNew()
		s.waitUntilEveryNodeHasABatch()
		// No block follows the copies, because the restored nodes would replace an empty one.
		deliverVotes := s.dropMessages(new(simplex.Votes).Spec().Type)
		s.runFor(time.Second)
		for _, m := range restored {
			backups[m] = m.SaveDisk()
		}
		endPartition := s.addFilter(func(to peer.ID, _ node.Message) bool { return to.Role == peer.Collector || isAmong(to, running) })
		deliverSums()
		s.waitUntil("a transaction is answered", func() bool { return s.report.Counts["answered transaction"] > 0 })
		finalizedHeight := uint64(len(s.checker.chain) - 1)
		crashMembers(slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return slices.Contains(running, m) }))
		s.runFor(time.Second)
		deliverVotes()
		endPartition()
		deliverDraws := s.addFilter(func(to peer.ID, message node.Message) bool {
			reply, isReply := message.(*chaincopy.TipReply)
			return isReply && reply.Drawn != nil && isAmong(to, uninformed)
		})
		deliverBatches := s.dropMessages(new(protocol.BatchReply).Spec().Type)
		var reportCount int
		stopObserving := s.addFilter(func(_ peer.ID, message node.Message) bool {
			if _, isReport := message.(*protocol.MissingBatch); isReport {
				reportCount++
			}
			return false
		})
		for _, m := range s.members {
			if backup, isRestored := backups[m]; isRestored {
				m.hadOldDisk = true
				m.RestoreDisk(backup)
			}
			if !slices.Contains(offline, m) {
				m.Restart()
			}
		}
		s.runFor(10 * time.Second)
		require.Positive(s.t, reportCount, "MissingBatch messages")
		s.requireNoVoidThrough(finalizedHeight)
		stopObserving()
		deliverBatches()
		deliverDraws()
	})
}

// Every copy of a drawn batch is lost, which the nodes cannot tell from a rollback of its seal.
func TestLostBatchWithADrawIsVoidedOnlyWithIntactNodeCount(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		deliverSums := s.dropMessages(new(protocol.ApprovalSums).Spec().Type)
		s.client.submitNew()
		s.waitUntil("a batch is ordered", func() bool { return len(s.checker.isOrdered) > 0 })
		s.runFor(time.Second)
		crashMembers(s.members)
		s.runFor(time.Second)
		deliverSums()
		for _, m := range s.members {
			if role := m.ID().Role; role == peer.Collector || role == peer.Executor {
				m.RestoreDisk(nil)
			}
			m.Restart()
		}
		s.runFor(10 * time.Second)
		require.Zero(s.t, s.report.Counts["void_batch"])

		voters := s.listMembers(peer.Consensus)
		s.config.IntactNodeCount = new(len(voters) - 1)
		crashMembers(voters)()
		s.config.IntactNodeCount = nil
		s.waitUntil("the batch is voided", func() bool { return s.report.Counts["void_batch"] > 0 })
	})
}

// More than f verifiers and f consensus nodes stay down after a power loss.
func TestIntactNodeCountResumesWithoutTheVerifiers(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		voters := s.shuffleMembers(peer.Consensus)
		running := voters[:s.committee.GetQuorum()]
		crashMembers(slices.Concat(voters, s.listMembers(peer.Verifier)[:2]))
		s.runFor(time.Second)
		crashMembers(running)()
		s.requireNoVotes(5 * time.Second)
		require.ErrorContains(s.t, checkReady(running[0]), "2 verifiers have reported their latest draw, expected 3")

		s.config.IntactNodeCount = new(len(voters) - 1)
		crashMembers(running)()
		s.config.IntactNodeCount = nil
		s.client.submitNew()
		s.waitUntil("a transaction is answered", func() bool { return s.report.Counts["answered transaction"] > 0 })
	})
}

// A block without transactions has no draw, and no collector has seen it yet.
func TestRestoredDisksSignNothingRightAfterAnEmptySeal(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		lost := s.restoreQuorumAfter(func() { s.waitForSeals(uint64(len(s.checker.chain)) + 1 - s.checker.getSealedHeight()) })
		sealedView := s.checker.blocks[s.checker.chain[s.checker.getSealedHeight()]].Header.View
		if view := s.resumeAfterFirstVotes(lost); view != 0 {
			require.Greater(s.t, view, sealedView, "the view in which the restored nodes resume")
		}
	})
}

// The nodes lose power as the first leader sends its vote. Nobody has received any vote, so only its own disk can show it.
func TestPowerLossRightAfterAProposal(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		_, err := runScenario(seed, getLog(), func(r *run) error {
			r.client = startClient(r, 0)
			var hasVoted bool
			deliverVotes := r.addFilter(func(_ peer.ID, message node.Message) bool {
				votes, isVotes := message.(*simplex.Votes)
				_, isProposal := message.(*simplex.Proposal)
				hasVoted = hasVoted || isVotes && len(votes.Votes) > 0
				return isVotes || isProposal
			})
			if _, err := r.runUntil(func() bool { return hasVoted }, livenessTimeout); err != nil || !hasVoted {
				return cmp.Or(err, errors.New("liveness: no node votes"))
			}
			restartMembers := crashMembers(r.members)
			deliverVotes()
			restartMembers()
			return r.checkLiveness()
		}, func(r *run) { r.isFaultFree = true })
		if err != nil {
			t.Error(err)
		}
	}
}

// The nodes lose power when a block has a draw and approvals, but no finalization.
func TestDrawOfAnUnfinalizedBlockDelaysNoRestart(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.world.SetNetwork(simulation.Network{Delay: 80 * time.Millisecond})
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		var isDrawn, isApproved bool
		deliverVotes := s.addFilter(func(_ peer.ID, message node.Message) bool {
			switch message := message.(type) {
			case *protocol.DrawShare:
				isDrawn = isDrawn || message.Height >= uint64(len(s.checker.chain))
			case *protocol.VerifierReport:
				isApproved = isApproved || message.Approval != nil && message.Approval.Height >= uint64(len(s.checker.chain))
			case *simplex.Votes:
				return isDrawn
			}
			return false
		})
		for attempt := 0; !isApproved; attempt++ {
			require.Less(s.t, attempt, 20, "transactions without an approval of an unfinalized block")
			isDrawn = false
			s.client.submitNew()
			_, err := s.runUntil(func() bool { return isApproved }, 3*time.Second)
			require.NoError(s.t, err)
		}
		deliverVotes()
		require.NoError(s.t, s.checkRestart())
	})
}

// Every node loses power as a seal forms. No replica has synced it, and no intact consensus node has its block.
func TestProcedureKeepsTheSealThatOnlyAClientHolds(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		members := s.shuffleMembers(peer.Consensus)
		intactCount := s.random.IntN(s.committee.GetFaultBound(peer.Consensus) + 1)
		crashMembers(members[:intactCount])
		s.waitForSeals(1 + s.random.Uint64N(8))
		deliverBlocks := func() {}
		if s.random.IntN(2) == 0 {
			// Executors go on to sign blocks whose finalization they never learn. The blocks are few enough that the
			// abstention of the emptied nodes covers their views.
			deliverBlocks = s.dropMessages(new(protocol.FinalizedBlocks).Spec().Type)
			expected := len(s.checker.chain) + 6
			s.waitUntil("further blocks are finalized", func() bool { return len(s.checker.chain) >= expected })
		}
		crashMembers(s.members)
		deliverBlocks()
		s.resumeOrderingAfterFullStop(members[intactCount:])
		s.waitUntilReady(members...)
	})
}

// The chain records seals whose evidence is on no disk that remains.
func TestLostSealRecordsAreRebuilt(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		deliverRecords := s.dropMessages(new(protocol.SealRecords).Spec().Type)
		s.waitForSeals(4 + s.random.Uint64N(60))
		members := s.listMembers(peer.Consensus)
		s.resumeOrderingAfterFullStop(members)
		deliverRecords()
		s.waitUntilReady(members...)
	})
}

// With at most f intact nodes, the one executor that has not answered may be the only honest holder of a sealed block.
func TestProcedureWaitsForEveryExecutor(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 3*time.Second)
		s.runFor(2 * time.Second)
		members, absent := s.listMembers(peer.Consensus), s.listMembers(peer.Executor)[2]
		crashMembers(s.members)
		s.runFor(time.Second)
		s.forgetUnrecordedViews(collectIDs(members))
		s.permitNullifyWithoutFinalization(collectIDs(members))
		s.config.IntactNodeCount = new(0)
		for _, m := range members {
			m.RestoreDisk(nil)
		}
		for _, m := range s.members {
			if m != absent {
				m.Restart()
			}
		}
		s.requireNoVotes(10 * time.Second)
		require.ErrorContains(s.t, checkReady(members[0]), "expected 4: waiting for [executor-2]")
		absent.Restart()
		s.waitUntilReady(members...)
	})
}

// No executor's copy reaches back to the first block, so the emptied consensus nodes must skip to a later one.
func TestProcedureSkipsTheBlocksThatNoExecutorHas(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 3*time.Second)
		s.waitForSeals(40)
		for _, m := range s.listMembers(peer.Executor) {
			m.RestoreStore("chain", nil)
			m.Restart()
			s.waitUntilReady(m)
		}
		s.waitForSeals(protocol.MaxBatchLifetime + 20)
		members := s.listMembers(peer.Consensus)
		s.resumeOrderingAfterFullStop(members)
		s.waitUntilReady(members...)
	})
}

func TestNoHeightIsSealedBeforeExecutorsHaveSyncedItsBlock(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 4*time.Second)
		s.runFor(2 * time.Second)
		reportedHeight := uint64(len(s.checker.chain) - 1)
		deliverNotices := s.dropMessages(new(chaincopy.SyncNotice).Spec().Type)
		s.runFor(4 * time.Second)
		require.Greater(s.t, uint64(len(s.checker.chain)-1), reportedHeight+4)
		require.LessOrEqual(s.t, s.checker.getSealedHeight(), reportedHeight)
		deliverNotices()
	})
}

// A block far above the executed height voids a batch, and the executors learn of that only from a status.
func TestNoVoidIsSealedBeforeExecutorsHaveSyncedItsBlock(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.world.After(warmUpDuration, s.client.submitNew)
		deliverReports := s.dropMessages(new(protocol.MissingBatch).Spec().Type)
		header, err := s.loseNextBatch()
		require.NoError(s.t, err)
		s.waitUntil("the batch is ordered", func() bool { return s.checker.isOrdered[header] })
		height := uint64(len(s.checker.chain) - 1)
		s.waitUntil("ordering is far ahead", func() bool { return uint64(len(s.checker.chain)) > height+450 })
		deliverBlocks := s.addFilter(func(to peer.ID, message node.Message) bool {
			_, isRun := message.(*protocol.FinalizedBlocks)
			return isRun && to.Role == peer.Executor
		})
		deliverReports()
		s.waitUntil("the batch is voided", func() bool { return s.report.Counts["void_batch"] > 0 })
		s.runFor(10 * time.Second)
		require.Less(s.t, s.checker.getSealedHeight(), height)

		deliverBlocks()
		s.waitUntil("the height is sealed", func() bool { return s.checker.getSealedHeight() >= height })
		members := s.listMembers(peer.Consensus)
		s.resumeOrderingAfterFullStop(members)
		s.waitUntilReady(members...)
	})
}

func TestRestartAmongRunningPeersNeedsNoOtherRole(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		members, faultBound := s.shuffleMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
		s.waitUntilReady(members...)
		crashMembers(slices.Concat(members[:faultBound], s.listMembers(peer.Executor), s.listMembers(peer.Collector)))
		members[faultBound].Restart()
		expected := len(s.checker.chain) + 8
		s.waitUntil("ordering resumes", func() bool { return len(s.checker.chain) >= expected })
	})
}

// approveReplacement starts new consensus nodes, and approves the first change, in which they replace leaving. It returns the last.
func (s diskScenario) approveReplacement(leaving ...*member) (joiner *member) {
	change := &protocol.Change{
		Version: protocol.Version, GenesisHash: s.committee.GenesisHash, Epoch: 1, ClusterSize: 3,
	}
	for _, m := range leaving {
		change.Leaving = append(change.Leaving, m.identity.NodeKey.Public())
		change.Entries = append(change.Entries, s.addJoiningMember(peer.Consensus))
	}
	for _, share := range s.dealShares(len(s.committee.Consensus)) {
		change.ShareKeys = append(change.ShareKeys, share.Public())
	}
	data, err := json.Marshal(change)
	require.NoError(s.t, err)
	s.changes = append(s.changes, approvedChange{change.Epoch, data})
	return s.members[len(s.members)-1]
}

// f nodes that stay crash for good at a random time before, during or after the switch to a joiner that runs.
func TestReplacementToleratesFCrashesAtAnyTime(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 8*time.Second)
		members := s.shuffleMembers(peer.Consensus)
		s.waitUntilReady(members...)
		s.approveReplacement(members[0])
		for _, m := range members[1 : 1+s.committee.GetFaultBound(peer.Consensus)] {
			s.world.After(s.drawDuration(0, 3*time.Second), m.Crash)
		}
		s.waitUntil("the epoch begins", func() bool { return s.checker.committee.Epoch == 1 })
		s.runFor(3 * time.Second)
		s.waitForSeals(8)
		members[0].Crash()
		s.waitForSeals(8)
	})
}

// The joiner first starts when its epoch has unsealed heights and f other nodes are down, so every quorum needs it.
func TestLateJoinerDoesNotCountAgainstF(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		members := s.listMembers(peer.Consensus)
		joiner := s.approveReplacement(members[0])
		joiner.Crash()
		s.waitUntil("the epoch begins", func() bool { return s.checker.committee.Epoch == 1 })
		s.waitForSeals(8)

		crashMembers(members[1 : 1+s.committee.GetFaultBound(peer.Consensus)])
		s.runFor(time.Second)
		joiner.Restart()
		s.waitForSeals(8)
		s.waitUntilReady(joiner)

		// It has now voted, so an empty disk is no first start.
		joiner.RestartWithEmptyDisk()
		s.runFor(5 * time.Second)
		require.ErrorContains(s.t, checkReady(joiner), "empty or old disk")
	})
}

// The f joiners first start while f other nodes are down, so fewer than q-1 nodes can show that they have never voted.
func TestLateJoinersCountEachOther(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 6*time.Second)
		s.runFor(2 * time.Second)
		members, faultBound := s.listMembers(peer.Consensus), s.committee.GetFaultBound(peer.Consensus)
		s.approveReplacement(members[:faultBound]...)
		joiners := s.members[len(s.members)-faultBound:]
		crashMembers(joiners)
		s.waitUntil("the epoch begins", func() bool { return s.checker.committee.Epoch == 1 })
		s.waitForSeals(8)

		crashMembers(members[faultBound : 2*faultBound])
		s.runFor(time.Second)
		for _, m := range joiners {
			m.hasLaunchFile = true
			m.Restart()
		}
		s.waitForSeals(8)
		s.waitUntilReady(joiners...)

		joiners[0].RestartWithEmptyDisk()
		s.runFor(5 * time.Second)
		require.ErrorContains(s.t, checkReady(joiners[0]), "empty or old disk")
		for _, m := range members[faultBound : 2*faultBound] {
			m.Restart()
		}
	})
}

// The joiner first starts while f other nodes are down, so every quorum needs it.
func TestFirstStartCountsInALaterEpochAndInTheProcedure(t *testing.T) {
	for name, isProcedure := range map[string]bool{"later epoch": false, "procedure": true} {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				s.client = startClient(s.run, 0)
				s.runFor(2 * time.Second)
				members := s.listMembers(peer.Consensus)
				joiner := s.approveReplacement(members[0])
				joiner.Crash()
				s.waitUntil("epoch 1 begins", func() bool { return s.checker.committee.Epoch == 1 })
				if isProcedure {
					s.config.IntactNodeCount = new(len(members) - 1)
				} else {
					data, err := json.Marshal(protocol.Change{Version: protocol.Version, GenesisHash: s.committee.GenesisHash, Epoch: 2, ClusterSize: 3})
					require.NoError(s.t, err)
					s.changes = append(s.changes, approvedChange{2, data})
					s.waitUntil("epoch 2 begins", func() bool { return s.checker.committee.Epoch == 2 })
				}
				s.waitForSeals(8)

				crashMembers(members[1 : 1+s.committee.GetFaultBound(peer.Consensus)])
				s.runFor(time.Second)
				joiner.hasLaunchFile = true
				joiner.Restart()
				s.waitForSeals(8)
				s.waitUntilReady(joiner)
				s.config.IntactNodeCount = nil
			})
		})
	}
}

func TestNodeWithSlowClockIsNotReady(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		members := s.listMembers(peer.Consensus)
		s.waitUntilReady(members...)
		members[0].SetClockSkew(-30 * time.Second)
		members[0].Restart()
		s.runFor(8 * time.Second)
		require.ErrorContains(s.t, checkReady(members[0]), "behind the finalized block")
		require.Equal(s.t, []int{0}, listAbsent(members[1], peer.Consensus))

		members[0].SetClockSkew(0)
		s.listMembers(peer.Executor)[3].Crash()
		s.runFor(8 * time.Second)
		require.Empty(s.t, listAbsent(members[1], peer.Consensus))
		require.Equal(s.t, []int{3}, listAbsent(members[1], peer.Executor))
	})
}

// The node returns with its disk and follows the chain, but can vote for no seal until it has the earlier records.
func TestNodeFarBehindInSealsIsAbsent(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		members := s.listMembers(peer.Consensus)
		s.waitUntilReady(members...)
		members[0].Crash()
		require.NoError(s.t, s.sealHeights(300))
		deliverRecords := s.dropMessages(new(protocol.SealRecords).Spec().Type)
		members[0].Restart()
		s.runFor(8 * time.Second)
		require.ErrorContains(s.t, checkReady(members[0]), "fetching seal records")
		require.Equal(s.t, []int{0}, listAbsent(members[1], peer.Consensus))

		deliverRecords()
		s.waitUntilReady(members[0])
		s.waitUntil("the node is present", func() bool { return len(listAbsent(members[1], peer.Consensus)) == 0 })
	})
}

func listAbsent(observer *member, role peer.Role) []int {
	return slices.Collect(observer.role.(*consensus.Node).GetProgress().Absent[role].All())
}
