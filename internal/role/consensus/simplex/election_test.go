package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const subjectTerm = 2

func (f *fixture) getElection() *election {
	return f.engine.elector.getElection(f.engine.views.current)
}

// sendClaim sends claim, for the current period, from the leaders of terms.
func (f *fixture) sendClaim(claim TermClaim, terms ...uint16) {
	for _, term := range terms {
		f.peers[f.getElection().getLeader(term)].Send(&Votes{View: f.engine.views.current, Claims: [2]TermClaim{claim}}, f.subject.ID())
	}
	f.RunFor(10 * time.Millisecond)
}

// enterTerm makes all peers follow the leader of term.
func (f *fixture) enterTerm(term uint16) {
	f.claims[0] = TermClaim{Term: term}
	f.sendClaim(f.claims[0], 0, 1, 3)
}

// sendBusyProposal sends a proposal with a batch in view 1.
func (f *fixture) sendBusyProposal() *Proposal {
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	proposal.Block.Payload.Batches = []protocol.BatchHeader{{TransactionCount: 1}}
	proposal.Block.Header.PayloadHash = proposal.Block.Payload.ComputeHash()
	f.sendProposal(proposal)
	return proposal
}

// finalizeProposal sends both votes of the peers other than the one with silentIndex.
func (f *fixture) finalizeProposal(proposal *Proposal, silentIndex int) {
	ballot := makeNotarizeBallot(proposal)
	f.sendVotes(ballot, silentIndex)
	ballot.Kind = Finalize
	f.sendVotes(ballot, silentIndex)
}

func TestEveryNodeIsTheFirstCandidateOncePerCycle(t *testing.T) {
	schedule := NewLeaderSchedule(newFixture(t).committee)
	var leaders []int
	for period := range uint64(4) {
		require.ElementsMatch(t, []int{0, 1, 2, 3}, schedule.listCandidates(period))
		leaders = append(leaders, schedule.GetLeader(schedule.getLastView(period)))
	}
	require.ElementsMatch(t, []int{0, 1, 2, 3}, leaders)
}

func TestTermChangesWithAQuorumOfRequestsOrMoreThanFFollowers(t *testing.T) {
	for name, test := range map[string]struct {
		claim    TermClaim
		senders  []uint16
		expected uint16
	}{
		"two requests":   {TermClaim{RequestedTerm: 1}, []uint16{1, 3}, 0},
		"three requests": {TermClaim{RequestedTerm: 1}, []uint16{0, 1, 3}, 1},
		"one follower":   {TermClaim{Term: 1}, []uint16{3}, 0},
		"two followers":  {TermClaim{Term: 1}, []uint16{1, 3}, 1},
	} {
		f := newFixture(t)
		f.sendClaim(test.claim, test.senders...)
		require.Equal(t, test.expected, f.getElection().Term, name)
	}
}

func TestFaultyNodeDoesNotChooseTheSuccessor(t *testing.T) {
	f := newFixture(t)
	f.sendClaim(TermClaim{RequestedTerm: 3}, 0)
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim, "after the resignation")
	f.sendClaim(TermClaim{RequestedTerm: 1}, 1)
	require.Equal(t, TermClaim{Term: 1}, f.getElection().TermClaim)
}

func TestNodeReturnsToTheTermThatTheOthersHaveKept(t *testing.T) {
	f := newFixture(t)
	f.sendClaim(TermClaim{RequestedTerm: 1}, 0, 1, 3)
	f.sendClaim(TermClaim{}, 0, 1, 3)
	require.Zero(t, f.getElection().Term)
}

func TestOvertakenClaimIsIgnored(t *testing.T) {
	f := newFixture(t)
	elector, index := f.engine.elector, f.engine.others[0].Index
	require.True(t, elector.recordClaims(index, &Votes{View: 1, Revision: 2, Claims: [2]TermClaim{{RequestedTerm: 1}}}, false))
	require.False(t, elector.recordClaims(index, &Votes{View: 1, Revision: 1}, false))
	require.True(t, elector.recordClaims(index, &Votes{View: 1, Revision: 1}, true), "after a restart")
}

