package executor

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// supplyNetwork has scripted verifiers that repeat their reports.
type supplyNetwork struct {
	*network
	reports   []protocol.VerifierReport
	suppliers []scheduling.Suppliers
}

func newSupplyNetwork(t *testing.T) *supplyNetwork {
	n := &supplyNetwork{network: newNetwork(t)}
	n.reports, n.suppliers = make([]protocol.VerifierReport, len(n.committee.Verifiers)), scheduling.AssignSuppliers(n.committee)
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		env := n.world.AddNode(id, nil).Env()
		node.Repeat(env, 10*time.Millisecond, func() { env.Send(&n.reports[id.Index], n.committee.ListIDs(peer.Executor)...) })
	}
	n.runFor(4 * time.Second)
	return n
}

// drawBlock finalizes and draws a block whose chunks reach every verifier.
func (n *supplyNetwork) drawBlock() protocol.Result {
	n.finalizeBatches(4)
	result := n.executeNext(nil).Executed.Result
	n.sendShares(&result.Header)
	n.runFor(50 * time.Millisecond)
	return result
}

// requireSuppliers requires that each verifier got valid pushes from exactly one executor: the supplier
// at its rank in ranks, which is 0 by default.
func (n *supplyNetwork) requireSuppliers(ranks map[int]int) {
	n.Helper()
	for verifier, suppliers := range n.suppliers {
		pushers := map[int]bool{}
		for executor := range n.nodes {
			for _, push := range listSent[*protocol.ChunkPush](n.network, executor, peer.ID{Role: peer.Verifier, Index: verifier}) {
				_, err := execution.VerifyChunk(market.Application{}, n.committee, &push.Ticket.Header, &push.Ticket.Proof.Chunk, push.Data)
				require.NoError(n, err)
				pushers[executor] = true
			}
		}
		if expected := suppliers[ranks[verifier]]; len(pushers) != 1 || !pushers[expected] {
			n.Errorf("verifier %d got pushes from executors %v, expected only %d", verifier, slices.Sorted(maps.Keys(pushers)), expected)
		}
	}
}

func TestFaultyVerifiersCannotTakeTheSupplierOfAnother(t *testing.T) {
	n := newSupplyNetwork(t)
	ranks := map[int]int{}
	// All others ask for the supplier of verifier 0, which then restarts and hears them first.
	target := n.suppliers[0][0]
	for verifier := 1; verifier < len(n.reports); verifier++ {
		rank := slices.Index(n.suppliers[verifier], target)
		n.reports[verifier].SupplierRank, ranks[verifier] = uint16(rank), rank%len(n.suppliers[verifier].ListEligible())
	}
	n.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return from != n.verifier.ID() })
	n.nodes[target].Restart()
	n.runFor(time.Second)
	n.world.SetFilter(nil)
	n.runFor(3 * time.Second)
	n.drawBlock()
	n.requireSuppliers(ranks)
}

func TestBackupPushesAtTheDrawInPlaceOfStoppedExecutor(t *testing.T) {
	n := newSupplyNetwork(t)
	n.nodes[n.suppliers[0][0]].CrashSilently(time.Minute)
	n.drawBlock()
	n.requireSuppliers(map[int]int{0: 1})
}

// drawBeforeFirstSupplier draws a block that the first supplier of verifier 0 executes only afterwards.
func (n *supplyNetwork) drawBeforeFirstSupplier() {
	late := n.suppliers[0][0]
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isReply := message.(*protocol.BatchReply)
		return !isReply
	})
	var headers []protocol.BatchHeader
	for range 4 {
		headers = append(headers, n.offerBatch(n.suppliers[0][1:]...))
	}
	n.finalizeBlock(headers)
	n.sendShares(&n.executeNext(nil).Executed.Result.Header)
	n.runFor(50 * time.Millisecond)
	n.world.SetFilter(nil)
	if n.runFor(2 * time.Second); n.executors[late].results.getResult(n.chain.GetTip().Header.Height).draw == nil {
		n.Fatalf("executor %d has no draw", late)
	}
}

func TestExecutorThatFinishesAfterTheDrawPushesNothing(t *testing.T) {
	n := newSupplyNetwork(t)
	n.drawBeforeFirstSupplier()
	n.requireSuppliers(map[int]int{0: 1})
}

func TestTrailingExecutorKeepsItsVerifiersWhileAnotherIsRejected(t *testing.T) {
	n := newSupplyNetwork(t)
	n.reports[1].SupplierRank = 1
	n.runFor(time.Second)
	n.chain.SealResult(n.drawBlock())
	n.sent = nil
	n.drawBeforeFirstSupplier()
	n.requireSuppliers(map[int]int{1: 1})
}

func TestConvictedExecutorSuppliesNobody(t *testing.T) {
	n := newSupplyNetwork(t)
	n.finalizeBlock(nil, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: n.suppliers[0][0]})
	n.sealNext(nil)
	n.drawBlock()
	n.requireSuppliers(map[int]int{0: 1})
}

func TestPushesNameTheSlowVerifiers(t *testing.T) {
	n := newSupplyNetwork(t)
	n.reports[0].ChunkMs = 500
	n.runFor(time.Second)
	n.drawBlock()
	pushes := listSent[*protocol.ChunkPush](n.network, n.suppliers[0][0], n.verifier.ID())
	require.NotEmpty(t, pushes)
	for _, push := range pushes {
		require.Equal(t, []int{0}, slices.Collect(push.Slow.All()))
	}
}

func TestBackupPushesWhenAnExecutorStopsAfterItsPromise(t *testing.T) {
	n := newSupplyNetwork(t)
	n.finalizeBatches(4)
	result := n.executeNext(nil).Executed.Result
	require.NotEmpty(t, listSent[*protocol.SupplyPromise](n.network, n.suppliers[0][0], n.nodes[n.suppliers[0][1]].ID()))
	n.nodes[n.suppliers[0][0]].CrashSilently(time.Minute)
	n.sendShares(&result.Header)
	n.runFor(80 * time.Millisecond)
	n.requireSuppliers(map[int]int{0: 1})
}

func TestAggregatorWithoutThePreviousShareGetsASubstitute(t *testing.T) {
	n := newSupplyNetwork(t)
	// Consensus node 0 sends invalid shares, so it is ignored from the second height on.
	ignored := n.chain.Nodes[0].ID()
	n.world.SetLinkDelay(func(from, _ peer.ID) time.Duration {
		if from.Role == peer.Consensus && from != ignored {
			return 5 * time.Millisecond
		}
		return 0
	})
	substitutedCount := 0
	for height := uint64(1); height <= 10; height++ {
		n.sent = nil
		n.chain.SealResult(n.drawBlock())
		substitutes := listSent[*protocol.DrawNotice](n.network, 0, ignored)[0].Substitutes
		if expected := height > 2 && slices.Contains(n.committee.ListAggregators(height, 0), ignored); (substitutes.Count() == 1) != expected {
			t.Fatalf("height %d: Substitutes=%v, expected one: %t", height, slices.Collect(substitutes.All()), expected)
		}
		substitutedCount += substitutes.Count()
	}
	if substitutedCount == 0 {
		t.Fatalf("%s aggregated no height", ignored)
	}
}
