package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// voteForBlock sends block from the consensus node with index to all executors, or to recipients.
func (n *network) voteForBlock(index int, block *protocol.Block, recipients ...peer.ID) {
	if len(recipients) == 0 {
		recipients = n.committee.ListIDs(peer.Executor)
	}
	n.chain.Nodes[index].Env().Send(&protocol.VotedBlock{Block: *block}, recipients...)
	n.runFor(100 * time.Millisecond)
}

// makeChild returns a child of parent with a new batch, which every executor has speculated on.
func (n *network) makeChild(parent *protocol.Block) *protocol.Block {
	headers := []protocol.BatchHeader{n.offerBatch(0, 1, 2, 3)}
	n.runFor(50 * time.Millisecond)
	return n.chain.MakeBlock(&parent.Header, headers)
}

func (n *network) appendBlock(block *protocol.Block) {
	n.blocks[block.Header.Height] = block
	n.chain.AppendBlock(block)
	n.runFor(100 * time.Millisecond)
}

// sealAndCheck seals the correct next result, which every executor must have signed and must adopt.
func (n *network) sealAndCheck(voided bitmap.Bitmap) {
	n.Helper()
	id := n.sealNext(voided)
	n.runFor(100 * time.Millisecond)
	for index, e := range n.executors {
		if sealed := e.GetSeal().Header; sealed.ComputeID() != id || !slices.Contains(n.listSignedIDs(index, sealed.Height), id) {
			n.Fatalf("executor %d at sealed height %d did not sign and adopt result %s", index, sealed.Height, id)
		}
	}
}

// expectCounter checks a counter of executor 0.
func (n *network) expectCounter(name string, expected float64) {
	n.Helper()
	families, err := n.nodes[0].Metrics().Gather()
	if err != nil {
		n.Fatal(err)
	}
	for _, family := range families {
		if family.GetName() == name && family.GetMetric()[0].GetCounter().GetValue()+family.GetMetric()[0].GetGauge().GetValue() == expected {
			return
		}
	}
	n.Fatalf("counter %s is absent or differs from %v", name, expected)
}

func TestVotedBlocksAreSignedEarlyAndPushedOnlyWhenFinalized(t *testing.T) {
	n := newNetwork(t)
	gateway := n.world.AddNode(peer.ID{Role: peer.Gateway}, nil)
	gateway.Env().Send(&replica.StreamRequest{FromHeight: 1}, n.nodes[0].ID())
	first := n.makeChild(n.chain.GetTip())
	second, sibling := n.makeChild(first), n.makeChild(first)
	n.voteForBlock(0, first)
	n.voteForBlock(0, second)
	if len(n.listSignedIDs(0, 1)) != 1 || len(n.listSignedIDs(0, 2)) != 1 || len(listSent[*replica.BlockPart](n, 0, gateway.ID())) > 0 {
		t.Fatal("expected a signed result for each voted block, and no push to the gateway")
	}
	n.appendBlock(first)
	n.expectCounter("remint_replica_rollbacks_total", 0)
	n.appendBlock(sibling)
	var pushed []protocol.Hash
	for _, part := range listSent[*replica.BlockPart](n, 0, gateway.ID()) {
		pushed = append(pushed, part.Result.Header.BlockID)
	}
	if expected := []protocol.Hash{first.Header.ComputeID(), sibling.Header.ComputeID()}; !slices.Equal(pushed, expected) {
		t.Errorf("pushed blocks %v, expected %v", pushed, expected)
	}
	n.sealAndCheck(nil)
	n.sealAndCheck(nil)
}

func TestAbandonedBranchIsRolledBackAndItsRunsAreReused(t *testing.T) {
	n := newNetwork(t)
	first := n.makeChild(n.chain.GetTip())
	second := n.makeChild(first)
	n.voteForBlock(0, first)
	n.voteForBlock(0, second)
	n.expectCounter("remint_execution_runs_total", 6)
	n.finalizeBlock(slices.Concat(first.Payload.Batches, second.Payload.Batches))
	n.finalizeBatches(0)
	n.sealAndCheck(nil)
	n.sealAndCheck(nil)
	n.expectCounter("remint_replica_rollbacks_total", 1)
	n.expectCounter("remint_execution_runs_total", 6)
}

func TestDescendantsOfAnAbandonedBlockCostNoAllowanceAndKeepOutNoOtherBranch(t *testing.T) {
	n := newNetwork(t)
	abandoned, replacement := n.makeChild(n.chain.GetTip()), n.makeChild(n.chain.GetTip())
	child := n.makeChild(replacement)
	for _, block := range []*protocol.Block{abandoned, n.makeChild(abandoned), replacement, child} {
		n.voteForBlock(0, block)
	}
	n.appendBlock(replacement)
	n.expectCounter("remint_executor_early_blocks_total", 3)
	n.appendBlock(child)
	n.expectCounter("remint_executor_abandoned_blocks_total", 1)
	n.sealAndCheck(nil)
	n.sealAndCheck(nil)
}

