package simplex

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Views 1 and 2 are both notarized and nullified. The subject and the leader of a later view hold opposite
// certificates for them, and no other peer answers requests.
func TestSplitCertificatesInTwoViews(t *testing.T) {
	for name, parentView := range map[string]protocol.View{"older parent": 1, "newer parent": 2} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			proposals := []*Proposal{1: f.makeProposal(f.engine.Chain.GetTip()), 2: f.makeProposal(f.engine.Chain.GetTip())}
			proposals[2].Block.Header.View = 2
			var leaderCertificates []Certificate
			for view := protocol.View(1); view <= 2; view++ {
				ownBallot := Ballot{Kind: Notarize, View: view, BlockID: proposals[view].Block.Header.ComputeID()}
				certificate := Certificate{Ballot: Ballot{Kind: Nullify, View: view}}
				if view == parentView {
					ownBallot, certificate.Ballot = certificate.Ballot, ownBallot
				} else {
					f.sendProposal(proposals[view])
				}
				certificate.Quorum.Signature, certificate.Quorum.Signers = bls.Aggregate(f.signBallot(certificate.Ballot))
				leaderCertificates = append(leaderCertificates, certificate)
				f.sendQuorum(ownBallot)
			}
			lastView := protocol.View(3)
			for ; lastView < 5; lastView++ {
				f.sendQuorum(Ballot{Kind: Nullify, View: lastView})
			}

			leader, parent := f.peers[f.engine.elector.getLeader(lastView)], proposals[parentView].Block
			node.Handle(leader, func(sender peer.ID, _ *certificateRequest) {
				leader.Send(&certificateReply{leaderCertificates}, sender)
			}, peer.Consensus)
			node.Handle(leader, func(sender peer.ID, _ *fetchRequest) { leader.Send(&fetchReply{parent}, sender) }, peer.Consensus)
			proposal := f.makeProposal(&parent.Header)
			proposal.Block.Header.View = lastView
			f.sendProposal(proposal)
			if !f.RunUntil(func() bool { return f.hasSent(Notarize, lastView) }, time.Minute) {
				t.Fatalf("view=%d, expected a Notarize vote in view %d", f.engine.views.current, lastView)
			}
			blockID := proposal.Block.Header.ComputeID()
			if f.sendQuorum(Ballot{Kind: Finalize, View: lastView, BlockID: blockID}); f.engine.Chain.GetTipID() != blockID {
				t.Fatalf("the tip is in view %d, expected %d", f.engine.Chain.GetTip().View, lastView)
			}
		})
	}
}
