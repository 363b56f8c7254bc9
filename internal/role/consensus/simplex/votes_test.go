package simplex

import (
	"reflect"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// recordKinds returns the kinds of the votes in each message that the subject sends to one peer.
func (f *fixture) recordKinds() *[][]Kind {
	var messages [][]Kind
	f.AddObserver(func(from, to peer.ID, message node.Message) {
		if votes, isVotes := message.(*Votes); isVotes && from == f.subject.ID() && to == f.engine.others[0] {
			var kinds []Kind
			for _, vote := range votes.Votes {
				kinds = append(kinds, vote.Kind)
			}
			messages = append(messages, kinds)
		}
	})
	return &messages
}

func TestFinalizeVoteWaitsBrieflyForTheNextVote(t *testing.T) {
	for _, test := range []struct {
		name        string
		hasNextView bool
		expected    [][]Kind
	}{
		{"next proposal arrives", true, [][]Kind{{Notarize}, {Finalize, Notarize}}},
		{"no next proposal", false, [][]Kind{{Notarize}, {Finalize}}},
	} {
		f := newFixture(t)
		f.SetLinkDelay(func(_, _ peer.ID) time.Duration { return 15 * time.Millisecond })
		messages, first := f.recordKinds(), f.makeProposal(f.engine.Chain.GetTip())
		first.Block.Header.TimeMs = uint64(f.Now().UnixMilli())
		// The Finalize vote is prepared by now, but not cast.
		if f.sendProposal(first); !reflect.DeepEqual(*messages, test.expected[:1]) {
			t.Fatalf("%s: sent %v before the notarization, expected %v", test.name, *messages, test.expected[:1])
		}
		ballot := Ballot{Kind: Notarize, View: 1, BlockID: first.Block.Header.ComputeID()}
		for _, share := range f.signBallot(ballot) {
			f.peers[share.Index].Send(&Votes{View: 1, Votes: []Vote{{ballot, share.Signature}}}, f.subject.ID())
		}
		if !f.RunUntil(func() bool { return len(f.engine.voter.outgoing.Votes) == 1 }, time.Second) {
			t.Fatalf("%s: no vote was held", test.name)
		}
		if test.hasNextView {
			f.engine.addProposal(0, f.makeProposal(&first.Block.Header))
			f.engine.advance()
		}
		f.RunFor(f.engine.pacemaker.roundTrips.quorum/2 + time.Millisecond)
		if !reflect.DeepEqual(*messages, test.expected) {
			t.Errorf("%s: sent %v, expected %v", test.name, *messages, test.expected)
		}
	}
}
