package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire"
)

// limitBandwidth makes the bulk messages to recipient share one queue that carries bitsPerSecond. It returns their byte count.
func (n *network) limitBandwidth(recipient peer.ID, bitsPerSecond int) *int {
	var byteCount int
	var delay, backlog time.Duration
	var queuedAt time.Time
	n.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if delay = 0; to == recipient && message.Spec().Bulk {
			now, size := n.world.Now(), len(wire.Encode(message))
			backlog = max(backlog-now.Sub(queuedAt), 0) + time.Duration(8*size)*time.Second/time.Duration(bitsPerSecond)
			delay, queuedAt, byteCount = backlog, now, byteCount+size
		}
	})
	n.world.SetLinkDelay(func(_, _ peer.ID) (messageDelay time.Duration) {
		messageDelay, delay = delay, 0
		return messageDelay
	})
	return &byteCount
}

// newNetworkWithLostBlock returns a network in which executor 0 must backfill a block of chunkCount chunks, each of about 600 kB.
func newNetworkWithLostBlock(t *testing.T, chunkCount int) (n *network, e *testExecutor, blockBytes int) {
	t.Parallel()
	n = newNetwork(t, workload{keyCount: 1000, transactionCount: 128, valuePadding: 950}, Config{})
	n.runEmptyBlocks(1)
	n.finalizeBlock(chunkCount)
	n.sealNext(nil)
	n.runEmptyBlocks(1)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
	}
	n.dropHistory(n.executors[0], heights.Range{First: 1, Last: 3})
	return n, n.executors[0], len(wire.Encode(n.sealed[2]))
}

func (n *network) waitForBackfill(e *testExecutor, timeout time.Duration) {
	n.Helper()
	isComplete := n.world.RunUntil(func() bool { return e.primary.GetFirstHeight() == 1 }, timeout)
	require.True(n, isComplete, "missing heights after %s: %s", timeout, e.primary.backfill.listMissingHeights())
	n.checkArchive(&e.primary.core)
}

func TestBackfillEndsOnASlowLink(t *testing.T) {
	// At the lower rate, even a reply of one chunk outlasts blocksTimeout.
	for bitsPerSecond, maxOverhead := range map[int]float64{5_000_000: 1.1, 500_000: 4} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			n, e, blockBytes := newNetworkWithLostBlock(t, 10)
			n.limitBandwidth(e.ID(), bitsPerSecond)
			transferTime := time.Duration(8*blockBytes) * time.Second / time.Duration(bitsPerSecond)
			n.waitForBackfill(e, 2*holdingsInterval+time.Duration(maxOverhead*float64(transferTime)))
		})
	}
}

// backfillFromAGateway returns an error unless executor 0 obtains chunks of about 450 kB that only a gateway holds.
func backfillFromAGateway(t *testing.T, bitsPerSecond int) error {
	t.Parallel()
	n := newNetwork(t, workload{keyCount: 1000, transactionCount: 128, valuePadding: 950}, Config{})
	g, recipient := n.addGateway(0), n.executors[0]
	n.runEmptyBlocks(1)
	n.finalizeBlock(3)
	n.sealNext(nil)
	n.runEmptyBlocks(1)
	n.waitUntilCurrent(&g.replica.core)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
	}
	for _, e := range n.executors {
		n.dropHistory(e, heights.Range{First: 1, Last: 3})
	}
	// The other executors must not become holders.
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return !n.transfers.IsData(to, message, fetch.Blocks) || to == recipient.ID()
	})
	n.limitBandwidth(recipient.ID(), bitsPerSecond)
	if !n.world.RunUntil(func() bool { return recipient.primary.GetFirstHeight() == 1 }, 5*time.Minute) {
		return fmt.Errorf("missing heights after 5 minutes: %s", recipient.primary.backfill.listMissingHeights())
	}
	return nil
}

func TestBackfillFromAGatewayEndsOnASlowLink(t *testing.T) {
	require.NoError(t, backfillFromAGateway(t, 2_000_000))
}

func TestBackfillFromAGatewayEndsIfAChunkOutlastsTheTimeout(t *testing.T) {
	require.NoError(t, backfillFromAGateway(t, 500_000))
}

func TestTricklingExecutorDoesNotHoldABackfill(t *testing.T) {
	n, e, _ := newNetworkWithLostBlock(t, 20)
	// The first executor that is asked sends every fragment shortly before the timeout.
	var trickling *peer.ID
	var delay time.Duration
	askedCount := map[peer.ID]int{}
	n.world.AddObserver(func(from, to peer.ID, message node.Message) {
		delay = 0
		switch message.(type) {
		case *fetch.Request:
			if askedCount[to]++; trickling == nil {
				trickling = &to
			}
		case *fetch.Fragment:
			if from == *trickling {
				delay = blocksTimeout - time.Second/2
			}
		}
	})
	n.world.SetLinkDelay(func(_, _ peer.ID) time.Duration { return delay })
	n.waitForBackfill(e, time.Minute)
	require.Greater(t, len(askedCount), 1, "one executor served the whole block")
}

func TestSnapshotEndsOnASlowLink(t *testing.T) {
	// At the lower rate, the least number of pages in flight outlasts statesync.PageTimeout.
	for bitsPerSecond, maxOverhead := range map[int]float64{2_000_000: 1.3, 500_000: 2} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			t.Parallel()
			config := Config{History: HistoryConfig{PrefersSnapshot: true}}
			n := newNetwork(t, workload{keyCount: 60 * statesync.PageLeafCount, transactionCount: 16}, config)
			n.runEmptyBlocks(maxReadyLag + 1)
			byteCount := n.limitBandwidth(peer.ID{Role: peer.Gateway}, bitsPerSecond)
			r := n.addGateway(0).replica
			require.True(t, n.world.RunUntil(func() bool { return r.snapshots.GetProgress() != nil }, time.Minute))
			s := r.snapshots.GetProgress()
			require.True(t, n.world.RunUntil(func() bool { return r.snapshots.GetProgress() == nil }, 20*time.Minute))
			require.Equal(t, n.trie.Len(), s.EntryCount, "the snapshot was abandoned")
			n.waitUntilCurrent(&r.core)
			stateBytes := len(n.trie.ProveRange(state.KeyRange{}, n.trie.Len()))
			require.Less(t, float64(*byteCount)/float64(stateBytes), maxOverhead)
		})
	}
}

func TestRecordsOfAnEarlierEpochArriveOnASlowLink(t *testing.T) {
	long.SkipByDefault(t)
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	n.runEmptyBlocks(3 * maxHistoryRecords)
	n.endEpoch()
	for _, consensusNode := range n.chain.Nodes {
		consensusNode.Crash()
	}
	n.limitBandwidth(peer.ID{Role: peer.Gateway}, 100_000)
	r := n.addGateway(0).replica
	require.True(t, n.world.RunUntil(func() bool { return r.records.nextHeight > n.getSealedHeight() }, 10*time.Minute))
}
