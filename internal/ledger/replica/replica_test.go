package replica

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

var smallWorkload = workload{keyCount: 200, transactionCount: 4}

// checkArchive compares every archived block of c with the reference execution.
func (n *network) checkArchive(c *core) {
	n.Helper()
	for height := uint64(1); height <= n.getSealedHeight(); height++ {
		block, err := c.GetBlock(height)
		if err != nil {
			n.Fatal(err)
		}
		actual := protocol.ExecutedBlock{Block: block.Block, Result: block.Record.Approved.Result, Effects: block.Effects}
		if !bytes.Equal(wire.Encode(&actual), wire.Encode(n.sealed[height])) {
			n.Fatalf("archived block %d differs from the sealed one", height)
		}
		if err := n.chain.Committee.Signatures().VerifyApprovedResult(&block.Record.Approved); err != nil {
			n.Fatalf("archived evidence of height %d: %v", height, err)
		}
	}
}

func TestGatewayStreamsBlocksAndSurvivesItsSource(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	g := n.addGateway(0)
	requestCount := 0
	n.world.AddObserver(func(_, _ peer.ID, message node.Message) {
		if fetchtest.IsRequest(message, fetch.Part) {
			requestCount++
		}
	})
	n.world.RunFor(2 * time.Second)
	n.runBlocks(15)
	if requestCount > 0 || !g.replica.IsReady() {
		t.Fatalf("requestCount=%d and IsReady=%t with a live source, expected 0 and true", requestCount, g.replica.IsReady())
	}
	n.executors[g.replica.window.stream.source.Index].Crash()
	n.runBlocks(25)
	requestCount = 0
	n.runBlocks(10)
	n.waitUntilCurrent(&g.replica.core)
	if requestCount > 0 {
		t.Errorf("requestCount=%d after the source change, expected 0", requestCount)
	}
	for height, sealedAt := range n.sealedAt {
		if delay := g.deliveredAt[height].Sub(sealedAt); delay > 200*time.Millisecond {
			t.Errorf("height %d was delivered %s of virtual time after its seal, expected at most 200ms", height, delay)
		}
	}
	n.checkArchive(&g.replica.core)
	record, effects, err := g.replica.GetChunk(1, partChunkCount)
	if err == nil {
		_, err = record.Approved.Result.Chunks[partChunkCount].CheckEffects(effects)
	}
	if err != nil {
		t.Error(err)
	}
	for _, chunkIndex := range []int{-1, partChunkCount + 1} {
		if _, _, err := g.replica.GetChunk(1, chunkIndex); !errors.Is(err, ErrNotFound) {
			t.Errorf("GetChunk(1, %d) returned %v, expected ErrNotFound", chunkIndex, err)
		}
	}
}

func TestGatewayCatchesUpPastFaultyPeers(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	n.runBlocks(30)
	// Executor 0 is silent, executor 1 alters blocks, and three consensus nodes drop the evidence.
	n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
		_, isPush := message.(*BlockPart)
		return !n.isPart(to, message) || from.Index > 1 || from.Index == 1 && !isPush
	})
	fetchtest.Serve(n.executors[1].Env(), n.executors[1].primary.server, fetch.Part, func(name *PartName, done func(fetch.Result)) {
		part := makePart(n.sealed[name.Height], name.PartIndex)
		part.Block.Header.TimeMs = 0
		done(fetch.Result{Data: wire.Encode(part)})
	})
	n.chain.AlterRecord = func(sender peer.ID, record protocol.SealRecord) protocol.SealRecord {
		if sender.Index > 0 {
			record.Approved.Executors = nil
		}
		return record
	}
	n.world.SetNetwork(simulation.Network{Delay: 20 * time.Millisecond, Jitter: 20 * time.Millisecond, LossRate: 0.1, DuplicationRate: 0.1})
	g := n.addGateway(0)
	g.isBusy = true
	n.world.RunFor(3 * time.Second)
	if len(g.deliveredAt) > 0 || g.replica.IsReady() {
		t.Fatalf("delivered %d heights and IsReady=%t with a busy consumer, expected 0 and false", len(g.deliveredAt), g.replica.IsReady())
	}
	g.isBusy = false
	n.waitUntilCurrent(&g.replica.core)
	n.checkArchive(&g.replica.core)
}

func TestLaggingExecutorCatchesUpWithoutExecutionAndRejoins(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	e := n.executors[0]
	n.executors[3].Crash()
	e.Crash()
	n.runBlocks(2 * maxExecutionLag)
	e.RestartWithEmptyDisk()
	n.runBlocks(30)
	n.waitUntilCurrent(&e.primary.core)
	n.world.RunFor(time.Second)
	n.checkArchive(&e.primary.core)
	if tipHeight := n.chain.GetTip().Header.Height; e.primary.GetHead().Height != tipHeight || e.executionCount > 40 {
		t.Errorf("head=%d after %d executions, expected %d after at most 40", e.primary.GetHead().Height, e.executionCount, tipHeight)
	}
}

