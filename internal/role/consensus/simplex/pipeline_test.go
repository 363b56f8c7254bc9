package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// makeOptimisticProposal returns a child of parent in view.
func (f *fixture) makeOptimisticProposal(parent *Proposal, view protocol.View) *Proposal {
	proposal := f.makeProposal(&parent.Block.Header)
	proposal.Block.Header.View, proposal.IsOptimistic = view, true
	return proposal
}

func makeNotarizeBallot(proposal *Proposal) Ballot {
	return Ballot{Kind: Notarize, View: proposal.Block.Header.View, BlockID: proposal.Block.Header.ComputeID()}
}

func TestVotesAndProposalsFollowTheOwnVoteForTheParent(t *testing.T) {
	f := newFixture(t)
	first := f.makeProposal(f.engine.Chain.GetTip())
	second := f.makeOptimisticProposal(first, 2)
	second.Block.Payload.Batches = []protocol.BatchHeader{{TransactionCount: 1}}
	second.Block.Header.PayloadHash = second.Block.Payload.ComputeHash()
	f.sendProposal(second)
	require.Empty(t, f.sentVotes)
	f.sendProposal(first)
	f.enterTerm(subjectTerm)
	f.RunFor(f.engine.pacemaker.blockInterval)
	for view := protocol.View(1); view <= 3; view++ {
		require.True(t, f.hasSent(Notarize, view), "view %d", view)
		require.False(t, f.hasSent(Finalize, view), "view %d", view)
	}
	require.True(t, f.engine.views.getProposal(3).isOptimistic)

	// The notarization of a descendant stands in for those of its ancestors.
	ballot := makeNotarizeBallot(second)
	f.sendQuorum(ballot)
	ballot.Kind = Finalize
	f.sendQuorum(ballot)
	require.Equal(t, ballot.BlockID, f.engine.Chain.GetTipID())
}

func TestLeaderExtendsAViewThatItNullifiedOnlyAfterTheNotarization(t *testing.T) {
	f := newFixture(t)
	first := f.makeProposal(f.engine.Chain.GetTip())
	second := f.makeOptimisticProposal(first, 2)
	second.Block.Payload.Batches = []protocol.BatchHeader{{TransactionCount: 1}}
	second.Block.Header.PayloadHash = second.Block.Payload.ComputeHash()
	f.engine.voteToNullify(2, "failed")
	f.sendProposal(first)
	f.sendProposal(second)
	f.enterTerm(subjectTerm)
	f.RunFor(f.engine.pacemaker.blockInterval)
	require.True(t, f.hasSent(Notarize, 2))
	require.Nil(t, f.engine.views.getProposal(3))

	f.sendQuorum(makeNotarizeBallot(second))
	f.RunFor(f.engine.pacemaker.blockInterval)
	require.False(t, f.engine.views.getProposal(3).isOptimistic)
}

func TestNoVoteFollowsAParentWithoutTheOwnVote(t *testing.T) {
	f := newFixture(t)
	first, sibling := f.makeProposal(f.engine.Chain.GetTip()), f.makeProposal(f.engine.Chain.GetTip())
	sibling.Block.Header.TimeMs++
	f.sendProposal(first)
	f.engine.blocks.addBlock(sibling.Block.Header.ComputeID(), &sibling.Block).isWellFormed = true
	f.sendProposal(f.makeOptimisticProposal(sibling, 2))
	require.True(t, f.engine.views.getProposal(2).valid)
	require.False(t, f.hasSent(Notarize, 2))
	f.sendQuorum(makeNotarizeBallot(sibling))
	require.True(t, f.hasSent(Notarize, 2))
}

func TestOptimisticVoteNeedsTheNullificationOfEachOmittedView(t *testing.T) {
	f := newFixture(t)
	first, view := f.makeProposal(f.engine.Chain.GetTip()), protocol.View(4)
	f.sendProposal(first)
	f.sendProposal(f.makeOptimisticProposal(first, view))
	for omitted := view - 1; omitted > 1; omitted-- {
		require.False(t, f.hasSent(Notarize, view))
		f.sendQuorum(Ballot{Kind: Nullify, View: omitted})
	}
	require.True(t, f.hasSent(Notarize, view))
}

