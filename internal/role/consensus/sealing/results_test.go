package sealing

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

func TestEachExecutorHasOneAttempt(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		n := newTestNetwork(t, networkOptions{executorCount: 10})
		n.executors.honest = nil
		// Without chunks there is no challenge, so only the attempts limit the draws.
		n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			return !isType[*protocol.ChunkPush](message) && !isType[*protocol.VerifyRequest](message)
		})
		n.finalizeBlock(1)
		for variant, attempt := range []struct {
			signers []int
			isDrawn bool
		}{
			{[]int{0, 1, 2}, false}, {[]int{0, 1, 2, 3}, true}, {[]int{0, 1, 2, 3}, false}, {[]int{3, 4, 5, 6}, false},
			{[]int{4, 5, 6, 7}, true}, {[]int{0, 4, 8, 9}, false}, {[]int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, false},
		} {
			r := n.executors.makeResult(1, variant+1)
			n.executors.signResult(r, attempt.signers...)
			n.world.RunFor(2 * resultRepeatInterval)
			if (r.draw != nil) != attempt.isDrawn || (len(r.shares) > 0) != attempt.isDrawn {
				t.Fatalf("restarts=%t: signers %v caused shares for %d executors, expected isDrawn=%t",
					restarts, attempt.signers, len(r.shares), attempt.isDrawn)
			}
			for _, member := range n.nodes {
				if restarts {
					member.Restart()
				}
			}
		}
		n.expectSealedHeight(0)
	}
}

func TestShareWaitsForSync(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	shareCount := 0
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		if isType[*protocol.DrawShare](message) && to.Index == 0 && from.Index == 0 && shareCount < 20 {
			shareCount++
			n.world.After(0, func() {
				n.nodes[0].Restart()
				s, other := n.sealers[0], &n.executors.makeResult(message.(*protocol.DrawShare).Height, 1).result.Header
				signatures := []protocol.NodeSignature{{Index: 0}, {Index: 1}, {Index: 2}, {Index: 3}}
				if s.table.getSealedHeight() < other.Height &&
					len(s.table.commitments.ListUsableSigners(s.table.getChain(), other, signatures)) ==
						len(signatures) {
					t.Error("a power loss after the share erased the attempts")
				}
			})
		}
	})
	n.runBlocks(10, 1)
	n.waitUntilSealed()
	if shareCount == 0 {
		t.Fatal("node 0 sent no share")
	}
}

func TestMalformedResultGetsNoShare(t *testing.T) {
	t.Parallel()
	for name, alter := range map[string]func(*protocol.Result){
		"omitted chunk":   func(r *protocol.Result) { r.Chunks = r.Chunks[:1]; r.Header.StateRoot = r.Chunks[0].EndRoot },
		"broken roots":    func(r *protocol.Result) { r.Chunks[1].StartRoot[0] ^= 1 },
		"other parent":    func(r *protocol.Result) { r.Header.Parent[0] ^= 1 },
		"other block":     func(r *protocol.Result) { r.Header.BlockID[0] ^= 1 },
		"chosen demotion": func(r *protocol.Result) { r.Header.Demoted = bitmap.New(1) },
		"chosen void": func(r *protocol.Result) {
			r.Chunks, r.Header.Voided, r.Header.StateRoot = r.Chunks[:1], bitmap.New(1), r.Chunks[0].EndRoot
		},
	} {
		n := newTestNetwork(t, networkOptions{})
		n.executors.honest = nil
		n.finalizeBlock(2)
		shares, r := recordMessages[*protocol.DrawShare](n), n.executors.makeResult(1, 1)
		alter(&r.result)
		r.result.Header.ChunksRoot = r.result.BuildChunkTree().Root()
		r.id = r.result.Header.ComputeID()
		n.executors.signResult(r, 0, 1, 2, 3)
		if n.world.RunFor(time.Second); len(*shares) > 0 {
			t.Errorf("%s: %d shares, expected 0", name, len(*shares))
		}
	}
}

func TestContradictingSealConvictsExecutor(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, time.Second} {
		n := newTestNetwork(t, networkOptions{})
		n.executors.honest = []int{1, 2, 3}
		n.finalizeBlock(1)
		n.world.RunFor(delay)
		n.executors.signResult(n.executors.makeResult(1, 1), 0)
		n.runBlocksUntil("a conviction", 1, func(chainState *protocol.ChainState) bool { return chainState.ConvictedExecutors.Count() > 0 })
		n.waitUntilSealed()
		expectSet(t, "ConvictedExecutors", n.getTip().ChainState.ConvictedExecutors, 0)
	}
}

func TestEarlyResultIsSharedAtFinalizationAndAbandonedOnesAreDropped(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	shares := recordMessages[*protocol.DrawShare](n)
	n.executors.honest = nil
	for _, chain := range n.chains {
		chain.isFrozen = true
	}
	n.finalizeBlock(1)
	finalized, parent := n.executors.getCorrect(1), n.committee.MakeGenesisResult()
	signAbandoned := func() {
		for view := range protocol.View(maxExecutorResults + 1) {
			block := *n.blocks[1]
			block.Header.View = view + 1
			n.executors.signResult(makeScriptedResult(n.committee, &parent, &block, nil, 0), 0, 1, 2, 3)
			n.world.RunFor(100 * time.Millisecond)
		}
	}
	signAbandoned()
	n.executors.signResult(finalized, 0, 1, 2, 3)
	if n.world.RunFor(200 * time.Millisecond); len(*shares) > 0 {
		t.Fatalf("%d shares before the finalization, expected 0", len(*shares))
	}
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ChunkPush](message) })
	for _, chain := range n.chains {
		chain.isFrozen = false
	}
	n.deliverBlocks()
	// The timeout is below resultRepeatInterval, so the draw must come from the stored signatures.
	if !n.world.RunUntil(func() bool { return finalized.draw != nil }, 200*time.Millisecond) {
		t.Fatal("the early result was not drawn after the finalization")
	}
	count := len(n.sealers[0].table.getHeight(1).results)
	if count != 1 {
		t.Errorf("found %d results, expected 1", count)
	}
	n.world.SetFilter(nil)
	signAbandoned()
	n.runBlocks(5, 0)
	expectSet(t, "ConvictedExecutors", n.getTip().ChainState.ConvictedExecutors)
}
