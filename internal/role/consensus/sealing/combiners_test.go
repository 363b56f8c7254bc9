package sealing

import (
	"slices"
	"testing"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestCombinersSealDespiteSilentAndForgingOnes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 19})
	// Two of the three combiners that serve each other node fail.
	var faulty []peer.ID
	for index, id := range n.committee.ListCombiners(1) {
		if index%5 < 2 && len(faulty) < 6 {
			faulty = append(faulty, id)
		}
	}
	statuses, votes := recordMessages[*sealStatus](n), recordMessages[*sealVote](n)
	for _, id := range faulty {
		n.nodes[id.Index].Env().Send(&sealNotice{Height: 1}, n.sealers[id.Index].peers...)
	}
	n.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return !slices.Contains(faulty, from) })
	n.finalizeBlock(0)
	n.waitUntilSealed()
	if len(*statuses) > 0 || len(*votes) > 16*len(n.nodes) {
		t.Errorf("%d sealStatus messages and %d votes, expected no stall and at most 16 votes per node",
			len(*statuses), len(*votes))
	}
}

func TestRepeatedVotesSealWithoutCombiners(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 49})
	for _, id := range n.committee.ListCombiners(1) {
		n.nodes[id.Index].Crash()
	}
	n.finalizeBlock(0)
	n.waitUntilSealed()
}
