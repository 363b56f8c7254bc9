//go:build !fakecrypto

package membership

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

// resharingTimeout bounds a resharing in which all holders run, in simulated time.
const resharingTimeout = 10 * time.Second

func TestOnlyApproversVoteAndOnlyWithAQuorum(t *testing.T) {
	f, updateCount := newFixture(t, 1), 0
	f.alterUpdate = func(int, int, *update) bool { updateCount++; return true }
	f.RunFor(time.Minute)
	require.Zero(t, updateCount)

	change := f.makeChange()
	first := makeProposal(change)
	change.ClusterSize = 2
	second := makeProposal(change)
	f.approveProposal(first, 0, 1, 2, 3, joinerIndex)
	f.approveProposal(second, 4, 5)
	f.RunFor(time.Minute)
	require.Empty(t, f.listVoters())
	tallies := f.getReport(6).Proposals
	require.Len(t, tallies, 2)
	require.Equal(t, Tally{ID: first.ComputeID(), Approvals: Count{4, 5, []string{"consensus-4", "consensus-5", "consensus-6"}}}, tallies[0])
	require.Equal(t, wire.Encode(second), f.machines[6].agent.AnswerRequest(&Request{ProposalID: second.ComputeID()}))

	f.approveProposal(first, 4)
	require.Equal(t, first.ChangeData, f.waitForQuorum(5*time.Second))
	require.NoError(t, f.machines[5].directory.DeleteApproval(1))
	f.RunFor(time.Minute)
	require.Equal(t, []int{0, 1, 2, 3, 4}, f.listVoters())
	require.Len(t, f.getReport(6).Proposals, 1)
}

func TestFaultyMembersOccupyOneProposalEach(t *testing.T) {
	f := newFixture(t, 1)
	f.alterUpdate = func(sender, _ int, message *update) bool {
		if sender >= 5 {
			change := f.makeChange()
			change.ClusterSize = 5 + f.Random().IntN(1<<20)
			message.proposal = &Proposal{ChangeData: EncodeChange(change, nil), Reshares: true}
			message.state.approvedID = message.proposal.ComputeID()
		}
		return true
	}
	f.approveProposal(makeProposal(f.makeChange()), 0, 1, 2, 3)
	for range 100 {
		f.RunFor(tickInterval)
		require.LessOrEqual(t, len(f.machines[4].agent.board.proposals), 3)
		require.LessOrEqual(t, len(f.machines[4].agent.board.sessions), 1)
	}
	f.approveProposal(makeProposal(f.makeChange()), 4)
	f.waitForQuorum(5 * time.Second)
}

func TestResharingDoesNotWaitForALeavingNode(t *testing.T) {
	f := newFixture(t, 1)
	f.machines[0].Crash()
	f.approveProposal(f.makeReplacement(), 1, 2, 3, 4)
	f.RunFor(time.Minute)
	require.Zero(t, f.getReport(5).Proposals[0].Deals.Count)
	f.approveProposal(f.makeReplacement(), 5)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
	require.Equal(t, []string{"consensus-0", "consensus-6"}, f.getReport(1).Proposals[0].Deals.Missing)
}

func TestResharingWaitsForEveryHolder(t *testing.T) {
	f := newFixture(t, 1)
	f.machines[5].Crash()
	f.machines[6].Crash()
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	f.RunFor(2 * time.Minute)
	require.Empty(t, f.listVoters())
	require.Equal(t, &Count{5, 7, []string{"consensus-5", "consensus-6"}}, f.getReport(1).Proposals[0].Confirmations)
	f.machines[5].Restart()
	f.RunFor(2 * time.Minute)
	require.Empty(t, f.listVoters())
	f.machines[6].Restart()
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(f.makeNextCommittee(f.waitForQuorum(resharingTimeout))))
}

