package executor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

func TestCatchUpReleasesSpeculations(t *testing.T) {
	n := newNetwork(t)
	// Executor 0 speculates on one batch of the block and cannot fetch the other.
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isFetch := message.(*protocol.BatchRequest)
		return !isFetch
	})
	n.finalizeBlock([]protocol.BatchHeader{n.offerBatch(0, 1, 2, 3), n.offerBatch(1, 2, 3)})
	n.sealNext(nil)
	n.runFor(4 * time.Second)
	n.expectCounter("remint_replica_catch_ups_total", 1)
	n.expectCounter("remint_execution_speculative_runs_total", 3)
	n.expectCounter("remint_execution_speculation_bytes", 0)
}

// startWithBacklog lets executor 0 receive the batches of seven blocks only after the first six are sealed. The other
// executors have executed all seven.
func startWithBacklog(t *testing.T, isLastDrawn bool) (n *network, last protocol.Result) {
	n = newNetwork(t)
	isWithheld := true
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isFetch := message.(*protocol.BatchRequest)
		return !isFetch || !isWithheld
	})
	for range 7 {
		n.finalizeBlock([]protocol.BatchHeader{n.offerBatch(1, 2, 3)})
	}
	for range 6 {
		n.sealNext(nil)
	}
	if last = n.executeNext(nil).Executed.Result; isLastDrawn {
		n.sendShares(&last.Header)
	}
	n.runFor(50 * time.Millisecond)
	isWithheld = false
	require.True(t, n.world.RunUntil(func() bool { return n.executors[0].primary.GetSealedHeight() == 6 }, time.Second))
	return n, last
}

func TestLateExecutorSkipsDrawnHeights(t *testing.T) {
	n, last := startWithBacklog(t, true)
	n.chain.SealResult(last)
	n.runFor(time.Second)
	n.expectCounter("remint_executor_transactions_total", 3)
	require.Empty(t, n.listSignedIDs(0, 7))
	n.finalizeBatches(1)
	n.runFor(100 * time.Millisecond)
	require.NotEmpty(t, n.listSignedIDs(0, 8))
}

func TestLateExecutorSignsAHeightWithoutDraw(t *testing.T) {
	n, _ := startWithBacklog(t, false)
	n.runFor(500 * time.Millisecond)
	require.NotEmpty(t, n.listSignedIDs(0, 7))
	n.expectCounter("remint_replica_catch_ups_total", 0)
}

func TestLateExecutorSignsADrawnHeightThatIsNotSealed(t *testing.T) {
	n, _ := startWithBacklog(t, true)
	require.Empty(t, n.listSignedIDs(0, 7))
	require.True(t, n.world.RunUntil(func() bool { return len(n.listSignedIDs(0, 7)) > 0 }, 5*time.Second))
}
