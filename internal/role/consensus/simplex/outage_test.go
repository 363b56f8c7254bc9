package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// restartPeers makes the first count peers rejoin, and then vote again.
func (f *fixture) restartPeers(count int) {
	for _, id := range f.engine.others[:count] {
		f.peers[id.Index].Send(&rejoinRequest{}, f.subject.ID())
	}
	f.RunFor(20 * time.Millisecond)
	for _, id := range f.engine.others[:count] {
		f.peers[id.Index].Send(&Votes{View: 1}, f.subject.ID())
	}
	f.RunFor(20 * time.Millisecond)
}

func TestRestartedNodeNullifiesTheOrphansThatItVotedFor(t *testing.T) {
	f := newFixture(t)
	first := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(first)
	f.sendProposal(f.makeOptimisticProposal(first, 2))
	f.subject.Restart()
	f.RunFor(50 * time.Millisecond)
	require.False(t, f.hasSent(Nullify, 2))
	f.sendQuorum(Ballot{Kind: Nullify, View: 1})
	require.True(t, f.hasSent(Nullify, 2))
	require.Zero(t, f.engine.pacemaker.timeoutCount)
}

func TestBackoffEndsOnlyWhenMoreThanFNodesHaveRestarted(t *testing.T) {
	f := newFixture(t)
	f.engine.pacemaker.timeoutCount = 10
	f.restartPeers(1)
	require.Greater(t, f.engine.pacemaker.getTimeout(), f.engine.pacemaker.getBaseTimeout())
	f.restartPeers(2)
	require.Equal(t, f.engine.pacemaker.getBaseTimeout(), f.engine.pacemaker.getTimeout())
}

func TestVoteFromBeforeATimeoutIsNoLatencySample(t *testing.T) {
	votedAt := time.Unix(1_000_000, 0)
	p := &pacemaker{latency: minLatency, timedOutAt: votedAt.Add(time.Second)}
	p.recordNotarization(&round{votedAt: votedAt}, votedAt.Add(time.Minute))
	require.Equal(t, minLatency, p.latency)
}

func TestOneNullifyVoteIsJoinedOnlyWhileFNodesAreAbsent(t *testing.T) {
	for _, isAbsent := range []bool{false, true} {
		f := newFixture(t)
		if isAbsent {
			f.engine.peers.states[f.engine.others[2].Index].heardAt = time.Time{}
		}
		ballot := Ballot{Kind: Nullify, View: lookahead}
		share := f.signBallot(ballot)[0]
		f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
		require.Equal(t, isAbsent, f.hasSent(Nullify, ballot.View))
	}
}

// Nodes that wait for a proposal send no votes. If one absent node let a faulty leader restart their timers without end,
// they would all stay absent for each other.
func TestClaimedRestartsDoNotPreventATimeout(t *testing.T) {
	f := newFixture(t)
	leaderIndex := f.engine.elector.getLeader(1)
	f.engine.peers.states[f.engine.elector.getElection(1).getLeader(1)].heardAt = time.Time{}
	for deadline := f.Now().Add(3 * f.engine.pacemaker.getBaseTimeout()); f.Now().Before(deadline); {
		f.peers[leaderIndex].Send(&rejoinRequest{}, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
		f.peers[leaderIndex].Send(&Votes{View: 1}, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
	}
	require.True(t, f.hasSent(Nullify, 1))
}

// The abstaining node signs neither Finalize nor Nullify, so each view of the lookahead would otherwise take a block without a finalization.
func TestOneNullifyVoteIsJoinedWhileFNodesAbstain(t *testing.T) {
	ballot := Ballot{Kind: Nullify, View: lookahead}
	for _, test := range []struct {
		abstainerOffset int
		throughView     protocol.View
		isJoined        bool
	}{{2, lookahead, true}, {2, lookahead - 1, false}, {0, lookahead, false}} {
		f := newFixture(t)
		shares := f.signBallot(ballot)
		votes := &Votes{View: 1, Votes: []Vote{{ballot, shares[0].Signature}}}
		if test.abstainerOffset == 0 {
			votes.AbstainsThroughView = test.throughView
		} else {
			f.peers[shares[test.abstainerOffset].Index].Send(&Votes{View: 1, AbstainsThroughView: test.throughView}, f.subject.ID())
		}
		f.peers[shares[0].Index].Send(votes, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
		require.Equal(t, test.isJoined, f.hasSent(Nullify, ballot.View), "%+v", test)
	}
}
