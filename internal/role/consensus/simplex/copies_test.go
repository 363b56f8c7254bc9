package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// restartWithCopies restarts the subject among peers that are not current. One node of each other role answers from replies.
func (f *fixture) restartWithCopies(replies map[peer.Role]chaincopy.TipReply) {
	for _, holder := range []peer.Role{peer.Executor, peer.Collector, peer.Verifier} {
		env, own := f.AddNode(peer.ID{Role: holder}, nil).Env(), replies[holder]
		node.Handle(env, func(sender peer.ID, request *chaincopy.TipRequest) {
			own.Nonce = request.Nonce
			env.Send(&own, sender)
		}, peer.Consensus)
	}
	f.pollsCopies = true
	f.subject.Restart()
}

func (f *fixture) makeDrawnResult(block *protocol.BlockHeader) *chaincopy.DrawnResult {
	drawn := &chaincopy.DrawnResult{Header: protocol.ResultHeader{Height: block.Height, BlockID: block.ComputeID(), TimeMs: block.TimeMs}}
	statement := f.committee.Statements().EncodeDraw(drawn.Header.ComputeID())
	var shares []bls.Share
	for _, id := range f.engine.others {
		shares = append(shares, bls.Share{Index: id.Index, Signature: f.identities[id].ShareKey.Sign(statement)})
	}
	drawn.Draw, _, _ = bls.CombineValid(f.committee.SealKey, f.committee.ShareKeys, len(shares), statement, shares)
	return drawn
}

func (f *fixture) makeTip(block *protocol.BlockHeader) *chaincopy.Tip {
	finalization := f.makeCertificate(Ballot{Kind: Finalize, View: block.View, BlockID: block.ComputeID()})
	return &chaincopy.Tip{Header: *block, Finalization: finalization.Quorum}
}

// The executors have the sealed block, but a later one that they lack may have voided its batches.
func TestRejoinWaitsForASealThatOnlyACollectorsChainRecords(t *testing.T) {
	f := newFixture(t)
	sealed := &f.makeProposal(f.engine.Chain.GetTip()).Block.Header
	later := &f.makeProposal(&f.makeProposal(sealed).Block.Header).Block.Header
	later.ChainState.SealedHeight = sealed.Height
	f.reply.Certificates = []Certificate{makeCertificate(f.makeTip(sealed))}
	f.restartWithCopies(map[peer.Role]chaincopy.TipReply{peer.Executor: {Tip: f.makeTip(sealed)}, peer.Collector: {Tip: f.makeTip(later)}})
	f.RunFor(5 * time.Second)
	require.ErrorContains(t, f.engine.CheckVoting(), "a collector has proof of the sealed height 1")
}

// The peers hold the block, and the nullification of a later view. They could still abandon the block.
func TestRejoinAdoptsTheNotarizationOfABlockThatMayBeSealed(t *testing.T) {
	for _, role := range []peer.Role{peer.Verifier, peer.Collector} {
		t.Run(role.String(), func(t *testing.T) {
			f := newFixture(t)
			held := &fetchReply{f.makeProposal(f.engine.Chain.GetTip()).Block}
			block := &held.Block.Header
			block.ChainState.SealedHeight = 1
			for _, env := range f.peers {
				node.Handle(env, func(sender peer.ID, _ *fetchRequest) { env.Send(held, sender) }, peer.Consensus)
			}
			notarize := Ballot{Kind: Notarize, View: block.View, BlockID: block.ComputeID()}
			reply := chaincopy.TipReply{Drawn: f.makeDrawnResult(block)}
			if role == peer.Collector {
				reply = chaincopy.TipReply{Tip: f.makeTip(block)}
			}
			f.reply.Block = blockPosition{View: block.View, TimeMs: block.TimeMs}
			f.reply.Certificates = []Certificate{f.makeCertificate(Ballot{Kind: Nullify, View: block.View + 3})}
			f.restartWithCopies(map[peer.Role]chaincopy.TipReply{role: reply})
			f.RunFor(5 * time.Second)
			require.ErrorContains(t, f.engine.CheckVoting(), "that answered has")

			f.reply.Certificates = append(f.reply.Certificates, f.makeCertificate(notarize))
			f.RunFor(5 * time.Second)
			require.True(t, f.hasSent(Finalize, block.View))
			require.False(t, f.hasSent(Nullify, block.View))
		})
	}
}

// The notarized block may decide a void that the disk lacks, so the node must not sign in sealing without it.
func TestNodeIsReadyOnlyOnceItsTipReachesTheNotarizedView(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.engine.CheckVoting())
	block := &f.makeProposal(f.engine.Chain.GetTip()).Block.Header
	f.reply.Certificates = []Certificate{f.makeCertificate(Ballot{Kind: Notarize, View: block.View, BlockID: block.ComputeID()})}
	f.restartWithCopies(nil)
	f.RunFor(5 * time.Second)
	require.ErrorContains(t, f.engine.CheckVoting(), "waiting for finalized blocks: at height 0 and view 0, expected view 1")
}
