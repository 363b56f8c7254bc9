package executor

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
	"github.com/stretchr/testify/require"
)

func TestResultIsSignedDrawnAndServed(t *testing.T) {
	n := newNetwork(t)
	verifier, supplier := n.verifier.ID(), n.nodes[3].ID()
	// The supplier must fetch a batch, so the shares and a chunk request precede its result.
	headers := []protocol.BatchHeader{n.offerBatch(0, 1, 2, 3), n.offerBatch(0, 1, 2, 3), n.offerBatch(0, 1, 2)} // Two chunks.
	n.runFor(50 * time.Millisecond)
	n.blocks[1] = n.chain.FinalizeBlock(headers)
	output := n.executeNext(nil)
	header := &output.Executed.Result.Header
	n.sendShares(header)
	request := &protocol.ChunkRequest{Height: 1, ResultID: header.ComputeID(), ChunkIndex: 1}
	n.verifier.Env().Send(request, supplier)
	n.runFor(400 * time.Millisecond)

	for index := range n.nodes {
		if ids := n.listSignedIDs(index, 1); !slices.Equal(ids, []protocol.Hash{request.ResultID}) {
			t.Fatalf("executor %d signed %v, expected %s once", index, ids, request.ResultID)
		}
		draw := n.executors[index].results.getResult(1).draw
		require.NoError(t, n.committee.Signatures().VerifyDraw(request.ResultID, draw.tickets[0].Draw))
		for _, id := range n.committee.ListIDs(peer.Consensus)[1:] {
			if e := n.executors[index]; e.drawer.bans.IsBanned(e.env, id) {
				t.Fatalf("executor %d ignores the shares of %s, expected at most consensus node 0", index, id)
			}
		}
	}
	if !slices.ContainsFunc(n.executors, func(e *Executor) bool { return e.drawer.bans.IsBanned(e.env, peer.ID{Role: peer.Consensus}) }) {
		t.Fatal("no executor ignores consensus node 0 after its invalid share")
	}

	n.chain.SealResult(output.Executed.Result)
	n.runFor(100 * time.Millisecond)
	n.verifier.Env().Send(request, supplier)
	n.runFor(50 * time.Millisecond)
	n.verifier.Env().Send(&protocol.ChunkRequest{Height: 1, ResultID: request.ResultID, ChunkIndex: 2}, supplier)
	n.runFor(50 * time.Millisecond)
	replies := listSent[*protocol.ChunkReply](n, supplier.Index, verifier)
	if !slices.EqualFunc(replies, [][]byte{output.ChunkData[1], output.ChunkData[1], nil}, func(reply *protocol.ChunkReply, data []byte) bool {
		return bytes.Equal(reply.Data, data)
	}) {
		t.Errorf("found %d chunk replies, expected the chunk before and after the seal, then an empty one", len(replies))
	}
}

func TestResultIsRepeatedAcrossARestartUntilSealed(t *testing.T) {
	n := newNetwork(t)
	n.finalizeBatches(1)
	n.runFor(2 * time.Second)
	n.nodes[0].Restart()
	n.runFor(2 * time.Second)
	sealedID := n.sealNext(nil)
	n.runFor(100 * time.Millisecond)
	ids := n.listSignedIDs(0, 1)
	if len(ids) < 5 || !slices.Equal(slices.Compact(slices.Clone(ids)), []protocol.Hash{sealedID}) {
		t.Fatalf("signed %v, expected %s at least 5 times", ids, sealedID)
	}
	n.finalizeBatches(0)
	n.nodes[0].RestartWithEmptyDisk()
	n.runFor(10 * time.Second)
	if count := len(n.listSignedIDs(0, 1)); count != len(ids) || n.executors[0].GetSeal().Header.Height != 1 {
		t.Errorf("sent the result %d more times after its seal, expected 0 and a catch-up", count-len(ids))
	}
}