// A vote needs a recent confirmation of the joining node, so neither one that has not started nor one that has stopped
// replaces a running member.
func TestChangeWaitsUntilTheJoinerRuns(t *testing.T) {
	f := newFixture(t, 1)
	joiner := f.machines[joinerIndex]
	joiner.Crash()
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	f.RunFor(time.Minute)
	require.Empty(t, f.listVoters())
	require.Equal(t, &Count{6, 7, []string{f.joiner.Address}}, f.getReport(1).Proposals[0].Confirmations)

	f.machines[6].Crash()
	f.RunFor(time.Minute)
	joiner.Restart()
	f.RunFor(time.Minute)
	require.Equal(t, &Count{6, 7, []string{"consensus-6"}}, f.getReport(1).Proposals[0].Confirmations)
	joiner.Crash()
	f.RunFor(time.Minute)
	f.machines[6].Restart()
	f.RunFor(time.Minute)
	require.Empty(t, f.listVoters())

	joiner.Restart()
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
}

func TestResharingSkipsOnlyTheHoldersThatOperatorsDeclareAbsent(t *testing.T) {
	f := newFixture(t, 1)
	f.machines[5].Crash()
	f.machines[6].Crash()
	approveWithout := func(absentIndexes ...int) {
		approval := &Approval{Proposal: *f.makeReplacement()}
		for _, index := range absentIndexes {
			approval.Absent = append(approval.Absent, f.committee.Consensus[index].NodeKey)
		}
		for _, m := range f.machines[:5] {
			require.NoError(t, m.directory.WriteApproval(1, wire.Encode(approval)))
		}
	}
	approveWithout(4, 5)
	f.RunFor(time.Minute)
	require.Empty(t, f.listVoters())
	require.Equal(t, &Count{5, 6, []string{"consensus-5", "consensus-6"}}, f.getReport(1).Proposals[0].Confirmations)

	approveWithout(5, 6)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	require.Equal(t, []int{1, 2, 3, 4, joinerIndex}, f.listHolders(next))
	f.machines[5].Restart()
	f.machines[6].Restart()
	f.enterReplacement(next)
	f.RunFor(5 * time.Second)
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
}

func TestOperatorsCanRemoveTheHoldersThatBlockAResharing(t *testing.T) {
	f := newFixture(t, 1)
	f.machines[5].Crash()
	f.machines[6].Crash()
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	f.RunFor(time.Minute)
	change := f.makeChange()
	change.Leaving = append(change.Leaving, f.committee.Consensus[5].NodeKey, f.committee.Consensus[6].NodeKey)
	f.approveProposal(&Proposal{ChangeData: EncodeChange(change, nil), Reshares: true}, 0, 1, 2, 3, 4)
	require.Equal(t, []int{0, 1, 2, 3, 4}, f.listHolders(f.makeNextCommittee(f.waitForQuorum(resharingTimeout))))
}

func TestHoldersRecoverTheirLostShares(t *testing.T) {
	f := newFixture(t, 1)
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	for _, m := range f.machines[5:7] {
		require.NoError(t, os.RemoveAll(m.directory.ResolvePath("changes")))
	}

	// A faulty peer answers first, with the share of another holder.
	f.alterUpdate = func(sender, _ int, message *update) bool {
		if message.share != nil && sender == 1 {
			message.share = &f.machines[1].agent.board.shares.encrypted[1]
		}
		return message.share == nil || sender == 1
	}
	f.enterReplacement(next)
	f.RunFor(5 * time.Second)
	require.Equal(t, []int{1, 2, 3, 4, joinerIndex}, f.listHolders(next))
	f.alterUpdate = func(int, int, *update) bool { return true }
	f.RunFor(5 * time.Second)
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
}

