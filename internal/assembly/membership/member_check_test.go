//go:build !fakecrypto

package membership

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/wire/bitmap"
)

func TestVoteWaitsForTheRemainingMembers(t *testing.T) {
	f := newFixture(t, 1)
	f.membersErr = errors.New("waiting for [executor-1]")
	f.approveProposal(makeProposal(f.makeChange()), 0, 1, 2, 3, 4)
	f.RunFor(20 * time.Second)
	require.Empty(t, f.listVoters())
	require.Equal(t, "waiting for [executor-1]", f.getReport(0).Proposals[0].Delay)
	f.membersErr = nil
	f.waitForQuorum(resharingTimeout)
}

// Emptied executors are not ready before the next seal, which needs the void of their lost batch.
func TestRenewalOfTheDrawBudgetWaitsForNoMember(t *testing.T) {
	f := newFixture(t, 1)
	f.membersErr = errors.New("waiting for [executor-1]")
	change := f.makeChange()
	change.DrawBudget = 1
	f.approveProposal(makeProposal(change), 0, 1, 2, 3)
	f.RunFor(10 * time.Second)
	require.Zero(t, f.machines[0].renewedBudget, "no quorum has approved")
	f.approveProposal(makeProposal(change), 4)
	f.RunFor(10 * time.Second)
	require.Empty(t, f.listVoters())
	for index, expected := range []int{1, 1, 1, 1, 1, 0} {
		require.Equal(t, expected, f.machines[index].renewedBudget, "machine %d", index)
	}
}

func TestEpochIsEndingAfterTheVoteOrTheDecision(t *testing.T) {
	f := newFixture(t, 1)
	f.membersErr = errors.New("waiting for [executor-1]")
	f.approveProposal(makeProposal(f.makeChange()), 0, 1, 2, 3, 4)
	f.RunFor(20 * time.Second)
	require.False(t, f.machines[0].isEnding)
	f.membersErr = nil
	f.waitForQuorum(resharingTimeout)
	f.RunFor(time.Second)
	require.True(t, f.machines[0].isEnding)
	require.False(t, f.machines[5].isEnding)
	require.NoError(t, f.machines[1].directory.DeleteApproval(1))
	f.RunFor(time.Second)
	require.False(t, f.machines[1].isEnding, "its operator has withdrawn")
	f.decidedID = protocol.Hash{1}
	f.RunFor(time.Second)
	require.True(t, f.machines[5].isEnding)
}

func TestEpochIsStillEndingAfterAVoterRestarts(t *testing.T) {
	for _, isResharing := range []bool{false, true} {
		f := newFixture(t, 1)
		proposal := makeProposal(f.makeChange())
		proposal.Reshares = isResharing
		f.approveProposal(proposal, 0, 1, 2, 3, 4)
		f.waitForQuorum(resharingTimeout)
		f.membersErr = errors.New("waiting for [executor-1]")
		f.machines[0].Restart()
		f.RunFor(time.Second)
		require.True(t, f.machines[0].isEnding, "isResharing=%t", isResharing)

		other := f.makeChange()
		other.ClusterSize = 1
		f.approveProposal(makeProposal(other), 0)
		f.RunFor(time.Second)
		require.False(t, f.machines[0].isEnding, "its operator has withdrawn")
	}
}

func TestChangeWaitsUntilTheJoinerHasTheBinary(t *testing.T) {
	f := newFixture(t, 1)
	next := protocol.Versions{PeerProtocol: protocol.Implemented.PeerProtocol + 1, Rules: protocol.LatestRules}
	proposal := f.makeReplacement()
	change, err := proposal.ParseChange(f.committee)
	require.NoError(t, err)
	change.PeerProtocol = next.PeerProtocol
	proposal.ChangeData = EncodeChange(*change, nil)
	f.approveProposal(proposal, 0, 1, 2, 3, 4)
	runWithOffers := func(duration time.Duration) {
		for range duration / offerInterval {
			for _, m := range f.machines {
				for _, id := range slices.Concat(f.processIDs[:]...) {
					m.agent.offers.offers[id] = receivedOffer{[]protocol.Versions{next}, f.Now()}
				}
			}
			f.RunFor(offerInterval)
		}
	}
	runWithOffers(30 * time.Second)
	require.Empty(t, f.listVoters())
	require.Equal(t, &Count{6, 7, []string{f.joiner.Address}}, f.getReport(1).Proposals[0].Confirmations)
	f.machines[joinerIndex].agent.SetStagedVersions(next)
	runWithOffers(10 * time.Second)
	require.Equal(t, []int{0, 1, 2, 3, 4}, f.listVoters())
}

func TestMembersWithoutAnOfferAreOutdatedOnlyInAnActivation(t *testing.T) {
	next := protocol.Versions{PeerProtocol: protocol.Implemented.PeerProtocol + 1, Rules: protocol.LatestRules}
	report := &Report{Versions: protocol.Implemented}
	report.Offers[peer.Executor] = [][]protocol.Versions{{next}, nil, {protocol.Implemented}}
	require.Zero(t, report.listOutdated(&protocol.Change{}))
	require.Equal(t, outage.Absences{peer.Executor: bitmap.New(1, 2)}, report.listOutdated(&protocol.Change{PeerProtocol: next.PeerProtocol}))
}