func TestMissingBatchIsChallengedAndVoidsReexecute(t *testing.T) {
	n := newNetwork(t)
	// Only executor 0 has the second batch, and it serves nobody.
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isReply := message.(*protocol.BatchReply)
		return !isReply
	})
	n.finalizeBlock([]protocol.BatchHeader{n.offerBatch(0, 1, 2, 3), n.offerBatch(0)})
	n.finalizeBatches(1)
	n.runFor(2500 * time.Millisecond)
	challenges := listSent[*protocol.MissingBatch](n, 1, n.chain.Nodes[2].ID())
	if len(challenges) != 2 || challenges[0].Batch != (protocol.Void{Height: 1, BatchIndex: 1}) || len(n.listSignedIDs(0, 2)) == 0 {
		t.Fatalf("found %d challenges, expected 2 of batch 1 and results from executor 0", len(challenges))
	}
	n.finalizeBlock(nil, protocol.Decision{Kind: protocol.VoidBatch, Height: 1, Index: 1})
	n.runFor(200 * time.Millisecond)
	sealedIDs := []protocol.Hash{n.sealNext(bitmap.Bitmap{0b10}), n.sealNext(nil)}
	n.runFor(3 * time.Second)
	for index, e := range n.executors {
		if !slices.Contains(n.listSignedIDs(index, 1), sealedIDs[0]) || !slices.Contains(n.listSignedIDs(index, 2), sealedIDs[1]) ||
			e.GetSeal().Header.StateRoot != n.trie.Root() {
			t.Errorf("executor %d did not sign and adopt the results without the voided batch", index)
		}
	}
	if count := len(listSent[*protocol.MissingBatch](n, 1, n.chain.Nodes[2].ID())); count != len(challenges) {
		t.Errorf("sent %d challenges after the void, expected 0", count-len(challenges))
	}
}

func TestRestartedExecutorCatchesUpAndSignsAgain(t *testing.T) {
	n := newNetwork(t)
	n.nodes[0].Crash()
	n.nodes[1].Crash()
	for round := range 100 {
		if round == 75 {
			n.nodes[0].RestartWithEmptyDisk()
		}
		n.finalizeBatches(round % 4 / 3)
		if round >= 3 {
			n.sealNext(nil)
		}
	}
	n.runFor(time.Second)
	if len(n.listSignedIDs(0, 70)) > 0 {
		t.Error("signed height 70, which was sealed before the restart")
	}
	for height := uint64(98); height <= 100; height++ {
		if id := n.sealNext(nil); !slices.Contains(n.listSignedIDs(0, height), id) {
			t.Errorf("did not sign the correct result at height %d", height)
		}
	}
}

func TestExecutionStopsAtTheUnsealedLimit(t *testing.T) {
	n := newNetwork(t)
	for _, other := range n.nodes[1:] {
		other.Crash()
	}
	for range maxUnsealedHeights + 5 {
		n.finalizeBatches(0)
	}
	for sealedHeight := range uint64(2) {
		if height := n.executors[0].primary.GetHead().Height; height != sealedHeight+maxUnsealedHeights {
			t.Fatalf("executed height %d, expected %d", height, sealedHeight+maxUnsealedHeights)
		}
		n.sealNext(nil)
		n.runFor(100 * time.Millisecond)
	}
}

func TestContradictingSealStopsTheExecutor(t *testing.T) {
	n := newNetwork(t)
	n.finalizeBatches(1)
	n.runFor(100 * time.Millisecond)
	chunks, parent := n.executeNext(nil).Executed.Result.Chunks, n.committee.MakeGenesisResult()
	chunks[0].EndRoot[0] ^= 1
	n.chain.SealResult(protocol.NewResult(&parent, &n.blocks[1].Header, nil, chunks))
	n.world.RunFor(time.Second)
	if err := n.world.Err(); err == nil || !strings.Contains(err.Error(), "same input") {
		t.Fatalf("error is %v, expected a contradicting seal", err)
	}
}

func TestExecutorIsReadyOnlyAfterCatchingUp(t *testing.T) {
	const sealedHeight, maxLag = 60, 8
	n := newNetwork(t)
	n.nodes[0].Crash()
	for range sealedHeight {
		n.finalizeBatches(0)
		n.sealNext(nil)
	}
	n.nodes[0].RestartWithEmptyDisk()
	restarted := n.executors[0]
	if !n.world.RunUntil(restarted.IsReady, time.Minute) || restarted.GetSeal().Header.Height < sealedHeight-maxLag {
		t.Fatalf("IsReady=%t at sealed height %d, expected true near %d", restarted.IsReady(), restarted.GetSeal().Header.Height, sealedHeight)
	}
}