// Each holder in turn loses its share and its copies of the others' shares. At last all but one lose them at once.
func TestReadyHolderRestoresTheSharesOfAQuorum(t *testing.T) {
	for seed := range uint64(4) {
		f := newFixture(t, seed)
		f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
		next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
		f.enterReplacement(next)
		holders := f.machines[1:]
		for _, m := range holders {
			f.restoreOldKeys(m)
			require.Error(t, m.agent.CheckReady())
			f.waitUntilReady(m)
		}
		for _, m := range holders[:len(holders)-1] {
			f.restoreOldKeys(m)
		}
		f.RunFor(resharingTimeout)
		require.GreaterOrEqual(t, len(f.listHolders(next)), next.GetQuorum(), "seed %d", seed)
	}
}

func TestRestoredCopiesEndTheUpdates(t *testing.T) {
	f := newFixture(t, 1)
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.enterReplacement(next)
	for _, m := range f.machines[1:joinerIndex] {
		f.restoreOldKeys(m)
	}
	f.RunFor(time.Minute)
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, joinerIndex}, f.listHolders(next))
	for _, m := range f.machines[1:] {
		require.Empty(t, m.agent.board.shares.listMissingCopies())
	}
	f.alterUpdate = func(sender, _ int, _ *update) bool {
		t.Errorf("machine %d sent an update, expected none after the repair", sender)
		return false
	}
	f.RunFor(time.Minute)
}

func TestWrongCopyReplacesNoShare(t *testing.T) {
	f := newFixture(t, 1)
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.enterReplacement(next)
	f.RunFor(time.Second)
	expected := wire.Encode(&f.machines[3].agent.board.shares.encrypted)
	wrong := &f.machines[3].agent.board.shares.encrypted[0]
	f.alterUpdate = func(sender, _ int, message *update) bool {
		message.senderShare = wrong
		return sender == 2
	}
	f.restoreOldKeys(f.machines[2])
	f.RunFor(time.Minute)
	require.ErrorContains(t, f.machines[2].agent.CheckReady(), "[0 1 3 4 5 6]")
	stored, err := f.machines[3].directory.ReadEncryptedShares(next)
	require.NoError(t, err)
	require.Equal(t, expected, stored)
}

// makeFaultyRecord returns a deal of dealer for makeReplacement, whose values for victims are wrong.
func (f *fixture) makeFaultyRecord(dealer int, victims ...int) *dkg.Record {
	identity, holders := f.machines[dealer].directory.Identity, slices.Concat([]protocol.Member{f.joiner}, f.committee.Consensus[1:])
	for _, victim := range victims {
		holders[victim].NodeKey = f.committee.Executors[0].NodeKey
	}
	resharing, err := dkg.NewResharing(dkg.ResharingConfig{ID: f.makeReplacement().ComputeID(), Dealers: f.committee.Consensus, Holders: holders}, identity.NodeKey)
	require.NoError(f, err)
	require.NoError(f, resharing.DealShare(identity.ShareKey))
	return resharing.ListNewerRecords(make([]protocol.Hash, memberCount))[0]
}

// Nodes 1 and 2 are faulty. They send wrong deals to only some nodes, and confirm whatever each recipient has.
// Meanwhile the correct nodes restart, and a victim is cut off for a minute.
func TestResharingSurvivesFaultyDealersAndRestarts(t *testing.T) {
	for seed := range uint64(12) {
		f := newFixture(t, seed)
		proposal, random, victim := f.makeReplacement(), f.Random(), 3+f.Random().IntN(4)
		records := [][]*dkg.Record{1: {f.makeFaultyRecord(1, victim)}, 2: {f.makeFaultyRecord(2, 0, victim), f.makeFaultyRecord(2, 2), f.makeFaultyRecord(2)}}
		f.alterUpdate = func(sender, recipient int, message *update) bool {
			if sender == 1 || sender == 2 {
				message.state = f.machines[recipient].getOwnState()
				message.state.approvedID, message.record = proposal.ComputeID(), nil
				if recipient != victim && random.IntN(4) == 0 {
					message.record, message.recordProposalID = records[sender][random.IntN(len(records[sender]))], proposal.ComputeID()
				}
			}
			return true
		}
		f.machines[victim].Isolate()
		f.After(time.Minute, f.Heal)
		for range seed {
			delay, restart := time.Duration(random.Int64N(int64(resharingTimeout))), f.machines[random.IntN(len(f.machines))].Restart
			f.After(delay, restart)
			f.After(time.Minute+delay, restart)
		}
		f.approveProposal(proposal, 0, 3, 4, 5, 6)
		next := f.makeNextCommittee(f.waitForQuorum(time.Minute + 5*resharingTimeout))
		require.Subset(t, f.listHolders(next), []int{3, 4, 5, 6, joinerIndex}, "seed %d", seed)
		// The faulty nodes could add their votes to those for any other change.
		for _, m := range f.machines {
			for _, changeData := range m.directory.ListChanges() {
				require.Contains(t, f.listHolders(f.makeNextCommittee(changeData)), victim, "seed %d", seed)
			}
		}
	}
}

