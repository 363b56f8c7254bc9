package executor

import (
	"testing"
	"time"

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
