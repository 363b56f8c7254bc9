package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

// Neither f claims nor absent peers alone may nullify the views after one that has timed out.
func TestAbsentPeerCountsOnlyBesideAnotherThatAbstains(t *testing.T) {
	for name, test := range map[string]struct {
		abstaining, rejoining []int
		isNullified           bool
	}{
		"claim":                {abstaining: []int{0}},
		"claim of absent peer": {abstaining: []int{0}, rejoining: []int{0}},
		"absent peers":         {rejoining: []int{0, 1}},
		"claim and absence":    {abstaining: []int{0}, rejoining: []int{1}, isNullified: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			for _, offset := range test.abstaining {
				f.peers[f.engine.others[offset].Index].Send(&Votes{View: 1, AbstainsThroughView: 30}, f.subject.ID())
			}
			f.RunFor(20 * time.Millisecond)
			for _, offset := range test.rejoining {
				f.peers[f.engine.others[offset].Index].Send(&rejoinRequest{}, f.subject.ID())
			}
			f.RunFor(5 * time.Second)
			require.Equal(t, test.isNullified, f.hasSent(Nullify, 1+lookahead))
		})
	}
}
