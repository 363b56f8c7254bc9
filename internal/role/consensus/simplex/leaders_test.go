package simplex

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
)

func TestLeaderIsSkippedAfterMissingTwoNotarizations(t *testing.T) {
	f := newFixture(t)
	laggingIndex := f.engine.schedule.GetLeader(0)
	countSkips := func() (count int) {
		for _, vote := range f.sentVotes {
			if vote.Kind != Nullify {
				continue
			}
			if count++; f.engine.schedule.GetLeader(vote.View) != laggingIndex {
				t.Fatalf("voted Nullify in view %d, whose leader does not lag", vote.View)
			}
		}
		return count
	}
	parent := f.engine.Chain.GetTip()
	for _, isSkipExpected := range []bool{false, true} {
		proposal := f.makeProposal(parent)
		proposal.Block.Header.TimeMs = uint64(f.Now().UnixMilli())
		f.sendProposal(proposal)
		parent = &proposal.Block.Header
		ballot := Ballot{Kind: Notarize, View: parent.View, BlockID: parent.ComputeID()}
		for _, share := range f.signBallot(ballot) {
			if share.Index != laggingIndex {
				f.peers[share.Index].Send(&Votes{View: ballot.View, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
			}
		}
		if f.RunFor(50 * time.Millisecond); (countSkips() > 0) != isSkipExpected {
			t.Errorf("after the notarization of view %d: sentVotes=%v, but isSkipExpected=%t", parent.View, f.sentVotes, isSkipExpected)
		}
	}
}

func TestNoIdleIntervalFollowsABlockWithBatches(t *testing.T) {
	f := newFixture(t)
	proposal := f.makeProposal(f.engine.Chain.GetTip())
	proposal.Block.Payload.Batches = []protocol.BatchHeader{{TransactionCount: 1}}
	proposal.Block.Header.PayloadHash = proposal.Block.Payload.ComputeHash()
	f.sendProposal(proposal)
	f.peers[f.engine.schedule.GetLeader(2)].Send(&Votes{View: 2}, f.subject.ID())
	f.sendQuorum(Ballot{Kind: Notarize, View: 1, BlockID: proposal.Block.Header.ComputeID()})
	if f.RunFor(f.engine.pacemaker.getTimeout() - minIdleInterval + f.engine.pacemaker.blockInterval); !f.hasSent(Nullify, 2) {
		t.Errorf("sentVotes=%v, expected Nullify in view 2", f.sentVotes)
	}
}
