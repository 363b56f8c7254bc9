package executor

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// supplyNetwork has scripted verifiers that repeat their reports.
type supplyNetwork struct {
	*network
	reports []protocol.VerifierReport
	// suppliers holds the order of the executors in each report.
	suppliers [][]int
}

func newSupplyNetwork(t *testing.T) *supplyNetwork {
	n := &supplyNetwork{network: newNetwork(t)}
	n.reports = make([]protocol.VerifierReport, len(n.committee.Verifiers))
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		n.suppliers = append(n.suppliers, nil)
		for offset := range n.nodes {
			executor := (id.Index + offset) % len(n.nodes)
			n.suppliers[id.Index] = append(n.suppliers[id.Index], executor)
			n.reports[id.Index].Routes = append(n.reports[id.Index].Routes, protocol.ExecutorRoute{Executor: executor})
		}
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

func TestEachVerifierIsSuppliedByItsFirstExecutor(t *testing.T) {
	n := newSupplyNetwork(t)
	n.drawBlock()
	n.requireSuppliers(nil)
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

func TestConvictedExecutorSuppliesNobody(t *testing.T) {
	n := newSupplyNetwork(t)
	n.finalizeBlock(nil, protocol.Decision{Kind: protocol.ConvictWrongResult, Index: n.suppliers[0][0]})
	n.sealNext(nil)
	n.drawBlock()
	n.requireSuppliers(map[int]int{0: 1})
}

func TestOnlyTheNextReadyExecutorReplacesAllPreferredOnes(t *testing.T) {
	n := newSupplyNetwork(t)
	n.nodes[0].CrashSilently(time.Minute)
	n.nodes[1].CrashSilently(time.Minute)
	n.drawBlock()
	for executor := range n.nodes {
		pushes := listSent[*protocol.ChunkPush](n.network, executor, n.verifier.ID())
		require.Equal(t, executor == 2, len(pushes) > 0, "executor %d", executor)
	}
	n.runFor(time.Second)
	require.NotEmpty(t, listSent[*protocol.VerifyRequest](n.network, 3, n.verifier.ID()))
}
