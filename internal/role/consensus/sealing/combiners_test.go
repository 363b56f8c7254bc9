package sealing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestCombinersSealDespiteSilentAndForgingOnes(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{consensusCount: 19})
	// Two of the three combiners that serve each other node fail.
	var faulty []peer.ID
	for index, id := range n.committee.Combiners().ListCombiners(1) {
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
	for _, id := range n.committee.Combiners().ListCombiners(1) {
		n.nodes[id.Index].Crash()
	}
	n.finalizeBlock(0)
	n.waitUntilSealed()
}

// The signature of a seal does not cover the Height of its notice.
func TestSealReplayedAtAnotherHeightIsIgnored(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.runBlocks(1, 1)
	n.waitUntilSealed()
	seal := n.records[1].GetSeal()
	for height := uint64(2); height <= 4; height++ {
		replayed := &sealNotice{Height: height, ResultID: seal.Header.ComputeID(), Signature: seal.Signature}
		n.nodes[0].Env().Send(replayed, n.sealers[0].peers...)
	}
	n.world.RunFor(time.Second)
	n.nodes[0].Crash()
	n.runBlocks(4, 1)
	n.waitUntilSealed()
}

func TestSealNoticeWaitsForItsResult(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	allowOnly := func(isAllowed func(node.Message) bool) {
		n.world.SetFilter(func(_, to peer.ID, message node.Message) bool { return to != n.nodes[0].ID() || isAllowed(message) })
	}
	allowOnly(func(node.Message) bool { return false })
	n.finalizeBlock(0)
	require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 1 }, testTimeout))
	allowOnly(func(message node.Message) bool { return isType[*sealNotice](message) })
	r := n.executors.getCorrect(1)
	n.nodes[1].Env().Send(&sealNotice{Height: 1, ResultID: r.id, Signature: n.records[1].Signature}, n.nodes[0].ID())
	n.world.RunFor(time.Second)
	require.Zero(t, n.sealers[0].table.getSealedHeight())
	allowOnly(isType[*protocol.SignedResult])
	n.executors.signResult(r, 0, 1)
	n.waitUntilSealed()
}
