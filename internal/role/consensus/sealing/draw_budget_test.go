package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

func withholdChunks(n *testNetwork) {
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		return !isType[*protocol.ChunkPush](message) && !isType[*protocol.VerifyRequest](message)
	})
}

// Four executors sign a wrong result for each input, and have a batch of height 1 voided whenever the chain lets them.
// The nodes restart after each void.
func TestVoidsStopAtTheDrawBudget(t *testing.T) {
	t.Parallel()
	const batchCount, heightCount = 12, protocol.MaxDrawnHeights + 2
	n := newTestNetwork(t, networkOptions{executorCount: 10})
	n.executors.honest = []int{6, 7, 8, 9}
	withholdChunks(n)
	n.finalizeBlock(batchCount)
	for range heightCount - 1 {
		n.finalizeBlock(1)
	}
	wrongResults := map[*scriptedResult]bool{}
	for index := 1; len(n.getTip().ChainState.Voids) == index-1; index++ {
		require.Less(t, index, batchCount, "the number of voids")
		for height := range uint64(heightCount) {
			wrong := n.executors.makeResult(height+1, 1)
			wrongResults[wrong] = true
			n.executors.signResult(wrong, 0, 1, 2, 3)
		}
		n.reportMissing(1, index, 0, 1, 2, 3)
		n.world.RunFor(2 * time.Second)
		n.runBlocks(8, 0)
		for _, member := range n.nodes {
			member.Restart()
		}
		n.world.RunFor(blockInterval)
	}
	drawCount, budget := 0, n.getTip().ChainState.Draws
	for wrong := range wrongResults {
		if wrong.draw != nil {
			require.LessOrEqual(t, wrong.result.Header.Height, uint64(protocol.MaxDrawnHeights))
			drawCount++
		}
	}
	t.Logf("%d of %d wrong results were drawn, with %d voids that spent %d", drawCount, len(wrongResults), len(n.getTip().ChainState.Voids), budget.SpentCount)
	require.GreaterOrEqual(t, drawCount, protocol.MaxDrawnHeights)
	require.LessOrEqual(t, drawCount, budget.SpentCount)

	// The honest executors still get their draws, and the others are convicted.
	n.world.SetFilter(nil)
	n.runBlocksUntil("the backlog is sealed", 0, func(s *protocol.ChainState) bool { return s.SealedHeight >= heightCount })
	expectSet(t, "convicted", n.getTip().ChainState.ConvictedExecutors, 0, 1, 2, 3)
	require.Equal(t, budget.SpentCount, n.getTip().ChainState.Draws.SpentCount)
}

func TestVoidIsChargedForTheDrawnHeightsOnly(t *testing.T) {
	t.Parallel()
	for drawnCount, expectedHeights := range map[uint64]int{0: 0, 1: 1, 3: 4} {
		n := newTestNetwork(t, networkOptions{})
		n.executors.honest = nil
		withholdChunks(n)
		n.runBlocks(10, 1)
		for height := range drawnCount {
			n.executors.signResult(n.executors.getCorrect(height+1), 0, 1)
		}
		n.reportMissing(1, 0, 0, 1, 2, 3)
		n.runBlocksUntil("the void", 0, func(s *protocol.ChainState) bool { return len(s.Voids) > 0 })
		require.Equal(t, 3*int(n.getTip().Height-1), n.getTip().ChainState.Draws.SpentCount)
		n.runBlocks(20, 0)
		require.Equal(t, 3*expectedHeights, n.getTip().ChainState.Draws.SpentCount, "%d drawn heights", drawnCount)
	}
}

// Every node crashes before the block with the void is finalized, and gets that block while it catches up.
func TestVoidThatIsFinalizedDuringARestartIsSettled(t *testing.T) {
	t.Parallel()
	for abstainThroughHeight, expectedHeights := range map[uint64]int{0: 1, 3: 4} {
		n := newTestNetwork(t, networkOptions{})
		n.executors.honest = nil
		withholdChunks(n)
		n.runBlocks(10, 1)
		n.executors.signResult(n.executors.getCorrect(1), 0, 1)
		n.reportMissing(1, 0, 0, 1, 2, 3)
		for _, chain := range n.chains {
			chain.isFrozen = true
		}
		n.runBlocksUntil("the void", 0, func(s *protocol.ChainState) bool { return len(s.Voids) > 0 })
		n.isCatchingUp = true
		for index, member := range n.nodes {
			member.Restart()
			n.chains[index].isFrozen = false
		}
		n.deliverBlocks()
		for _, sealer := range n.sealers {
			sealer.Start(abstainThroughHeight, 1)
		}
		n.runBlocks(20, 0)
		require.Equal(t, 3*expectedHeights, n.getTip().ChainState.Draws.SpentCount, "abstainThroughHeight=%d", abstainThroughHeight)
	}
}

// No block convicts the executors before their next attempt.
func TestContradictedExecutorsGetNoFurtherDraw(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	withholdChunks(n)
	n.runBlocks(2, 1)
	first, second := n.executors.makeResult(1, 1), n.executors.makeResult(2, 1)
	n.executors.signResult(first, 0, 1)
	n.world.RunFor(time.Second)
	require.NotNil(t, first.draw)
	// The wrong result cannot be challenged, because its signers are down.
	n.executors.nodes[0].Crash()
	n.executors.nodes[1].Crash()
	n.world.SetFilter(nil)
	n.executors.signResult(n.executors.getCorrect(1), 2, 3)
	require.True(t, n.world.RunUntil(func() bool { return n.getSealedHeight() == 1 }, testTimeout))
	n.world.RunFor(time.Second)

	for index, member := range n.nodes {
		member.Restart()
		n.world.RunFor(blockInterval)
		for signer := range 2 {
			id := peer.ID{Role: peer.Executor, Index: signer}
			signature := n.identities[id].NodeKey.Sign(n.committee.Statements().EncodeResult(second.id))
			n.sealers[index].handleSignedResult(id, &protocol.SignedResult{Result: second.result, Signature: signature})
		}
		r := n.sealers[index].table.heights[2].findResult(second.id)
		require.Len(t, r.signatures, 2)
		require.False(t, r.shared, "node %d shared a second draw", index)
	}

	store, err := OpenStore(n.nodes[0].Env(), 1)
	require.NoError(t, err)
	var keys [][]byte
	require.NoError(t, store.Scan(storage.MakeKey(0), storage.MakeKey(0xff), func(key, _ []byte) bool {
		keys = append(keys, append([]byte{}, key...))
		return true
	}))
	require.ElementsMatch(t, [][]byte{makeExclusionKey(&n.committee.Executors[0]), makeExclusionKey(&n.committee.Executors[1])}, keys,
		"the store of the next epoch")
}
