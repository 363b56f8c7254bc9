package sealing

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const partialChunkCount = 8

// startPartialHeight returns a network whose first height lacks only the approvals of its last chunk,
// with the index of a node that does not aggregate it.
func startPartialHeight(t *testing.T) (n *testNetwork, voterIndex int) {
	n = newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		approval, isApproval := message.(*protocol.Approval)
		return !isApproval || approval.ChunkIndex != partialChunkCount-1
	})
	votes := recordMessages[*sealVote](n)
	n.runBlocks(1, partialChunkCount)
	n.world.RunFor(400 * time.Millisecond)
	voterIndex = n.committee.ListNeighbors(n.committee.ListAggregators(1, 0)[0])[0].Index
	if partial := n.sealers[voterIndex].heights[1].candidates[0].partial; partial == nil || partial.IsComplete() || len(*votes) > 0 {
		t.Fatalf("partial=%v and %d votes, expected an incomplete result without votes", partial, len(*votes))
	}
	return n, voterIndex
}

func TestPartialResultIsCompletedBeforeVote(t *testing.T) {
	t.Parallel()
	n, voterIndex := startPartialHeight(t)
	c := n.sealers[voterIndex].heights[1].candidates[0]
	partial := c.partial
	n.world.SetFilter(nil)
	n.waitUntilSealed()
	for chunkIndex, expected := range partial.Approvals {
		if partial.HasApproval(chunkIndex) && c.approved.Approvals[chunkIndex].Signature != expected.Signature {
			t.Errorf("chunk %d: the approved result does not reuse the verified sum", chunkIndex)
		}
	}
	if err := n.committee.VerifyApprovedResult(partial); err == nil {
		t.Error("VerifyApprovedResult accepted a partial result")
	}
	if err := n.committee.VerifyApprovedResult(c.approved); err != nil {
		t.Errorf("merged result: %v", err)
	}
}

func TestInvalidCompletionGetsNoVote(t *testing.T) {
	t.Parallel()
	n, voterIndex := startPartialHeight(t)
	voter, sender := n.sealers[voterIndex], n.nodes[(voterIndex+1)%len(n.nodes)]
	c := voter.heights[1].candidates[0]
	forged := *c.partial
	forged.Approvals = slices.Clone(forged.Approvals)
	assignment := n.committee.AssignVerifiers(&c.result.Header, forged.Draw)
	for chunkIndex := range forged.Approvals {
		if !forged.HasApproval(chunkIndex) {
			forged.Approvals[chunkIndex].Signature = forged.Draw
			for _, verifier := range assignment.GetSample(chunkIndex, 0) {
				forged.Approvals[chunkIndex].Signers.Set(verifier)
			}
		}
	}
	sender.Env().Send(&approvedNotice{Approved: forged}, n.nodes[voterIndex].ID())
	n.world.RunFor(2 * oneWayDelay)
	if c.approved != nil || !voter.faulty[sender.ID()] {
		t.Fatalf("approved=%t and faulty=%v, expected no approved result and the sender", c.approved != nil, voter.faulty)
	}
}

// Without chunks, a notice looks complete, so it would keep its position ahead of the honest ones.
func TestNoticeWithoutChunksIsInvalidAfterPartialResult(t *testing.T) {
	t.Parallel()
	n, voterIndex := startPartialHeight(t)
	voter, sender := n.sealers[voterIndex], n.nodes[(voterIndex+1)%len(n.nodes)]
	truncated := protocol.ApprovedResult{Result: protocol.Result{Header: voter.heights[1].candidates[0].result.Header}}
	sender.Env().Send(&approvedNotice{Approved: truncated}, n.nodes[voterIndex].ID())
	if n.world.RunFor(2 * oneWayDelay); !voter.faulty[sender.ID()] {
		t.Fatalf("faulty=%v, expected %s", voter.faulty, sender.ID())
	}
}