func TestSuccessorOfASilentLeaderUsesTheSameView(t *testing.T) {
	f := newFixture(t)
	first := f.sendBusyProposal()
	f.finalizeProposal(first, -1)
	// No idle interval follows a block with batches.
	f.RunFor(f.engine.pacemaker.getProposalTimeout() / 2)
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim)

	second, predecessor := f.makeProposal(&first.Block.Header), f.getElection().getLeader(0)
	f.enterTerm(1)
	f.peers[predecessor].Send(second, f.subject.ID())
	f.RunFor(20 * time.Millisecond)
	require.False(t, f.hasSent(Notarize, 2))
	f.sendProposal(second)
	require.True(t, f.hasSent(Notarize, 2))
	require.False(t, f.hasSent(Nullify, 2))
	require.Equal(t, healthPenalized, f.engine.health.rateNodes()[predecessor])
}

func TestRequestIsWithdrawnWhenTheLeaderSucceeds(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.getElection().RequestedTerm > 0 }, time.Second))
	f.sendQuorum(makeNotarizeBallot(f.sendBusyProposal()))
	require.Zero(t, f.getElection().TermClaim)
}

func TestSuccessorIsTheFirstHealthyCandidate(t *testing.T) {
	for _, isLagging := range []bool{false, true} {
		f := newFixture(t)
		silentIndex, expected := -1, uint16(1)
		if isLagging {
			silentIndex, expected = f.getElection().getLeader(1), subjectTerm
		}
		f.finalizeProposal(f.sendBusyProposal(), silentIndex)
		require.True(t, f.RunUntil(func() bool { return f.getElection().RequestedTerm > 0 }, time.Second))
		require.Equal(t, expected, f.getElection().RequestedTerm)
	}
}

// The successor has voted for the last block, and fails together with the leader before its notarization.
func TestSilentSuccessorIsSkippedUntilItIsHeard(t *testing.T) {
	f := newFixture(t)
	f.sendQuorum(makeNotarizeBallot(f.sendBusyProposal()))
	f.RunFor(10 * time.Millisecond)
	f.sendClaim(TermClaim{Term: 1}, 0, 3)
	require.Equal(t, TermClaim{Term: 1, RequestedTerm: subjectTerm}, f.getElection().TermClaim)
	f.sendClaim(TermClaim{Term: 1}, 1)
	require.Equal(t, TermClaim{Term: 1}, f.getElection().TermClaim)
}

func TestHolderOfAnOmittedSealSucceedsTheLeader(t *testing.T) {
	f := newFixture(t)
	for f.getElection().RequestedTerm == 0 {
		require.LessOrEqual(t, f.engine.views.current, protocol.View(maxOmittingBlocks+3))
		f.sealedHeights[f.getElection().getLeader(3)] = 1
		f.finalizeView(t, -1)
	}
	require.Greater(t, f.engine.views.current, protocol.View(maxOmittingBlocks))
	require.EqualValues(t, 3, f.getElection().RequestedTerm)
}

