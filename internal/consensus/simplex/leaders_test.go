package simplex

import (
	"testing"
	"time"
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
