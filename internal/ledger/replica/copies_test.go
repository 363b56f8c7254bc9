package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
)

// loseHistory makes the executors lose span, and keeps them from fetching any block until the filter is removed. The last
// executor still claims span, as a faulty one may.
func (n *network) loseHistory(span heights.Range) {
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		isRequest := fetchtest.IsRequest(message, fetch.Blocks)
		return !isRequest
	})
	for _, e := range n.executors[:len(n.executors)-1] {
		n.dropHistory(e, span)
	}
}

func TestGatewayWithTheLastCopyIsNotReady(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	g := n.addGateway(0)
	n.runBlocks(10)
	n.executors[0].Crash()
	for range 4 * holdingsLease / holdingsInterval {
		n.runEmptyBlocks(1)
		n.world.RunFor(holdingsInterval / 2)
		require.NoError(t, g.replica.CheckCopies(), "f executors may be down")
	}
	n.executors[0].Restart()
	n.loseHistory(heights.Range{First: 2, Last: 3})
	n.runUntil("a failed check", func() bool { return g.replica.CheckCopies() != nil })
	g.Restart()
	require.ErrorIs(t, g.replica.CheckCopies(), ErrFewCopies)
	n.world.RunFor(2 * holdingsLease)
	require.ErrorContains(t, g.replica.CheckCopies(), "heights 2-3")

	n.world.SetFilter(nil)
	n.runUntil("readiness", func() bool { return g.replica.CheckCopies() == nil })
	for _, e := range n.executors[1:] {
		e.Crash()
	}
	n.world.RunFor(holdingsLease + time.Second)
	require.ErrorIs(t, g.replica.CheckCopies(), ErrFewCopies, "the claims of stopped executors expire")
}

func TestGatewayWithoutAnArchiveKeepsTheLastCopy(t *testing.T) {
	t.Parallel()
	const retainedHeights = 16
	n := newNetwork(t, smallWorkload, Config{State: StateConfig{CheckpointBytes: 1}})
	n.template.History.RetainedHeights = retainedHeights
	r := n.addGateway(0).replica
	n.runBlocks(10)
	n.waitUntilCurrent(&r.core)
	n.loseHistory(heights.Range{First: 2, Last: 3})
	n.world.RunFor(2 * holdingsInterval)
	n.runEmptyBlocks(4 * retainedHeights)
	_, err := r.GetBlock(2)
	require.NoError(t, err)

	n.world.SetFilter(nil)
	n.runUntil("a deletion", func() bool { return r.GetFirstHeight() > 3*retainedHeights })
}