func TestVoidsAndOtherSealsRollBack(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	g, e := n.addGateway(0), n.executors[0]
	n.world.RunFor(time.Second)
	for range 3 {
		n.finalizeBlock(3)
	}
	n.world.RunFor(time.Second)
	n.finalizeBlock(1, protocol.Decision{Kind: protocol.VoidBatch, Height: 2, Index: 1})
	n.world.RunFor(time.Second)
	n.sealNext(nil)
	n.sealNext(bitmap.Bitmap{0b10})
	n.waitUntilCurrent(&e.primary.core)
	if e.executionCount != 6 || e.conflictCount != 0 {
		t.Fatalf("executionCount=%d and conflictCount=%d after a void, expected 6 and 0", e.executionCount, e.conflictCount)
	}

	// Executor 0 misses the next void and learns of it from the seal.
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		_, isSeal := message.(*protocol.SealRecords)
		return to != e.ID() || isSeal || n.isPart(to, message)
	})
	n.finalizeBlock(0, protocol.Decision{Kind: protocol.VoidBatch, Height: 3, Index: 0})
	n.world.RunFor(200 * time.Millisecond)
	n.sealNext(bitmap.Bitmap{0b1})
	n.waitUntilCurrent(&e.primary.core)
	n.waitUntilCurrent(&g.replica.core)
	if e.conflictCount != 1 {
		t.Errorf("conflictCount=%d, expected 1", e.conflictCount)
	}
}

func TestWrongGenesisStateIsRefused(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	n.world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) error {
		_, err := Follow(env, Config{Committee: n.chain.Committee, State: StateConfig{Genesis: state.NewTrie().EmitSections}})
		return err
	})
	if err := n.world.Err(); err == nil || !strings.Contains(err.Error(), "state root") {
		t.Fatalf("error is %v, expected a state root mismatch", err)
	}
}

// FuzzBlockPart checks that no bytes cause a panic, and that a part which passes for the genuine
// result has the genuine content.
func FuzzBlockPart(f *testing.F) {
	trie, _ := state.BuildTrie(smallWorkload.emitGenesis)
	block := &protocol.Block{Payload: protocol.Payload{Batches: []protocol.BatchHeader{smallWorkload.makeBatch(1).Header}}}
	block.Header = protocol.BlockHeader{Height: 1, PayloadHash: block.Payload.ComputeHash()}
	executed := smallWorkload.executeBlock(trie, &protocol.ResultHeader{}, block, nil)
	genuine := wire.Encode(makePart(executed, 0))
	f.Add(genuine)
	for offset := 0; offset < len(genuine); offset += 13 {
		altered := slices.Clone(genuine)
		altered[offset] ^= 1
		f.Add(altered)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var part BlockPart
		if wire.Decode(data, &part) != nil {
			return
		}
		checked, err := checkPart(&part)
		if isAccepted := err == nil && checked.resultID == executed.Result.Header.ComputeID(); isAccepted != bytes.Equal(data, genuine) {
			t.Fatalf("isAccepted=%t with error %v, expected exactly the genuine part to be accepted", isAccepted, err)
		}
	})
}

// BenchmarkCatchUp measures a gateway that replays blocks of 2,560 transactions. The time includes
// the serving executor, and the simulator runs the pipeline's stages one after another.
func BenchmarkCatchUp(b *testing.B) {
	const blockCount, batchCount = 100, 20
	n := newNetwork(b, workload{keyCount: 12_000_000, transactionCount: 128}, Config{})
	for _, e := range n.executors[1:] {
		e.Crash()
	}
	for range blockCount {
		n.finalizeBlock(batchCount)
		n.world.RunFor(blockInterval)
		n.sealNext(nil)
	}
	n.waitUntilCurrent(&n.executors[0].primary.core)
	b.ResetTimer()
	for index := range b.N {
		b.StopTimer()
		g := n.addGateway(index)
		b.StartTimer()
		n.world.RunUntil(func() bool { return len(g.deliveredAt) == blockCount }, time.Minute)
		g.Crash()
	}
	b.ReportMetric(float64(b.N*blockCount*batchCount*n.transactionCount)/b.Elapsed().Seconds(), "tx/s")
}

func TestFloodOfFalseEvidenceDoesNotStopCommits(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	n.world.RunFor(2 * time.Second)
	n.finalizeBlock(1)
	n.world.RunFor(time.Second)
	n.sealNext(nil)
	// A faulty consensus node, with a short link, pairs the genuine seal with false evidence.
	forged := n.chain.GetRecord(1)
	forged.Approved.Executors = nil
	flood, target := &protocol.SealRecords{Records: slices.Repeat([]protocol.SealRecord{forged}, maxEvidenceCopies)}, n.executors[0]
	faulty := peer.ID{Role: peer.Consensus, Index: 0}
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		return from != faulty || message == node.Message(flood)
	})
	n.world.SetNetwork(simulation.Network{Delay: time.Microsecond})
	sender := n.chain.Nodes[faulty.Index].Env()
	node.Repeat(sender, 20*time.Microsecond, func() { sender.Send(flood, target.ID()) })
	if !n.world.RunUntil(func() bool { return target.primary.GetSealedHeight() == 1 }, time.Second) {
		t.Fatalf("sealed height %d, expected 1", target.primary.GetSealedHeight())
	}
	n.checkArchive(&target.primary.core)
}
