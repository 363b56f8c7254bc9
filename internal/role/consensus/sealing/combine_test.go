package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestVoteWaitsForLastChunk(t *testing.T) {
	t.Parallel()
	const chunkCount = 8
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		approval := findApproval(message)
		return approval == nil || approval.ChunkIndex != chunkCount-1
	})
	votes, notices := recordMessages[*sealVote](n), recordMessages[*protocol.ApprovalSums](n)
	n.runBlocks(1, chunkCount)
	n.world.RunFor(400 * time.Millisecond)
	require.Empty(t, *votes)
	require.Empty(t, *notices)
	n.world.SetFilter(nil)
	n.waitUntilSealed()
	require.NoError(t, n.committee.Signatures().VerifyApprovedResult(&n.records[1].Approved))
}

func TestCycleOfChunksHasOneSum(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 546})
	n.finalizeBlock(21)
	n.waitUntilSealed()
	require.Len(t, n.records[1].Approved.Result.Chunks, 21)
	require.Len(t, n.records[1].Approved.Approvals, 1)
}
