package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// reportMissing sends a missing-batch challenge of executor 0 to the nodes with nodeIndexes.
func (n *testNetwork) reportMissing(height uint64, batchIndex int, nodeIndexes ...int) {
	for _, index := range nodeIndexes {
		n.executors.nodes[0].Env().Send(&protocol.MissingBatch{Batch: protocol.Void{Height: height, BatchIndex: batchIndex}}, n.nodes[index].ID())
	}
}

func TestAvailableBatchIsForwarded(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	n.runBlocks(1, 2)
	for index, holder := range n.executors.nodes[1:3] {
		reply := &protocol.BatchReply{Batch: makeTestBatch(n.committee, 1, 1)}
		reply.Batch.Transactions = reply.Batch.Transactions[index:] // Only the first holder is honest.
		node.Handle(holder.Env(), func(sender peer.ID, _ *protocol.BatchRequest) { holder.Env().Send(reply, sender) }, peer.Consensus)
	}
	replyCount, votes := 0, recordMessages[*decisionVotes](n)
	node.Handle(n.executors.nodes[0].Env(), func(_ peer.ID, reply *protocol.BatchReply) {
		if replyCount++; reply.Batch.CheckContent() != nil {
			t.Error("a forwarded batch does not match its header")
		}
	}, peer.Consensus)
	n.reportMissing(1, 1, 0, 1, 2, 3)
	n.world.RunFor(5 * time.Second)
	if replyCount != len(n.nodes) || len(*votes) > 0 {
		t.Fatalf("%d replies and %d decision votes, expected %d and 0", replyCount, len(*votes), len(n.nodes))
	}
}

// splitVotes lets attestingCount nodes attest at height 1 before the approvals of heights 1
// and 2 arrive. The other nodes then vote for both seals.
func splitVotes(t *testing.T, attestingCount int) *testNetwork {
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(2, 2)
	n.reportMissing(1, 1, []int{0, 1, 2, 3}[:attestingCount]...)
	n.world.RunFor(2 * time.Second)
	for _, member := range n.nodes {
		member.Restart()
	}
	votes := recordMessages[*sealVote](n)
	n.world.SetFilter(nil)
	n.world.RunFor(10 * time.Second)
	var voters []int
	for _, vote := range *votes {
		voters = append(voters, vote.sender.Index)
	}
	expectSet(t, "voters", bitmap.New(voters...), []int{0, 1, 2, 3}[attestingCount:]...)
	n.expectSealedHeight(0)
	return n
}

func TestKeepReleasesAttestingNodes(t *testing.T) {
	t.Parallel()
	n := splitVotes(t, 2)
	n.runBlocks(1, 0)
	if chainState := n.getTip().ChainState; chainState.KeptHeight != 1 || len(chainState.Voids) > 0 {
		t.Fatalf("chainState %+v, expected KeptHeight=1 and no void", chainState)
	}
	n.waitUntilSealed()
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided)
}

func TestVoidReleasesVotingNodes(t *testing.T) {
	t.Parallel()
	n := splitVotes(t, 3)
	n.nodes[0].Crash() // Each quorum now needs node 3, which voted for the old input.
	n.runBlocks(1, 0)
	n.waitUntilSealed()
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided, 1)
	expectSet(t, "ConvictedExecutors", n.getTip().ChainState.ConvictedExecutors)
}

func TestSealVoteExcludesAttestation(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*sealVote](message) })
	n.runBlocks(1, 2)
	n.world.RunFor(time.Second)
	n.nodes[0].Restart()
	requests, votes := recordMessages[*protocol.BatchRequest](n), recordMessages[*decisionVotes](n)
	n.reportMissing(1, 1, 0, 1, 2, 3)
	n.world.RunFor(5 * time.Second)
	if len(*requests) == 0 || len(*votes) > 0 {
		t.Fatalf("%d batch requests and %d decision votes, expected some and 0", len(*requests), len(*votes))
	}
}

