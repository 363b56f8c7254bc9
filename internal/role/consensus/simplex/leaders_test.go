package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// finalizeView gets a block of the current view finalized, without the votes of the peer with silentIndex.
func (f *fixture) finalizeView(t *testing.T, silentIndex int) {
	view := f.engine.views.current
	if f.engine.views.schedule.GetLeader(view) != f.engine.self {
		proposal := f.makeProposal(f.engine.Chain.GetTip())
		proposal.Block.Header.View, proposal.Block.Header.TimeMs = view, uint64(f.Now().UnixMilli())
		f.sendProposal(proposal)
	}
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Notarize, view) }, time.Second))
	blockID := f.engine.views.getRound(view).proposal.id
	f.sendVotes(Ballot{Kind: Notarize, View: view, BlockID: blockID}, silentIndex)
	f.sendVotes(Ballot{Kind: Finalize, View: view, BlockID: blockID}, silentIndex)
}

// findTurn returns the first view of a peer that has no other turn in the preceding gap views.
func (f *fixture) findTurn(gap protocol.View) (view protocol.View) {
	schedule, lastViews := f.engine.views.schedule, map[int]protocol.View{}
	for ; view-lastViews[schedule.GetLeader(view)] <= gap; view++ {
		lastViews[schedule.GetLeader(view)], lastViews[f.engine.self] = view, view
	}
	return view
}

func TestLeaderIsSkippedOnlyIfItsVoteWasOverdueBeforeItIsJudged(t *testing.T) {
	// The leader misses its votes from firstDistance to lastDistance views before its own. With a short
	// round trip, it is judged at the proposal two views before.
	for name, test := range map[string]struct {
		firstDistance, lastDistance protocol.View
		isSkipExpected              bool
	}{
		"overdue vote":   {3, 1, true},
		"just recovered": {5, 4, true},
		"no missed vote": {0, 0, false},
	} {
		f := newFixture(t)
		leaderView := f.findTurn(6)
		for view := protocol.View(1); view < leaderView; view++ {
			silentIndex := -1
			if view >= leaderView-test.firstDistance && view <= leaderView-test.lastDistance {
				silentIndex = f.engine.views.schedule.GetLeader(leaderView)
			}
			f.finalizeView(t, silentIndex)
			require.False(t, f.hasSent(Nullify, view), "%s: view %d of %d", name, view, leaderView)
		}
		require.Equal(t, test.isSkipExpected, f.hasSent(Nullify, leaderView), name)
	}
}

func TestOnlyLateProposalsOrMoreThanFTimeoutsCauseBackoff(t *testing.T) {
	for _, test := range []struct {
		timeoutCount, proposedTimeoutCount int
		expected                           time.Duration
	}{{21, 0, 100}, {22, 0, 150}, {2, 1, 100}, {2, 2, 150}} {
		p := pacemaker{faultBound: 21, timeoutCount: test.timeoutCount, proposedTimeoutCount: test.proposedTimeoutCount}
		require.Equal(t, test.expected, p.applyBackoff(100), "%+v", test)
	}
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, 1) }, time.Minute))
	require.Zero(t, f.engine.pacemaker.proposedTimeoutCount)
	f.sendProposal(f.makeProposal(f.engine.Chain.GetTip()))
	require.Equal(t, 1, f.engine.pacemaker.proposedTimeoutCount)
}

func TestFinalizationEndsTheBackoff(t *testing.T) {
	f := newFixture(t)
	p := f.engine.pacemaker
	p.timeoutCount, p.proposedTimeoutCount = 10, 10
	f.finalizeView(t, -1)
	require.Equal(t, p.getBaseTimeout(), p.getTimeout())
}

func TestNoIdleIntervalFollowsABlockWithBatches(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	proposal.Block.Payload.Batches = []protocol.BatchHeader{{TransactionCount: 1}}
	proposal.Block.Header.PayloadHash = proposal.Block.Payload.ComputeHash()
	f.sendProposal(proposal)
	f.peers[f.engine.views.schedule.GetLeader(2)].Send(&Votes{View: 2}, f.subject.ID())
	f.sendQuorum(Ballot{Kind: Notarize, View: 1, BlockID: proposal.Block.Header.ComputeID()})
	if f.RunFor(f.engine.pacemaker.getProposalTimeout() + f.engine.pacemaker.blockInterval); !f.hasSent(Nullify, 2) {
		t.Errorf("sentVotes=%v, expected Nullify in view 2", f.sentVotes)
	}
}

func TestSplitVotesGiveTheLongestPenalty(t *testing.T) {
	f := newFixture(t)
	f.sendProposal(f.makeProposal(f.engine.Chain.GetTip()))
	leader := f.engine.views.schedule.GetLeader(1)
	require.True(t, f.hasSent(Notarize, 1))
	f.sendVotes(Ballot{Kind: Notarize, View: 1, BlockID: protocol.Hash{1}}, leader)
	require.Equal(t, maxFailureCount, f.engine.reputation.penalties[leader].failureCount)
}

// With f nodes down, the subject's own Nullify vote prevents the finalization of view 1.
func TestPenaltyEndsWhenASkippedViewSucceedsAsAnAncestor(t *testing.T) {
	for _, isSkippedByPeers := range []bool{false, true} {
		f := newFixture(t)
		leader := f.engine.views.getLeader(1)
		f.engine.reputation.penalizeLeader(1, false)
		f.engine.voteToNullify(1, "skipped")
		first := f.makeProposal(f.engine.Chain.GetTip())
		f.sendProposal(first)
		if isSkippedByPeers {
			f.sendVotes(Ballot{Kind: Nullify, View: 1}, leader)
		}
		f.sendQuorum(makeNotarizeBallot(first))
		second := f.makeProposal(&first.Block.Header)
		f.sendProposal(second)
		ballot := makeNotarizeBallot(second)
		ballot.Kind = Finalize
		f.sendQuorum(ballot)
		require.Equal(t, ballot.BlockID, f.engine.Chain.GetTipID())
		require.NotEqual(t, leader, f.engine.views.getLeader(2))
		require.Equal(t, isSkippedByPeers, f.engine.reputation.penalties[leader].failureCount > 0)
	}
}
