package simplex

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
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

// One peer claims to abstain for ever and another is absent, so every view is nullified and none is notarized.
func TestFalseClaimNullifiesABoundedNumberOfViewsPerTimeout(t *testing.T) {
	f := newFixture(t)
	faulty, absent := f.engine.others[0].Index, f.engine.others[1].Index
	f.peers[faulty].Send(&Votes{View: 1, AbstainsThroughView: 1 << 40}, f.subject.ID())
	f.peers[absent].Send(&rejoinRequest{}, f.subject.ID())
	f.RunFor(5 * time.Second)
	view := protocol.View(1)
	for ; view < 4*maxViewsPerTimeout && f.hasSent(Nullify, view); view++ {
		ballot := Ballot{Kind: Nullify, View: view}
		for _, share := range f.signBallot(ballot) {
			votes := &Votes{View: view, Votes: []Vote{{ballot, share.Signature}}}
			if share.Index == faulty {
				votes.AbstainsThroughView = 1 << 40
			}
			if share.Index != absent {
				f.peers[share.Index].Send(votes, f.subject.ID())
			}
		}
		f.RunFor(50 * time.Millisecond)
	}
	require.Equal(t, 1, f.engine.pacemaker.timeoutCount)
	require.InDelta(t, maxViewsPerTimeout, int(view), lookahead)
}