func TestOnlyItsOwnSourceReplacesABlockBeforeTheFinalization(t *testing.T) {
	n := newNetwork(t)
	abandoned, replacement := n.makeChild(n.chain.GetTip()), n.makeChild(n.chain.GetTip())
	replacement.Header.View = abandoned.Header.View + 1
	n.voteForBlock(0, abandoned)
	n.voteForBlock(1, replacement)
	n.expectCounter("remint_executor_early_blocks_total", 1)
	n.voteForBlock(0, replacement)
	n.expectCounter("remint_executor_early_blocks_total", 2)
	n.appendBlock(replacement)
	n.sealAndCheck(nil)
	n.expectCounter("remint_replica_rollbacks_total", 1)
}

func TestSourceIsIgnoredOnceItsAllowanceOfAbandonedBlocksIsSpent(t *testing.T) {
	n := newNetwork(t)
	abandonBlocks := func(sourceIndex, count int) {
		for range count {
			n.voteForBlock(sourceIndex, n.makeChild(n.chain.GetTip()))
			n.appendBlock(n.makeChild(n.chain.GetTip()))
		}
	}
	abandonBlocks(0, maxAbandonmentBurst+2)
	n.expectCounter("remint_executor_abandoned_blocks_total", maxAbandonmentBurst)
	abandonBlocks(1, 1)
	n.expectCounter("remint_executor_abandoned_blocks_total", maxAbandonmentBurst+1)
	n.runFor(abandonmentPenalty)
	abandonBlocks(0, 3)
	n.expectCounter("remint_executor_abandoned_blocks_total", maxAbandonmentBurst+2)
}

func TestEquivocationCostsOneExecutionPerHeight(t *testing.T) {
	n := newNetwork(t)
	siblings := []*protocol.Block{n.makeChild(n.chain.GetTip()), n.makeChild(n.chain.GetTip()), n.makeChild(n.chain.GetTip())}
	n.voteForBlock(1, siblings[1], n.nodes[1].ID())
	for index, block := range siblings {
		n.voteForBlock(index, block)
	}
	n.expectCounter("remint_executor_early_blocks_total", 1)
	// The restarted executor has a synced signature for one sibling, and signs another.
	n.nodes[2].Restart()
	n.runFor(200 * time.Millisecond)
	n.voteForBlock(2, n.makeChild(n.chain.GetTip()))
	n.appendBlock(siblings[1])
	n.sealAndCheck(nil)
	for index, expected := range []int{2, 1, 3, 2} {
		if ids := slices.Compact(n.listSignedIDs(index, 1)); len(ids) != expected {
			t.Errorf("executor %d signed %d results, expected %d", index, len(ids), expected)
		}
	}
}

func TestBlockFinalizedDuringAnAbandonedExecutionIsExecuted(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Millisecond; delay += 200 * time.Microsecond {
		n := newNetwork(t)
		abandoned, finalized := n.makeChild(n.chain.GetTip()), n.makeChild(n.chain.GetTip())
		n.chain.Nodes[0].Env().Send(&protocol.VotedBlock{Block: *abandoned}, n.committee.ListIDs(peer.Executor)...)
		n.runFor(delay)
		n.appendBlock(finalized)
		n.finalizeBatches(1)
		n.sealAndCheck(nil)
		n.sealAndCheck(nil)
	}
}

func TestVoidRollsBackAnEarlyResult(t *testing.T) {
	n := newNetwork(t)
	n.finalizeBatches(2)
	voiding := n.chain.MakeBlock(&n.chain.GetTip().Header, nil, protocol.Decision{Kind: protocol.VoidBatch, Height: 1, Index: 1})
	child := n.makeChild(voiding)
	n.voteForBlock(0, voiding)
	n.voteForBlock(0, child)
	n.appendBlock(voiding)
	n.appendBlock(child)
	for _, voided := range []bitmap.Bitmap{{0b10}, nil, nil} {
		n.sealAndCheck(voided)
	}
}

func TestUnusableVotedBlockCausesNoWork(t *testing.T) {
	for name, alter := range map[string]func(*network, *protocol.Block){
		"other parent":   func(_ *network, block *protocol.Block) { block.Header.Parent[0] ^= 1 },
		"wrong payload":  func(_ *network, block *protocol.Block) { block.Payload.Batches = nil },
		"distant height": func(_ *network, block *protocol.Block) { block.Header.Height += maxEarlyHeights },
	} {
		n := newNetwork(t)
		block := n.makeChild(n.chain.GetTip())
		alter(n, block)
		n.voteForBlock(0, block)
		n.runFor(3 * missingBatchDelay)
		for _, sent := range n.sent {
			switch sent.message.(type) {
			case *protocol.SignedResult, *protocol.BatchRequest, *protocol.MissingBatch:
				if sent.from.Index == 0 {
					t.Fatalf("%s: the executor sent %T", name, sent.message)
				}
			}
		}
		n.finalizeBatches(1)
		n.sealAndCheck(nil)
	}
}

