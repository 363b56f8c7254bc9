package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// setRejoinReplies makes each other node answer rejoin requests with its element of replies, or not at all if it has none.
// The peers support every ballot but cloneBallots.
func (f *fixture) setRejoinReplies(replies ...rejoinReply) {
	f.reply.IsCurrent = true
	f.SetFilter(func(_, _ peer.ID, message node.Message) bool { return message != node.Message(&f.reply) })
	for index, reply := range replies {
		env := f.peers[f.engine.others[index].Index]
		node.Handle(env, func(sender peer.ID, request *rejoinRequest) {
			reply.Nonce = request.Nonce
			env.Send(&reply, sender)
		}, peer.Consensus)
	}
}

// The third peer is silent, so the subject needs the reply of the certificate's only holder.
func TestRejoinAdoptsNoCertificateOfOneHolder(t *testing.T) {
	for startingCount := range 3 {
		f, ballot := newFixture(t), Ballot{Kind: Nullify, View: 500}
		f.cloneBallots = []Ballot{ballot}
		f.setRejoinReplies(
			rejoinReply{Informed: true, IsCurrent: startingCount < 1, Certificates: []Certificate{f.makeCertificate(ballot)}},
			rejoinReply{Informed: true, IsCurrent: startingCount < 2},
		)
		f.subject.Restart()
		f.RunFor(2 * time.Second)
		require.Zero(t, f.engine.rejoin.highest.View, "startingCount=%d", startingCount)
		require.Error(t, f.engine.rejoin.checkRejoined(), "startingCount=%d", startingCount)

		f.cloneBallots = nil
		f.RunFor(time.Second)
		require.Equal(t, ballot, f.engine.rejoin.highest.Ballot, "startingCount=%d", startingCount)
		require.NoError(t, f.engine.rejoin.checkRejoined(), "startingCount=%d", startingCount)
	}
}

// All peers are starting, and the other two would suffice. The holder replies once and stops, before any supporter answers.
func TestStartWaitsForTheSupportersOfAStoppedHolder(t *testing.T) {
	f, ballot := newFixture(t), Ballot{Kind: Nullify, View: 500}
	f.cloneBallots = []Ballot{ballot}
	starting := rejoinReply{Informed: true}
	f.setRejoinReplies(rejoinReply{Informed: true, Certificates: []Certificate{f.makeCertificate(ballot)}}, starting, starting)
	holder := f.engine.others[0]
	f.SetLinkDelay(func(from, _ peer.ID) time.Duration {
		if from == holder {
			return time.Millisecond
		}
		return 50 * time.Millisecond
	})
	f.subject.Restart()
	f.RunFor(rejoinRetryDelay / 2)
	f.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		return from != holder && message != node.Message(&f.reply)
	})
	f.RunFor(time.Minute)
	require.ErrorContains(t, f.engine.rejoin.checkRejoined(), "the disks of a clone")
	f.cloneBallots = nil
	require.True(t, f.RunUntil(func() bool { return f.engine.rejoin.step == rejoinFinished }, time.Minute))
	require.Equal(t, ballot, f.engine.rejoin.highest.Ballot)
}

// The other two replies show no history, and would let an emptied node vote as in a new epoch.
func TestUnconfirmedCertificatePreventsALaunch(t *testing.T) {
	f, ballot := newFixture(t), Ballot{Kind: Nullify, View: 500}
	f.cloneBallots = []Ballot{ballot}
	empty := rejoinReply{Informed: true, IsCurrent: true}
	f.setRejoinReplies(rejoinReply{Informed: true, IsCurrent: true, Certificates: []Certificate{f.makeCertificate(ballot)}}, empty, empty)
	holder := f.engine.others[0]
	f.SetLinkDelay(func(from, _ peer.ID) time.Duration {
		if from == holder {
			return time.Millisecond
		}
		return 50 * time.Millisecond
	})
	f.subject.RestartWithEmptyDisk()
	f.RunFor(2 * launchTimeout)
	require.ErrorContains(t, f.engine.CheckVoting(), "rejoining with an empty or old disk")
}

