package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// offerCertificate makes the first peer claim a later view, and answer each request with the certificate of ballot.
func (f *fixture) offerCertificate(ballot Ballot) {
	holder, certificate := f.peers[f.engine.others[0].Index], f.makeCertificate(ballot)
	node.Handle(holder, func(sender peer.ID, _ *certificateRequest) {
		holder.Send(&certificateReply{[]Certificate{certificate}}, sender)
	}, peer.Consensus)
	holder.Send(&Votes{View: 1000}, f.subject.ID())
	f.RunFor(5 * time.Second)
}

func TestFetchedCertificateNeedsSupporters(t *testing.T) {
	for _, ballot := range []Ballot{{Notarize, 500, protocol.Hash{1}}, {Kind: Nullify, View: 500}, {Finalize, 500, protocol.Hash{1}}} {
		f := newFixture(t)
		f.cloneBallots = []Ballot{ballot}
		f.offerCertificate(ballot)
		require.True(t, f.engine.views.isNew(ballot), "%+v has only its sender's support", ballot)
		require.LessOrEqual(t, len(f.engine.confirmer.waiting), maxWaitingReplies)
		f.cloneBallots = nil
		f.RunFor(time.Second)
		require.False(t, f.engine.views.isNew(ballot), "%+v has the support of all peers", ballot)
	}
}

func TestCertificateOfOneHolderSpreadsToItsVoters(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	f.cloneBallots = []Ballot{makeNotarizeBallot(proposal)}
	f.sendProposal(proposal)
	f.offerCertificate(makeNotarizeBallot(proposal))
	require.Equal(t, makeNotarizeBallot(proposal), f.engine.views.notarized.Ballot)
}

func TestSupportFollowsVotesAndTheFinalizedChain(t *testing.T) {
	f := newFixture(t)
	first := f.makeProposal(f.engine.Chain.GetTip())
	f.sendProposal(first)
	firstID := first.Block.Header.ComputeID()
	isSupported := func(ballot Ballot) bool { return f.engine.confirmer.countSupporters(ballot) > 0 }
	require.True(t, isSupported(Ballot{Notarize, 1, firstID}))
	require.False(t, isSupported(Ballot{Finalize, 1, firstID}))
	last := f.makeProposal(&first.Block.Header)
	for last.Block.Header.View = 3; f.engine.elector.getLeader(last.Block.Header.View) == f.engine.self; {
		last.Block.Header.View++
	}
	f.sendProposal(last)
	lastView := last.Block.Header.View
	f.sendQuorum(Ballot{Finalize, lastView, last.Block.Header.ComputeID()})
	require.EqualValues(t, 2, f.engine.Chain.GetTip().Height)
	for ballot, expected := range map[Ballot]bool{
		{Finalize, 1, firstID}: true, {Notarize, 1, firstID}: true, {Kind: Nullify, View: 2}: true,
		{Finalize, 1, protocol.Hash{1}}: false, {Notarize, 2, firstID}: false, {Kind: Nullify, View: 1}: false, {Kind: Nullify, View: lastView}: false,
	} {
		require.Equal(t, expected, isSupported(ballot), "%+v", ballot)
	}
	for height := range uint64(4) {
		require.Equal(t, height == 1, f.engine.confirmer.hasFinalized(ballotClaim{Ballot{Finalize, 1, firstID}, height}), "height %d", height)
	}
}

// All peers support the run, so only the comparison with the tip refuses it.
func TestRunThatContradictsTheChainStopsNoNode(t *testing.T) {
	f := newFixture(t)
	block := f.makeProposal(f.engine.Chain.GetTip()).Block
	block.Header.View, block.Header.Parent = 500, protocol.Hash{1}
	finalization := f.makeCertificate(Ballot{Finalize, 500, block.Header.ComputeID()})
	run := &protocol.FinalizedBlocks{Blocks: []protocol.Block{block}, Finalization: finalization.Quorum}
	f.engine.fetcher.appendRun(f.engine.others[0], run, f.engine.fetcher.getRunHeight, nil)
	f.RunFor(time.Second)
	require.NoError(t, f.Err())
	require.Zero(t, f.engine.views.finalized.View)
}

// The subject has signed Finalize in view 1, which a quorum can therefore finalize. One honest peer has timed out there.
func TestNullificationOfACloneNeedsMoreThanOneHonestVote(t *testing.T) {
	f := newFixture(t)
	proposal, ballot := f.makeProposal(f.engine.Chain.GetTip()), Ballot{Kind: Nullify, View: 1}
	f.sendProposal(proposal)
	f.sendQuorum(makeNotarizeBallot(proposal))
	require.True(t, f.hasSent(Finalize, 1))
	f.cloneBallots = []Ballot{ballot}
	share := f.signBallot(ballot)[1]
	f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
	f.offerCertificate(ballot)
	require.True(t, f.engine.views.isNew(ballot), "only one honest node has signed Nullify")
}

