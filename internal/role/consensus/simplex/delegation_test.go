package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// delegateView sends a delegation of view to leader from sender.
func (f *fixture) delegateView(sender int, view protocol.View, leader int) {
	f.peers[sender].Send(&Votes{Delegations: []Delegation{{View: view, Leader: leader}}}, f.subject.ID())
	f.RunFor(10 * time.Millisecond)
}

func TestOnlyTheFirstDelegationOfTheScheduledLeaderCounts(t *testing.T) {
	f := newFixture(t)
	views := f.engine.views
	scheduled, other := views.getLeader(1), views.getLeader(2)
	f.delegateView(other, 1, other)
	f.delegateView(scheduled, 1, len(f.committee.Consensus))
	require.Equal(t, scheduled, views.getLeader(1))
	f.delegateView(scheduled, 1, other)
	f.delegateView(scheduled, 1, f.engine.self)
	require.Equal(t, other, views.getLeader(1))

	proposal := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(proposal)
	require.False(t, f.hasSent(Notarize, 1))
	f.peers[other].Send(proposal, f.subject.ID())
	f.RunFor(50 * time.Millisecond)
	require.True(t, f.hasSent(Notarize, 1))
}

// A faulty node can name a delegate without telling it.
func TestFailedDelegationCostsNeitherNodeItsOwnViews(t *testing.T) {
	f := newFixture(t)
	reputation := f.engine.reputation
	views, view := f.engine.views, protocol.View(lookahead+2)
	for bitmap.New(views.getLeader(view), views.getLeader(view+1), f.engine.self).Count() < 3 {
		view++
	}
	scheduled, delegate := views.getLeader(view), views.getLeader(view+1)
	f.delegateView(scheduled, view, delegate)
	for earlierView := protocol.View(1); earlierView < view; earlierView++ {
		f.sendQuorum(Ballot{Kind: Nullify, View: earlierView})
	}
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, view) }, time.Minute))
	for _, index := range []int{scheduled, delegate} {
		require.True(t, reputation.isDelegationPenalized(index))
		require.False(t, reputation.isTrustedDelegate(index))
		require.Zero(t, reputation.penalties[index].failureCount)
	}
	require.False(t, reputation.hasPenalizedDelegation(view+1))
	f.delegateView(delegate, view+1, f.engine.self)
	require.True(t, reputation.hasPenalizedDelegation(view+1))
}

func TestNodeKeepsItsViewIfTheNetworkIsNearOrABatchIsOverdue(t *testing.T) {
	f := newFixture(t)
	for name, test := range map[string]struct {
		view                              protocol.View
		roundTrip, longestWait, voteDelay time.Duration
		expected                          bool
	}{
		"wide network":                    {1, 200 * time.Millisecond, 400 * time.Millisecond, 0, true},
		"near network":                    {1, 80 * time.Millisecond, 0, 0, false},
		"overdue batch":                   {1, 200 * time.Millisecond, time.Second, 0, false},
		"slow node":                       {1, 80 * time.Millisecond, 400 * time.Millisecond, 20 * time.Millisecond, true},
		"slowest of fast nodes":           {1, 80 * time.Millisecond, 0, 5 * time.Millisecond, false},
		"slow node with an overdue batch": {1, 80 * time.Millisecond, 2 * time.Second, 20 * time.Millisecond, false},
		"slow node's undelegated view":    {undelegatedInterval, 80 * time.Millisecond, 0, 20 * time.Millisecond, false},
		"undelegated view":                {undelegatedInterval, 200 * time.Millisecond, 0, 0, false},
	} {
		f.engine.pacemaker.roundTrips.quorum, f.longestWait = test.roundTrip, test.longestWait
		f.engine.pacemaker.voteDelay = test.voteDelay
		require.Equal(t, test.expected, f.engine.delegator.shouldDelegate(test.view), name)
	}
}

// The scheduled leader could otherwise fail each of its views and never be skipped, by delegating after it is judged.
func TestLateDelegationLeavesThePenaltyToTheScheduledLeader(t *testing.T) {
	f := newFixture(t)
	reputation := f.engine.reputation
	scheduled, delegate := f.engine.views.getLeader(1), f.engine.views.getLeader(2)
	f.delegateView(scheduled, 1, delegate)
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, 1) }, time.Minute))
	require.Equal(t, 1, reputation.penalties[scheduled].failureCount)
	require.False(t, reputation.isDelegationPenalized(delegate))
	require.True(t, reputation.shouldSkipView(1, bitmap.New(scheduled)))
}

// The other nodes may not share the penalty, and would wait for the proposal.
func TestDelegateProposesDespiteItsPenaltyForTheScheduledLeader(t *testing.T) {
	f := newFixture(t)
	views, view := f.engine.views, protocol.View(lookahead+2)
	for views.getLeader(view) == f.engine.self {
		view++
	}
	scheduled := views.getLeader(view)
	f.delegateView(scheduled, view, f.engine.self)
	f.engine.reputation.delegationPenalties[scheduled].skipThroughView = view
	for earlierView := protocol.View(1); earlierView < view; earlierView++ {
		f.finalizeView(t, -1)
	}
	hasVoted := func() bool { return f.hasSent(Notarize, view) || f.hasSent(Nullify, view) }
	require.True(t, f.RunUntil(hasVoted, time.Second))
	require.False(t, f.hasSent(Nullify, view))
}
