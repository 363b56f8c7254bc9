package simplex

import (
	"testing"
	"time"
)

func TestForgottenViewIsNullifiedOnlyAfterTheIntactNodes(t *testing.T) {
	f, ballot := newFixture(t), Ballot{Kind: Nullify, View: 1}
	f.intactNodeCount = new(2)
	f.subject.RestartWithEmptyDisk()
	for index, share := range f.signBallot(ballot)[:2] {
		if f.RunFor(5 * time.Second); f.hasSent(Nullify, 1) {
			t.Fatalf("Nullify was sent after %d votes, expected %d", index, *f.intactNodeCount)
		}
		f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
	}
	if f.RunFor(time.Second); !f.hasSent(Nullify, 1) {
		t.Fatalf("sentVotes=%v, expected Nullify in view 1", f.sentVotes)
	}
}