// Dealer 1 gives each holder a deal with the same commitments, in which only that holder's value is valid. All holders
// then confirm the same change, although none has a valid copy of another's share.
func TestConfirmationOfAnotherDealDoesNotCount(t *testing.T) {
	const dealer = 1
	f := newFixture(t, 1)
	proposal := f.makeReplacement()
	var records []*dkg.Record
	for recipient := range f.machines {
		holder := recipient % joinerIndex
		victims := slices.Delete([]int{0, 1, 2, 3, 4, 5, 6}, holder, holder+1)
		records = append(records, f.makeFaultyRecord(dealer, victims...))
	}
	isRelayDelayed := true
	f.alterUpdate = func(sender, recipient int, message *update) bool {
		isAttached := func(record *dkg.Record) bool {
			return message.record != nil && slices.Equal(wire.Encode(record), wire.Encode(message.record))
		}
		if sender == dealer {
			message.state = f.machines[recipient].getOwnState()
			message.record, message.recordProposalID = records[recipient], proposal.ComputeID()
		} else if isRelayDelayed && slices.ContainsFunc(records, isAttached) {
			message.record = nil
		}
		return true
	}
	f.approveProposal(proposal, 0, 1, 2, 3, 4, 5, 6)
	f.RunFor(time.Minute)
	require.Equal(t, memberCount, f.getReport(2).Proposals[0].Deals.Count)
	require.Empty(t, f.listVoters())

	isRelayDelayed = false
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.enterReplacement(next)
	for _, m := range f.machines[2:joinerIndex] {
		f.restoreOldKeys(m)
	}
	f.RunFor(resharingTimeout)
	require.Subset(t, f.listHolders(next), []int{2, 3, 4, 5, 6, joinerIndex})
}

// A node forgets the deals at a restart. Dealer 1 then gives it another deal with the same commitments, in which only that
// node's value is valid, and the change takes effect before the first deal is relayed.
func TestDealAfterARestartReplacesNoConfirmedShares(t *testing.T) {
	const dealer, victim = 1, 3
	f := newFixture(t, 1)
	proposal := f.makeReplacement()
	f.approveProposal(proposal, 0, 1, 2, 3, 4, 5, 6)
	next := f.makeNextCommittee(f.waitForQuorum(resharingTimeout))
	f.RunFor(resharingTimeout)
	expected, err := f.machines[victim].directory.ReadEncryptedShares(next)
	require.NoError(t, err)

	firstDeal, secondDeal := wire.Encode(f.makeFaultyRecord(dealer)), f.makeFaultyRecord(dealer, 0, 1, 2, 4, 5, 6)
	f.alterUpdate = func(sender, recipient int, message *update) bool {
		if recipient == victim && sender == dealer {
			message.record, message.recordProposalID = secondDeal, proposal.ComputeID()
		} else if sender == victim || message.record != nil && slices.Equal(wire.Encode(message.record), firstDeal) {
			message.record = nil
		}
		return true
	}
	f.machines[victim].Restart()
	f.RunFor(resharingTimeout)
	require.Equal(t, memberCount, f.getReport(victim).Proposals[0].Deals.Count)
	stored, err := f.machines[victim].directory.ReadEncryptedShares(next)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, stored), "the encrypted shares have changed")
}