// The subject has signed Finalize, and the faulty peer claims the certificate. The other two may still nullify the view with it.
func TestFinalizationOfACloneNeedsMoreThanOneHonestVote(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	ballot := Ballot{Finalize, 1, proposal.Block.Header.ComputeID()}
	f.sendProposal(proposal)
	f.sendQuorum(makeNotarizeBallot(proposal))
	require.True(t, f.hasSent(Finalize, 1))
	f.cloneBallots = []Ballot{ballot}
	f.offerCertificate(ballot)
	require.Zero(t, f.engine.views.finalized.View)
}

// One holder's nullification still spreads if the other live nodes have all cast its ballot.
func TestNullificationOfOneHolderSpreadsToAQuorumOfSupporters(t *testing.T) {
	f := newFixture(t)
	ballot := Ballot{Kind: Nullify, View: 1}
	f.cloneBallots = []Ballot{ballot}
	share := f.signBallot(ballot)[1]
	f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
	f.offerCertificate(ballot)
	require.False(t, f.engine.views.isNew(ballot))
}

// The block of view 2 skips view 1, in which the subject is locked. A clone can have notarized it beside one honest voter.
func TestLockForbidsFinalizeUntilItsViewIsNullified(t *testing.T) {
	f := newFixture(t)
	locked, skipping := f.makeProposal(f.engine.Chain.GetTip()), f.makeProposal(f.engine.Chain.GetTip())
	skipping.Block.Header.View = 2
	f.sendProposal(locked)
	f.sendQuorum(makeNotarizeBallot(locked))
	f.sendProposal(skipping)
	f.sendQuorum(makeNotarizeBallot(skipping))
	require.EqualValues(t, 2, f.engine.views.notarized.View)
	f.RunFor(time.Second)
	require.False(t, f.hasSent(Finalize, 2))
	for _, env := range f.peers {
		node.Handle(env, func(sender peer.ID, _ *certificateRequest) {
			env.Send(&certificateReply{[]Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: 1})}}, sender)
		}, peer.Consensus)
	}
	f.RunFor(time.Second)
	require.True(t, f.hasSent(Finalize, 2))
}

// The subject has left view 1 by its nullification, which a peer that is locked there may never accept.
func TestNodeFetchesTheNotarizationOfALockedPeer(t *testing.T) {
	f := newFixture(t)
	notarization := f.makeCertificate(makeNotarizeBallot(f.makeProposal(f.engine.Chain.GetTip())))
	f.sendQuorum(Ballot{Kind: Nullify, View: 1})
	finalize := Ballot{Finalize, 1, notarization.BlockID}
	share := f.signBallot(finalize)[0]
	holder := f.peers[share.Index]
	node.Handle(holder, func(sender peer.ID, _ *certificateRequest) {
		holder.Send(&certificateReply{[]Certificate{notarization}}, sender)
	}, peer.Consensus)
	holder.Send(&Votes{View: 2, Votes: []Vote{{finalize, share.Signature}}}, f.subject.ID())
	f.RunFor(time.Second)
	require.Equal(t, notarization.Ballot, f.engine.views.notarized.Ballot)
}

// One responder has the finalization, and only the subject has cast its ballot. The reply counts, because the holder may be honest.
func TestRejoinTakesNoFinalizationWithOneHonestVote(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	ballot := Ballot{Finalize, 1, proposal.Block.Header.ComputeID()}
	f.sendProposal(proposal)
	f.sendQuorum(makeNotarizeBallot(proposal))
	f.cloneBallots, f.reply.IsCurrent = []Ballot{ballot}, true
	holder, silent := f.engine.others[0], f.engine.others[1]
	f.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		if reply, isReply := message.(*rejoinReply); isReply && from == holder {
			return len(reply.Certificates) > 0
		}
		return from != silent
	})
	f.subject.Restart()
	f.RunFor(100 * time.Millisecond)
	reply := f.reply
	reply.Certificates = []Certificate{f.makeCertificate(ballot)}
	f.peers[holder.Index].Send(&reply, f.subject.ID())
	f.RunFor(time.Second)
	require.Equal(t, rejoinFinished, f.engine.rejoin.step)
	require.Zero(t, f.engine.views.finalized.View)
}

// Only the sender holds the finalization of the run, and no peer answers a fetchRequest.
func TestUnconfirmedRunSuppliesTheNotarizedBranch(t *testing.T) {
	f := newFixture(t)
	run, parent := &protocol.FinalizedBlocks{}, f.engine.Chain.GetTip()
	for range 4 {
		block := f.makeProposal(parent).Block
		run.Blocks, parent = append(run.Blocks, block), &block.Header
	}
	notarized := &run.Blocks[2].Header
	f.sendQuorum(Ballot{Notarize, notarized.View, notarized.ComputeID()})
	finalize := Ballot{Finalize, parent.View, parent.ComputeID()}
	f.cloneBallots, run.Finalization = []Ballot{finalize}, f.makeCertificate(finalize).Quorum
	f.engine.fetcher.appendRun(f.engine.others[0], run, f.engine.fetcher.getRunHeight, nil)
	f.RunFor(time.Second)
	require.True(t, f.hasSent(Finalize, notarized.View))
	require.Zero(t, f.engine.Chain.GetTip().Height)
	require.Nil(t, f.engine.blocks.pending[finalize.BlockID], "a descendant of the notarized block")
}