func TestLeaderIsBlamedForSplitVotesAndLateWorkButNotForNullifyVotes(t *testing.T) {
	for name, test := range map[string]struct {
		inject   func(f *fixture)
		isBlamed bool
	}{
		"split votes": {func(f *fixture) {
			f.sendVotes(Ballot{Kind: Notarize, View: 1, BlockID: protocol.Hash{1}}, f.getElection().getLeader(0))
		}, true},
		"split votes after the nullification": {func(f *fixture) {
			f.sendVotes(Ballot{Kind: Nullify, View: 1}, f.getElection().getLeader(0))
			require.Equal(t, protocol.View(2), f.engine.views.current)
			f.sendVotes(Ballot{Kind: Notarize, View: 1, BlockID: protocol.Hash{1}}, f.getElection().getLeader(0))
		}, true},
		"late work": {func(f *fixture) { f.lateness = time.Second; f.engine.NotifyWork() }, true},
		"no finalization": {func(f *fixture) {
			f.sendQuorum(makeNotarizeBallot(&Proposal{Block: *f.engine.views.getProposal(1).Block}))
			f.lateness = time.Millisecond
			f.engine.NotifyWork()
			f.RunFor(100 * time.Millisecond)
		}, true},
		"timely work":   {func(f *fixture) { f.lateness = time.Millisecond; f.engine.NotifyWork() }, false},
		"nullify votes": {func(f *fixture) { f.sendQuorum(Ballot{Kind: Nullify, View: 1}) }, false},
	} {
		f := newFixture(t)
		f.sendProposal(f.makeProposal(f.engine.Chain.GetTip()))
		test.inject(f)
		f.RunFor(60 * time.Millisecond)
		require.Equal(t, test.isBlamed, f.getElection().RequestedTerm > 0, name)
	}
}

func TestProposalOfTheSuccessorIsNoEquivocation(t *testing.T) {
	f := newFixture(t)
	f.sendBusyProposal()
	f.enterTerm(1)
	f.sendProposal(f.makeProposal(f.engine.Chain.GetTip()))
	require.False(t, f.hasSent(Nullify, 1))
	require.Equal(t, TermClaim{Term: 1}, f.getElection().TermClaim)
}

func TestProposalsThatCrossAChangeOfTheLeaderNeedNoFetch(t *testing.T) {
	t.Run("late proposal that the successor extends", func(t *testing.T) {
		f := newFixture(t)
		f.enterTerm(1)
		first := f.makeProposal(f.engine.Chain.GetTip())
		f.peers[f.getElection().getLeader(0)].Send(first, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
		require.False(t, f.hasSent(Notarize, 1))
		f.sendProposal(f.makeOptimisticProposal(first, 2))
		require.True(t, f.hasSent(Notarize, 1) && f.hasSent(Notarize, 2))
	})
	t.Run("early proposal of the successor", func(t *testing.T) {
		f := newFixture(t)
		f.sendClaim(TermClaim{RequestedTerm: 1}, 0)
		f.peers[f.getElection().getLeader(1)].Send(f.makeProposal(f.engine.Chain.GetTip()), f.subject.ID())
		f.RunFor(20 * time.Millisecond)
		require.False(t, f.hasSent(Notarize, 1))
		f.enterTerm(1)
		f.RunFor(20 * time.Millisecond)
		require.True(t, f.hasSent(Notarize, 1))
	})
}

// The leader fails while it sends the proposal.
func TestUnattestedViewIsNullifiedWithTheRequest(t *testing.T) {
	f := newFixture(t)
	f.sendBusyProposal()
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, 1) }, time.Second))
	require.False(t, f.engine.pacemaker.isStalled)
}

func TestOneNullifyVoteIsJoinedAfterATimeout(t *testing.T) {
	f := newFixture(t)
	ballot := Ballot{Kind: Nullify, View: lookahead}
	share := f.signBallot(ballot)[0]
	f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, ballot.View) }, time.Second))
	require.True(t, f.engine.pacemaker.isStalled)
}

func TestSlowLeaderResignsAfterItsProposal(t *testing.T) {
	for voteDelay, expectedCount := range map[time.Duration]int{5 * time.Millisecond: 2, 20 * time.Millisecond: 1} {
		f := newFixture(t)
		views := map[protocol.View]bool{}
		f.AddObserver(func(_, _ peer.ID, message node.Message) {
			if proposal, isProposal := message.(*Proposal); isProposal {
				views[proposal.Block.Header.View] = true
			}
		})
		f.engine.pacemaker.voteDelay = voteDelay
		f.enterTerm(subjectTerm)
		f.RunFor(f.engine.pacemaker.idleInterval * 3 / 2)
		require.Len(t, views, expectedCount, "voteDelay=%s", voteDelay)
	}
}