func (m *machine) getOwnState() agentState {
	if m.agent.board == nil {
		return agentState{}
	}
	return m.agent.board.self.state
}

func TestSenderOfAForgedRecordIsIgnored(t *testing.T) {
	f := newFixture(t, 1)
	f.alterUpdate = func(sender, _ int, message *update) bool {
		if sender == 0 {
			message.record, message.recordProposalID = &dkg.Record{}, f.makeReplacement().ComputeID()
		}
		return true
	}
	f.approveProposal(f.makeReplacement(), 0, 1, 2, 3, 4, 6)
	f.waitForQuorum(2 * resharingTimeout)
	require.Equal(t, []string{"consensus-0", "consensus-5"}, f.getReport(1).Proposals[0].Approvals.Missing)
}

func TestUpgradeWaitsForEveryRole(t *testing.T) {
	f := newFixture(t, 1)
	next, staged := protocol.Versions{PeerProtocol: protocol.Implemented.PeerProtocol + 1, Rules: protocol.LatestRules}, map[peer.ID]protocol.Versions{}
	for _, id := range slices.Concat(f.processIDs[:]...) {
		env := f.machines[id.Index].Env()
		if id.Role != peer.Consensus {
			env = f.AddNode(id, nil).Env()
		}
		announcer := NewAnnouncer(env)
		announcer.EnterEpoch(f.committee, f.processIDs)
		node.Repeat(env, time.Second, func() { announcer.Announce(staged[id]) })
		staged[id] = next
	}
	f.RunFor(offerLifetime)
	require.True(t, new(f.getReport(0)).ListUpgrades()[0].IsReady)

	// One verifier removes its binary, and one stages the release after the next.
	delete(staged, peer.ID{Role: peer.Verifier, Index: 2})
	staged[peer.ID{Role: peer.Verifier, Index: 3}] = protocol.Versions{PeerProtocol: next.PeerProtocol + 1, Rules: next.Rules}
	f.RunFor(offerLifetime)
	change := f.makeChange()
	change.PeerProtocol = next.PeerProtocol
	f.approveProposal(makeProposal(change), 0, 1, 2, 3, 4, 5, 6)
	f.RunFor(time.Minute)
	require.Empty(t, f.listVoters())
	report := f.getReport(0)
	require.Equal(t, []string{"verifier-2", "verifier-3"}, report.ListUpgrades()[0].Roles[peer.Verifier].Missing)
	require.ErrorContains(t, report.CheckReadiness(&change), "verifier 2 of 4 (3 required)")

	staged[peer.ID{Role: peer.Verifier, Index: 2}] = next
	f.waitForQuorum(offerLifetime)
}

func FuzzDecoders(f *testing.F) {
	state := agentState{proposalIDs: []protocol.Hash{{1}}, resharings: []resharingState{{digests: []protocol.Hash{{2}}}}}
	f.Add(wire.Encode(&update{state: state, proposal: &Proposal{ChangeData: []byte("{}")}, record: &dkg.Record{}, share: &dkg.EncryptedShare{}}))
	f.Add(wire.Encode(&update{state: agentState{missingCopies: bitmap.New(1)}, senderShare: &dkg.EncryptedShare{}}))
	f.Add(wire.Encode(&versionOffer{[]protocol.Versions{protocol.Implemented}}))
	f.Add(wire.Encode(&encryptedShares{{}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, value := range []wire.Coder{&update{}, &versionOffer{}, &encryptedShares{}, &Approval{}} {
			if wire.Decode(data, value) == nil {
				require.Equal(t, data, wire.Encode(value))
			}
		}
	})
}
