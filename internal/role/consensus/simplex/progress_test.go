package simplex

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// nullifyViews lets the peers nullify count views, each before any timeout.
func (f *fixture) nullifyViews(count int) {
	for range count {
		f.sendQuorum(Ballot{Kind: Nullify, View: f.engine.views.current})
	}
}

func TestLeaderWithoutAFinalizationIsRejectedUntilTheNextOne(t *testing.T) {
	f := newFixture(t)
	f.nullifyViews(30)
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim)

	f.sendClaim(TermClaim{RequestedTerm: 1}, 1, 3)
	require.EqualValues(t, 1, f.getElection().Term)
	f.sendClaim(TermClaim{}, 1, 3)
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim, "after a return to the term")

	proposal := f.makeProposal(f.engine.Chain.GetTip())
	proposal.Block.Header.View = f.engine.views.current
	f.sendProposal(proposal)
	f.sendQuorum(makeNotarizeBallot(proposal))
	require.Equal(t, TermClaim{RequestedTerm: 1}, f.getElection().TermClaim, "after a notarization")

	f.finalizeProposal(proposal, -1)
	f.finalizeView(t, -1)
	require.Zero(t, f.getElection().TermClaim)
}

// requestingEnv is that of a peer that always requests term 1.
type requestingEnv struct{ node.Env }

func (e requestingEnv) Send(message node.Message, recipients ...peer.ID) {
	if votes, isVotes := message.(*Votes); isVotes {
		votes.Claims[0].RequestedTerm = 1
	}
	e.Env.Send(message, recipients...)
}

// The faulty leader sends its Finalize votes only to the subject, and the two other nodes need the subject's request.
func TestFinalizationsDoNotCountWhileMoreThanFNodesRequestASuccessor(t *testing.T) {
	for requesterCount, expectedTerm := range map[int]uint16{1: 0, 2: 1} {
		f := newFixture(t)
		for _, term := range []uint16{1, 3}[:requesterCount] {
			index := f.getElection().getLeader(term)
			f.peers[index] = requestingEnv{f.peers[index]}
		}
		for range 12 {
			f.finalizeView(t, -1)
		}
		require.Equal(t, expectedTerm, f.getElection().Term, "requesterCount=%d", requesterCount)
	}
}

// The predecessor has made only the leader sign Nullify.
func TestNullifyVoteOfTheLeaderIsJoinedAfterAFailure(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.RunUntil(func() bool { return f.getElection().isContested() }, time.Second))
	f.enterTerm(1)
	ballot, leader := Ballot{Kind: Nullify, View: 1}, f.getElection().getLeader(1)
	signature := f.identities[peer.ID{Role: peer.Consensus, Index: leader}].VoteKey.Sign(ballot.MakeStatement(f.committee))
	f.peers[leader].Send(&Votes{View: 1, Claims: f.claims, Votes: []Vote{{ballot, signature}}}, f.subject.ID())
	f.RunFor(20 * time.Millisecond)
	require.True(t, f.hasSent(Nullify, 1))
}

func TestLeaderExtendsNoProposalThatItsPredecessorSendsLater(t *testing.T) {
	f := newFixture(t)
	f.enterTerm(subjectTerm)
	f.finalizeView(t, -1)
	late := f.makeProposal(f.engine.Chain.GetTip())
	f.peers[f.getElection().getLeader(0)].Send(late, f.subject.ID())
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Notarize, 2) }, time.Second))
	require.False(t, f.engine.views.hasCast(makeNotarizeBallot(late)))
}

func TestEarlyProposalsDoNotRaiseTheTimeoutWithoutALimit(t *testing.T) {
	f := newFixture(t)
	p := f.engine.pacemaker
	for range 2 * lookahead {
		p.recordNotarization(&round{votedAt: f.Now()}, f.Now().Add(p.getTimeout()))
	}
	require.Less(t, p.getTimeout(), 2*time.Second)
}

// The subject is locked in view 1, which the notarized block of view 2 skips. Peers return only the certificates from FromView on.
func TestFalseViewDoesNotKeepALock(t *testing.T) {
	f := newFixture(t)
	locked, skipping := f.makeProposal(f.engine.Chain.GetTip()), f.makeProposal(f.engine.Chain.GetTip())
	skipping.Block.Header.View = 2
	for _, proposal := range []*Proposal{locked, skipping} {
		f.sendProposal(proposal)
		f.sendQuorum(makeNotarizeBallot(proposal))
	}
	faulty := f.getElection().getLeader(0)
	f.peers[faulty].Send(&Votes{View: math.MaxUint32}, f.subject.ID())
	for index, env := range f.peers {
		node.Handle(env, func(sender peer.ID, request *certificateRequest) {
			if index != faulty && request.FromView <= 1 {
				env.Send(&certificateReply{[]Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: 1})}}, sender)
			}
		}, peer.Consensus)
	}
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Finalize, 2) }, time.Second))
}

// The peer has been repaired, and the subject has missed its rejoin request.
func TestFalseViewHidesNoLaterClaims(t *testing.T) {
	f := newFixture(t)
	index := f.getElection().getLeader(1)
	f.peers[index].Send(&Votes{View: math.MaxUint32}, f.subject.ID())
	f.RunFor(2 * time.Second)
	f.sendClaim(TermClaim{RequestedTerm: 1}, 1, 3)
	require.EqualValues(t, 1, f.getElection().Term)
	require.Equal(t, protocol.View(1), f.engine.peers.states[index].view)
}

func TestQuickFailuresCauseNoLongTimeout(t *testing.T) {
	f := newFixture(t)
	p := f.engine.pacemaker
	for range 20 {
		p.recordLeaderFailure(0, p.finalizedAt.Add(time.Second))
	}
	require.Equal(t, p.getBaseTimeout()+time.Second/stallTimeDivisor, p.getTimeout())
}