func TestAtMostFNodesArePenalized(t *testing.T) {
	f := newFixture(t)
	tracker := f.engine.health
	tracker.penaltyEnds[0], tracker.penaltyEnds[1] = 20, 30
	require.Equal(t, []health{healthGood, healthPenalized, healthGood, healthGood}, tracker.rateNodes())
}

// Faulty leaders could otherwise keep the lead by staying just within the timeouts.
func TestNextPeriodHasItsOwnLeader(t *testing.T) {
	f := newFixture(t)
	f.enterTerm(3)
	require.Equal(t, f.engine.elector.schedule.GetLeader(minPeriodViews), f.engine.elector.getLeader(minPeriodViews))
	require.Equal(t, f.getElection().getLeader(3), f.engine.elector.getLeader(minPeriodViews-1))
}

func TestSlowFirstCandidateIsNotPassedOverInEveryPeriod(t *testing.T) {
	f := newFixture(t)
	elector, leaders := f.engine.elector, map[int]bool{}
	for view := protocol.View(1); view < 32*exemptViewInterval; view += minPeriodViews {
		f.engine.views.current = view
		leader := elector.getLeader(view)
		f.engine.peers.states[leader].voteDelay = time.Second
		elector.updateTerms()
		f.engine.peers.states[leader].voteDelay = 0
		if leader != f.engine.self && f.getElection().RequestedTerm == 0 {
			require.True(t, elector.schedule.isExempt(f.getElection().period), "view=%d", view)
			leaders[leader] = true
		}
	}
	require.Len(t, leaders, len(f.peers))
}

// The successor may have entered its term meanwhile, and would propose the same view.
func TestResignedLeaderDoesNotProposeAfterReturningToItsTerm(t *testing.T) {
	f := newFixture(t)
	views := map[protocol.View]bool{}
	f.AddObserver(func(_, _ peer.ID, message node.Message) {
		if proposal, isProposal := message.(*Proposal); isProposal {
			views[proposal.Block.Header.View] = true
		}
	})
	f.engine.pacemaker.voteDelay = 20 * time.Millisecond
	f.enterTerm(subjectTerm)
	require.True(t, f.RunUntil(func() bool { return f.getElection().RequestedTerm > subjectTerm }, time.Second))
	resignation := f.getElection().TermClaim
	f.sendClaim(resignation, 0, 1)
	require.Equal(t, resignation.RequestedTerm, f.getElection().Term)

	f.engine.pacemaker.voteDelay = 0
	f.sendClaim(TermClaim{Term: subjectTerm}, 0, 1)
	require.EqualValues(t, subjectTerm, f.getElection().Term)
	f.RunFor(f.engine.pacemaker.idleInterval * 3 / 2)
	require.Equal(t, map[protocol.View]bool{1: true}, views)
	require.Equal(t, resignation, f.getElection().TermClaim)
}

func TestRequestIsKeptWhenTheResignedLeaderEntersTheNextTermFirst(t *testing.T) {
	f := newFixture(t)
	proposal := f.sendBusyProposal()
	f.sendClaim(TermClaim{RequestedTerm: 1}, 0)
	f.sendClaim(TermClaim{Term: 1}, 0)
	f.sendVotes(makeNotarizeBallot(proposal), f.getElection().getLeader(0))
	require.EqualValues(t, 1, f.engine.GetNotarizedView())
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim)
}

// The leader of term 3 proposes before it learns that the others pass it over.
func TestSkippedLeaderDoesNotSplitTheVotesOfItsSuccessor(t *testing.T) {
	f := newFixture(t)
	f.enterTerm(3)
	skipped := f.getElection().getLeader(3)
	f.engine.peers.states[skipped].isRejoining = true
	f.engine.elector.updateTerms()
	request := f.getElection().TermClaim
	require.Equal(t, TermClaim{Term: 3, RequestedTerm: 4}, request)

	first, second := f.makeProposal(f.engine.Chain.GetTip()), f.makeProposal(f.engine.Chain.GetTip())
	second.Block.Header.TimeMs++
	f.peers[skipped].Send(first, f.subject.ID())
	f.RunFor(10 * time.Millisecond)
	f.claims[0] = request
	f.sendClaim(request, 0, 1)
	f.sendProposal(second)
	require.True(t, f.engine.views.hasCast(makeNotarizeBallot(second)))
}