func TestWithheldBatchIsFetchedBeforeTheFinalization(t *testing.T) {
	n := newNetwork(t)
	block := n.chain.MakeBlock(&n.chain.GetTip().Header, []protocol.BatchHeader{n.offerBatch(1)})
	n.runFor(50 * time.Millisecond)
	n.voteForBlock(0, block)
	n.expectCounter("remint_executor_early_blocks_total", 1)
	n.expectCounter("remint_availability_stored_bytes", 0)
	n.appendBlock(block)
	n.expectCounter("remint_availability_fetched_batches_total", 1)
	n.sealAndCheck(nil)
}

func TestNonexistentBatchOfVotedBlockCausesOneRequestPerExecutor(t *testing.T) {
	n := newNetwork(t)
	n.voteForBlock(0, n.chain.MakeBlock(&n.chain.GetTip().Header, slices.Repeat([]protocol.BatchHeader{n.offerBatch()}, 2)))
	n.runFor(3 * missingBatchDelay)
	requestCount := 0
	for _, sent := range n.sent {
		switch sent.message.(type) {
		case *protocol.SignedResult, *protocol.MissingBatch:
			t.Fatalf("%s sent %T", sent.from, sent.message)
		case *protocol.BatchRequest:
			if sent.from.Index == 0 {
				requestCount++
			}
		}
	}
	if expected := len(n.executors) - 1; requestCount != expected {
		t.Fatalf("requestCount=%d, expected %d", requestCount, expected)
	}
	n.finalizeBatches(1)
	n.sealAndCheck(nil)
}

func TestEarlyExecutionIsBounded(t *testing.T) {
	// A forged block may repeat one batch.
	for batchCount, expected := range map[int]float64{1: maxEarlyHeights, 500: maxEarlyTransactions / (500 * 6)} {
		n := newNetwork(t)
		n.committee.Parameters.ChunkTransactions = 6
		batch := protocol.NewBatch(0, 10, slices.Repeat(n.batches[n.offerBatch()].Transactions, 2))
		n.collector.Env().Send(&protocol.BatchOffer{Batch: batch}, n.nodes[0].ID())
		block, headers := n.chain.GetTip(), slices.Repeat([]protocol.BatchHeader{batch.Header}, batchCount)
		for range maxEarlyHeights + 2 {
			block = n.chain.MakeBlock(&block.Header, headers)
			n.voteForBlock(0, block, n.nodes[0].ID())
		}
		n.expectCounter("remint_executor_early_blocks_total", expected)
	}
}

func TestForgedBlockIsAbortedAtTheFinalizationOfAnother(t *testing.T) {
	n := newNetwork(t)
	// Expired transactions have no speculative runs, and a forged block time makes them run. With this work each run is a
	// slice of its own, so that they outlast the finalization with any seed.
	n.committee.Parameters.Work = 10_000
	var headers []protocol.BatchHeader
	for range 200 {
		headers = append(headers, n.offerBatchWithExpiry(1, 0))
	}
	finalized := n.makeChild(n.chain.GetTip())
	n.runFor(time.Second)
	forged := n.chain.MakeBlock(&n.chain.GetTip().Header, headers)
	forged.Header.TimeMs = 0
	for _, block := range []*protocol.Block{forged, n.chain.MakeBlock(&forged.Header, nil)} {
		n.chain.Nodes[0].Env().Send(&protocol.VotedBlock{Block: *block}, n.nodes[0].ID())
	}
	n.runFor(2 * time.Millisecond)
	n.appendBlock(finalized)
	n.expectCounter("remint_executor_early_blocks_total", 1)
	if ids := slices.Compact(n.listSignedIDs(0, 1)); len(ids) != 1 {
		t.Errorf("signed %d results at height 1, expected only that of the finalized block", len(ids))
	}
	n.expectCounter("remint_replica_rollbacks_total", 0)
	n.sealAndCheck(nil)

	// The forged child does not keep out the block of another source.
	n.voteForBlock(1, n.makeChild(finalized))
	n.expectCounter("remint_executor_early_blocks_total", 2)
}

func TestRetractionDoesNotOverrideASealRecord(t *testing.T) {
	for _, isSameParent := range []bool{false, true} {
		n := newNetwork(t)
		// Executor 0 gets the record of an early result without evidence, and no finalization.
		n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
			_, isFinalization := message.(*protocol.FinalizedBlocks)
			return !isFinalization || to != n.nodes[0].ID()
		})
		n.chain.AlterRecord = func(_ peer.ID, record protocol.SealRecord) protocol.SealRecord {
			record.Approved.Executors = nil
			return record
		}
		block := n.makeChild(n.chain.GetTip())
		n.voteForBlock(0, block)
		n.appendBlock(block)
		n.sealNext(nil)
		n.runFor(100 * time.Millisecond)
		for view := range protocol.View(2) {
			forged := &protocol.Block{Header: protocol.BlockHeader{View: view + 2, Height: 1, PayloadHash: new(protocol.Payload).ComputeHash()}}
			if isSameParent {
				forged.Header.Parent = block.Header.Parent
			}
			n.voteForBlock(0, forged, n.nodes[0].ID())
		}
		n.expectCounter("remint_replica_rollbacks_total", 0)
	}
}