// The rejoin rule relies on this bound.
func TestNoVoteIsBeyondTheLookahead(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	for view := protocol.View(1); view <= 2*lookahead; view++ {
		f.engine.addProposal(0, proposal)
		proposal = f.makeOptimisticProposal(proposal, view+1)
	}
	f.engine.advance()
	f.RunFor(5 * time.Second)
	require.True(t, f.hasSent(Notarize, 1+lookahead))
	require.False(t, slices.ContainsFunc(f.sentVotes, func(vote Vote) bool { return vote.View > 1+lookahead }))
}

func TestDescendantsFailWithTheirAncestorAndWithoutAPenalty(t *testing.T) {
	f := newFixture(t)
	first := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(first)
	f.sendProposal(f.makeOptimisticProposal(first, 2))
	require.True(t, f.RunUntil(func() bool { return f.hasSent(Nullify, 1) }, time.Minute))
	require.True(t, f.hasSent(Nullify, 2))
	require.False(t, f.engine.views.getRound(2).failed)
}

func TestProposalOnANotarizedParentIsNoOrphan(t *testing.T) {
	for _, isOptimistic := range []bool{false, true} {
		f := newFixture(t)
		second := f.makeOptimisticProposal(f.makeProposal(f.engine.Chain.GetTip()), 2)
		second.IsOptimistic = isOptimistic
		f.sendQuorum(Ballot{Kind: Nullify, View: 1})
		f.sendProposal(second)
		require.Equal(t, isOptimistic, f.hasSent(Nullify, 2))
	}
}

func TestLeaderWaitsForTheNotarizationLongAfterAFinalization(t *testing.T) {
	f := newFixture(t)
	view := protocol.View(maxOptimisticViews + 1)
	f.enterTerm(subjectTerm)
	f.engine.views.current = view - 1
	require.True(t, f.engine.mayPropose(pipeline{nextView: view}))
	require.False(t, f.engine.mayPropose(pipeline{nextView: view, proposals: make([]*pendingProposal, 1)}))
}

// The proposal is lost, or comes from a leader whose election the subject has missed.
func TestBlockWithMoreThanFVotesIsFetchedAndVotedFor(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	for _, env := range f.peers {
		node.Handle(env,
			func(sender peer.ID, _ *fetchRequest) { env.Send(&fetchReply{proposal.Block}, sender) }, peer.Consensus)
	}
	f.requireVoteAfterAttestation(t, proposal)
}

func TestMoreThanFVotesStandInForBatchCertificates(t *testing.T) {
	f := newFixture(t)
	f.lacksCertificates = true
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(proposal)
	f.requireVoteAfterAttestation(t, proposal)
}

func (f *fixture) requireVoteAfterAttestation(t *testing.T, proposal *Proposal) {
	ballot := makeNotarizeBallot(proposal)
	for _, share := range f.signBallot(ballot)[:2] {
		require.False(t, f.hasSent(Notarize, 1))
		f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
		f.RunFor(100 * time.Millisecond)
	}
	require.True(t, f.hasSent(Finalize, 1))
}

func TestViewsInWhichMoreThanFNodesAbstainNeedNoTimeout(t *testing.T) {
	f := newFixture(t)
	for _, id := range f.engine.others[:2] {
		require.Empty(t, f.sentVotes)
		f.peers[id.Index].Send(&Votes{View: 1, AbstainsThroughView: 5}, f.subject.ID())
		f.RunFor(20 * time.Millisecond)
	}
	require.True(t, f.hasSent(Nullify, 5))
	require.False(t, f.hasSent(Nullify, 6))
}

// The subject may have signed Finalize a whole lookahead beyond the certificates of its peers.
func TestEmptyDiskExcludesNullifyThroughTheLookahead(t *testing.T) {
	f := newFixture(t)
	f.reply.Certificates = []Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: 1})}
	f.subject.RestartWithEmptyDisk()
	f.RunFor(time.Second)
	f.sentVotes = nil
	for view := protocol.View(1); view <= lookahead+3; view++ {
		f.sendQuorum(Ballot{Kind: Nullify, View: view})
		require.Equal(t, view > lookahead+2, f.hasSent(Nullify, view), "view %d", view)
	}
}