// One peer is starting and the other is running, so the subject needs the copies, but the signers remember their votes.
func TestTipOfAnExecutorNeedsSupporters(t *testing.T) {
	f := newFixture(t)
	tip := f.makeTip(&f.makeProposal(f.engine.Chain.GetTip()).Block.Header)
	ballot := makeCertificate(tip).Ballot
	f.cloneBallots = []Ballot{ballot}
	later := []Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: ballot.View + 3})}
	f.setRejoinReplies(rejoinReply{Informed: true}, rejoinReply{Informed: true, IsCurrent: true, Certificates: later})
	f.restartWithCopies(map[peer.Role]chaincopy.TipReply{peer.Executor: {Tip: tip}})
	f.RunFor(5 * time.Second)
	require.Zero(t, f.engine.views.finalized.View)
	f.cloneBallots = nil
	f.RunFor(time.Second)
	require.Equal(t, ballot, f.engine.views.finalized.Ballot)
}

func TestRunThatExtendsTheChainNeedsSupporters(t *testing.T) {
	f := newFixture(t)
	block := f.makeProposal(f.engine.Chain.GetTip()).Block
	block.Header.View = 500
	finalization := f.makeCertificate(Ballot{Finalize, 500, block.Header.ComputeID()})
	run := &protocol.FinalizedBlocks{Blocks: []protocol.Block{block}, Finalization: finalization.Quorum}
	for expectedHeight, cloneBallots := range [][]Ballot{{finalization.Ballot}, nil} {
		f.cloneBallots = cloneBallots
		f.engine.fetcher.appendRun(f.engine.others[0], run, f.engine.fetcher.getRunHeight, nil)
		f.RunFor(time.Second)
		require.EqualValues(t, expectedHeight, f.engine.Chain.GetTip().Height)
	}
}

func TestOneClaimSkipsOnlyBlocksThatAreProvablyOld(t *testing.T) {
	const sealedHeight = testRetainedHeights + 300
	f := newFixture(t)
	source := &f.engine.fetcher.sources[f.engine.others[0].Index]
	source.lowestHeight = 200
	require.EqualValues(t, 1, f.engine.fetcher.getRunHeight())

	block := &protocol.Block{Header: protocol.BlockHeader{View: 2000, Height: sealedHeight + 1}}
	block.Header.ChainState.SealedHeight = sealedHeight
	f.engine.blocks.addBlock(block.Header.ComputeID(), block)
	f.engine.addCertificate(new(f.makeCertificate(Ballot{Finalize, block.Header.View, block.Header.ComputeID()})))
	for claimedHeight, expected := range map[uint64]uint64{0: 1, 200: 200, 301: 300, 1 << 63: 300} {
		source.lowestHeight = claimedHeight
		require.Equal(t, expected, f.engine.fetcher.getRunHeight(), "claimedHeight=%d", claimedHeight)
	}
}

// The chain advances, so each reply of each peer has a new certificate. Many later replies arrive before its supporters do.
func TestRejoinFinishesWithAnyRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		f, view := newFixture(t), protocol.View(500)
		f.setRejoinReplies()
		for _, id := range f.engine.others {
			env := f.peers[id.Index]
			node.Handle(env, func(sender peer.ID, request *rejoinRequest) {
				view++
				certificates := []Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: view})}
				env.Send(&rejoinReply{Nonce: request.Nonce, Informed: true, IsCurrent: true, Certificates: certificates}, sender)
			}, peer.Consensus)
		}
		f.SetLinkDelay(func(_, _ peer.ID) time.Duration { return roundTrip / 2 })
		f.subject.Restart()
		hasRejoined := func() bool { return f.engine.rejoin.step == rejoinFinished }
		require.True(t, f.RunUntil(hasRejoined, 6*roundTrip), "roundTrip=%s: %v", roundTrip, f.engine.rejoin.checkRejoined())
	}
}