func TestProposalOfAContestedLeaderIsHeldUntilItIsAttestedOrNoChangeFollows(t *testing.T) {
	for _, isAttested := range []bool{true, false} {
		f := newFixture(t)
		require.True(t, f.RunUntil(func() bool { return f.getElection().isContested() }, time.Second))
		leader, proposal := f.getElection().getLeader(0), f.makeProposal(f.engine.Chain.GetTip())
		const roundTrip = 150 * time.Millisecond
		f.engine.pacemaker.roundTrips.longest = roundTrip
		f.peers[leader].Send(proposal, f.subject.ID())
		f.RunFor(roundTrip / 3)
		require.False(t, f.hasSent(Notarize, 1))
		if isAttested {
			f.sendVotes(makeNotarizeBallot(proposal), leader)
		} else {
			f.RunFor(roundTrip)
		}
		require.True(t, f.hasSent(Notarize, 1), "isAttested=%t", isAttested)
		require.False(t, f.hasSent(Nullify, 1))
	}
}

// An idle successor extends that block only after the others' timeout for a proposal of its own in that view.
func TestDeferredProposalIsAdoptedIfTheSuccessorHasVotedForIt(t *testing.T) {
	f := newFixture(t)
	f.enterTerm(1)
	proposal, successor := f.makeProposal(f.engine.Chain.GetTip()), f.getElection().getLeader(1)
	ballot := makeNotarizeBallot(proposal)
	for _, share := range f.signBallot(ballot) {
		if share.Index == successor {
			f.peers[successor].Send(&Votes{View: 1, Claims: f.claims, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
		}
	}
	f.RunFor(10 * time.Millisecond)
	f.peers[f.getElection().getLeader(0)].Send(proposal, f.subject.ID())
	f.RunFor(20 * time.Millisecond)
	require.True(t, f.engine.views.hasCast(ballot))
}

// Some nodes may have voted for it before they requested the change.
func TestSuccessorExtendsTheProposalThatItHolds(t *testing.T) {
	f := newFixture(t)
	f.enterTerm(1)
	require.True(t, f.RunUntil(func() bool { return f.getElection().RequestedTerm == subjectTerm }, time.Second))
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	f.peers[f.getElection().getLeader(1)].Send(proposal, f.subject.ID())
	require.True(t, f.RunUntil(func() bool { return f.engine.holdsProposal(1) }, minLatency))
	f.enterTerm(subjectTerm)
	require.True(t, f.RunUntil(func() bool { return f.engine.views.getProposal(2) != nil }, time.Second))
	require.Equal(t, proposal.Block.Header.ComputeID(), f.engine.views.getProposal(2).Header.Parent)
}

// Otherwise the only node with a decision, which blames each leader, would never be healthy enough to propose it.
func TestRequestThatNobodyJoinsHoldsNoProposal(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.getElection().isContested() }, time.Second))
	require.True(t, f.engine.elector.isOpposed(1))
	f.RunFor(f.engine.pacemaker.getHoldTime())
	require.False(t, f.engine.elector.isOpposed(1))
	f.sendClaim(f.getElection().TermClaim, 3)
	require.True(t, f.engine.elector.isOpposed(1))
}

func TestNodeThatSignsOnlyFinalizeIsNotLagging(t *testing.T) {
	f := newFixture(t)
	index, ballot := f.getElection().getLeader(1), makeNotarizeBallot(f.sendBusyProposal())
	f.sendVotes(ballot, index)
	ballot.Kind = Finalize
	f.sendVotes(ballot, -1)
	require.False(t, f.engine.health.findLaggingPeers().Has(index))
}
