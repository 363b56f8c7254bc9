package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// After an upgrade, only the archive and a faulty executor have the old headers.
func TestPeerThatSendsSingleHeadersDoesNotDelayTracingFromTheArchive(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	n.pruneSegments(6 * testSegmentHeights)
	faulty := n.executors[3]
	restartWithoutAncestry(n.executors...)
	env := faulty.Env()
	fetchtest.Serve(env, faulty.primary.server, fetch.Headers, func(span *heights.Range, done func(fetch.Result)) {
		headers := []protocol.ResultHeader{n.sealed[span.Last].Result.Header}
		reply := wire.Encode(wire.Func(func(c *wire.Codec) { wire.List(c, &headers, 1) }))
		env.After(500*time.Millisecond, func() { done(fetch.Result{Data: reply}) })
	})
	results := n.executors[0].primary.ledger.ancestry
	require.True(t, n.world.RunUntil(func() bool { return len(results.ListGaps()) == 0 }, 10*time.Second), "untraced heights: %s", results.ListGaps())
}

// The epoch's last result, which the transition holds, is the child of the last archived one.
func TestEmptiedExecutorsReplayAnEarlierEpochFromTheArchiveAlone(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	n.runBlocks(2 * testSegmentHeights)
	n.endEpoch()
	n.world.RunFor(2 * time.Second)
	for _, e := range n.executors {
		e.Crash()
	}
	for _, e := range n.executors[:2] {
		e.RestartWithEmptyDisk()
	}
	require.True(t, n.world.RunUntil(func() bool { return n.executors[0].primary.GetSealedHeight() == n.getSealedHeight() }, time.Minute))
	require.True(t, n.hasOwnBlocks(&n.executors[0].primary.core, n.getSealedHeight()))
}