func TestNodeBehindVoidSealsAfterCatchingUp(t *testing.T) {
	t.Parallel()
	n := splitVotes(t, 3)
	n.chains[3].isFrozen = true
	n.runBlocks(10, 0)
	if n.getTip().ChainState.SealedHeight < 2 {
		t.Fatalf("chainState %+v, expected SealedHeight of at least 2", n.getTip().ChainState)
	}
	n.chains[3].isFrozen = false
	n.deliverBlocks()
	n.waitUntilSealed()
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided, 1)
}

// restartAfterDraw reports a draw at height to the nodes with nodeIndexes, and restarts them.
func (n *testNetwork) restartAfterDraw(height uint64, nodeIndexes ...int) {
	n.drawnTimeMs = n.blocks[height].Header.TimeMs
	n.world.RunFor(blockInterval)
	for _, index := range nodeIndexes {
		n.nodes[index].Restart()
	}
}

func TestNoBatchIsAttestedUpToTheDrawnBlock(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	n.runBlocks(3, 1)
	n.restartAfterDraw(2, 0, 1, 2, 3)
	for height := range uint64(3) {
		n.reportMissing(height+1, 0, 0, 1, 2, 3)
	}
	n.world.RunFor(5 * time.Second)
	n.runBlocks(1, 0)
	require.Equal(t, []protocol.Void{{Height: 3}}, n.getTip().ChainState.Voids)
}

func TestBatchFromBeforeTheStartIsAttestedOnlyOnceVerifiersHaveAnswered(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest, n.areVerifiersSilent = nil, true
	n.runBlocks(1, 1)
	n.restartAfterDraw(0, 0, 1)
	n.runBlocks(1, 1)
	listVoids := func() []protocol.Void {
		n.reportMissing(1, 0, 0, 1, 2, 3)
		n.reportMissing(2, 0, 0, 1, 2, 3)
		n.world.RunFor(5 * time.Second)
		n.runBlocks(1, 0)
		return n.getTip().ChainState.Voids
	}
	require.Equal(t, []protocol.Void{{Height: 2}}, listVoids())
	n.areVerifiersSilent = false
	require.ElementsMatch(t, []protocol.Void{{Height: 1}, {Height: 2}}, listVoids())
}

// Nodes 0 and 1 must not repeat their attestations, and node 2 learns of the split only from their keeps.
func TestAttestationsUpToTheDrawnBlockEndWithAKeep(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.nodes[3].Crash()
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		return !isType[*protocol.ApprovalSums](message) && !isType[*decisionVotes](message)
	})
	n.runBlocks(2, 2)
	n.reportMissing(1, 1, 0, 1)
	n.world.RunFor(2 * time.Second)
	n.restartAfterDraw(2, 0, 1)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		if votes, isVotes := message.(*decisionVotes); isVotes {
			for _, vote := range votes.Votes {
				require.Equal(t, protocol.KeepHeight, vote.Decision.Kind)
			}
		}
		return true
	})
	n.runBlocksUntil("the seal of height 2", 0, func(chainState *protocol.ChainState) bool { return chainState.SealedHeight >= 2 })
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided)
}

// Each split height needs its own keep, so the wait grows with their number, but by a constant for each.
func TestEachSplitHeightEndsWithAKeepInBoundedTime(t *testing.T) {
	t.Parallel()
	const splitCount, maxDelayPerHeight = 12, 1500 * time.Millisecond
	n := newTestNetwork(t, networkOptions{})
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(splitCount, 1)
	for height := range uint64(splitCount) {
		n.reportMissing(height+1, 0, 0, 1)
	}
	n.world.RunFor(2 * time.Second)
	n.world.SetFilter(nil)
	startedAt := n.world.Now()
	n.runBlocksUntil("the seals", 0, func(chainState *protocol.ChainState) bool { return chainState.SealedHeight >= splitCount })
	var keepCount int
	for _, block := range n.blocks {
		keepCount += len(block.Payload.Decisions)
	}
	require.Equal(t, splitCount, keepCount)
	require.Less(t, n.world.Now().Sub(startedAt), splitCount*maxDelayPerHeight)
}
