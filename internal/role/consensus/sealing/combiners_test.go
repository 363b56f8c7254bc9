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
	// Only the three of the last round work.
	faulty := n.sealers[0].combiner.listCombiners(1)[:6]
	statuses, votes := recordMessages[*sealStatus](n), recordMessages[*sealVote](n)
	for _, id := range faulty {
		n.nodes[id.Index].Env().Send(&sealNotice{Height: 1}, n.sealers[id.Index].peers...)
	}
	n.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return !slices.Contains(faulty, from) })
	n.finalizeBlock(0)
	if n.waitUntilSealed(); len(*statuses) > 0 || len(*votes) > 9*len(n.nodes) {
		t.Errorf("%d sealStatus messages and %d votes, expected no stall and at most 9 votes per node", len(*statuses), len(*votes))
	}
}

func TestRepeatedVotesSealWithoutCombiners(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 28})
	for _, id := range n.sealers[0].combiner.listCombiners(1) {
		n.nodes[id.Index].Crash()
	}
	n.finalizeBlock(0)
	n.waitUntilSealed()
}
