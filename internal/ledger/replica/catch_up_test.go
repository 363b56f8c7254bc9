package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// haltSealing leaves the running executors with unsealed writes, and no batch of a sealed height.
func (n *network) haltSealing() {
	n.expiredHeight = n.getSealedHeight()
	for range 3 {
		n.finalizeBlock(2)
		n.world.RunFor(time.Second)
	}
}

// waitForCatchUp waits, without any new seal, until e executes on top of the latest one.
func (n *network) waitForCatchUp(e *testExecutor) {
	n.Helper()
	hasExecuted := func() bool { return e.primary.GetHead().Height == n.chain.GetTip().Header.Height }
	require.True(n, n.world.RunUntil(hasExecuted, time.Minute), "%s is at height %d of %d; error: %v",
		e.ID(), e.primary.GetSealedHeight(), n.getSealedHeight(), n.world.Err())
	n.waitUntilCurrent(&e.primary.core)
}

func TestExecutorsReplayFromTheArchiveOfOneSurvivorDuringAHalt(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	n.haltSealing()
	n.executors[1].Crash()
	for _, e := range n.executors[2:] {
		e.history = &HistoryConfig{}
		e.RestartWithEmptyDisk()
	}
	for _, e := range n.executors[2:] {
		n.waitForCatchUp(e)
		require.Zero(t, e.primary.ledger.checkpointer.GetSnapshotHeight())
	}
}

func TestExecutorsTakeTheStateOfOneSurvivorDuringAHalt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, Config{State: StateConfig{CacheBytes: snapshotConfig.State.CacheBytes, CheckpointBytes: 1}})
	survivor, returning := n.executors[0], n.executors[2:]
	n.runBlocks(5)
	for _, e := range n.executors[1:] {
		e.Crash()
	}
	n.runEmptyBlocks(fallbackHeights + 10)
	n.waitUntilCurrent(&survivor.primary.core)
	n.dropHistory(survivor, heights.Range{First: 1, Last: fallbackHeights})
	n.haltSealing()
	for _, e := range returning {
		e.Restart()
	}
	for _, e := range returning {
		n.waitForCatchUp(e)
		require.Equal(t, survivor.primary.GetHead(), e.primary.GetHead())
	}
	// The survivor's unsealed writes are back in place.
	for n.getSealedHeight() < n.chain.GetTip().Header.Height {
		n.sealNext(nil)
	}
	n.runBlocks(5)
	n.waitUntilCurrent(&survivor.primary.core)
	require.Zero(t, survivor.conflictCount)
	n.world.RunFor(time.Second)
	survivor.Restart()
	n.waitUntilCurrent(&survivor.primary.core)
}

func TestSnapshotIsServedWhileSealsLag(t *testing.T) {
	t.Parallel()
	const sealLag = int(2 * statesync.PageSealTimeout / (4 * blockInterval))
	n := newNetwork(t, pagedWorkload, snapshotConfig)
	n.runEmptyBlocks(maxReadyLag + 10)
	for range sealLag {
		n.finalizeBlock(1)
	}
	n.world.RunFor(time.Second)
	r := n.addGateway(0).replica
	for blockCount := 0; r.ledger.checkpointer.GetSnapshotHeight() == 0; blockCount++ {
		require.Less(t, blockCount, 2*sealLag, "expected a snapshot")
		n.finalizeBlock(1)
		n.sealNext(nil)
		n.world.RunFor(4 * blockInterval)
	}
	n.waitUntilCurrent(&r.core)
	n.waitUntilCurrent(&n.executors[0].primary.core)
}

func TestSnapshotIsNotRepeatedIfItsNextHeightIsOnlyInArchives(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	r := n.addGateway(0).replica
	n.runUntil("a snapshot in progress", func() bool { return r.snapshots.GetProgress() != nil })
	baseHeight := r.snapshots.GetProgress().BaseHeight
	n.dropData(fetch.Page)
	n.runUntilPruned(baseHeight + 1)
	n.world.SetFilter(nil)
	n.runUntil("readiness", func() bool {
		if s := r.snapshots.GetProgress(); s != nil {
			require.Equal(t, baseHeight, s.BaseHeight, "the base of another snapshot")
		}
		return r.IsReady()
	})
	require.NotZero(t, r.ledger.checkpointer.GetSnapshotHeight())
}

func TestReplayNeedsNoRecordsFromConsensus(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	n.runBlocks(10)
	n.runEmptyBlocks(3 * maxRequestHeights)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		_, isRequest := message.(*protocol.SealRequest)
		return !isRequest
	})
	r := n.addGateway(0).replica
	n.waitUntilCurrent(&r.core)
	n.checkArchive(&r.core)
}

func TestConsensusGetsRecordsFromTheArchiveOfAnExecutor(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	requester, nextHeight := n.chain.Nodes[0].Env(), uint64(1)
	node.Handle(requester, func(_ peer.ID, reply *protocol.SealRecords) {
		for _, record := range reply.Records {
			require.Equal(t, wire.Encode(new(n.chain.GetRecord(nextHeight))), wire.Encode(&record))
			nextHeight++
		}
	}, peer.Executor)
	for range 3 {
		requester.Send(&protocol.SealRequest{FromHeight: nextHeight}, n.executors[0].ID())
		n.world.RunFor(time.Second)
	}
	require.Equal(t, n.getSealedHeight()+1, nextHeight)
}

func TestLastExecutorReplaysItsOwnArchiveAndDiskAfterTheLossOfItsState(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	n.haltSealing()
	for _, e := range n.executors {
		e.Crash()
	}
	e := n.executors[0]
	e.RestoreStore(StateStoreName, nil)
	e.Restart()
	n.waitForCatchUp(e)
	n.checkArchive(&e.primary.core)
}

func TestUnsealedWritesAreReversedOnceDuringAHalt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, Config{})
	n.runBlocks(5)
	n.haltSealing()
	primary := n.executors[0].primary
	s, ranges := primary.State(), []state.KeyRange{{}}
	requireSealedPage := func() {
		proofs, seal := s.ProveSealedRanges(ranges)
		require.Equal(t, n.getSealedHeight(), seal.Header.Height)
		_, err := state.OpenRange(seal.Header.StateRoot, proofs[0], ranges[0], statesync.PageLeafCount)
		require.NoError(t, err)
	}
	requireSealedPage()
	n.world.RunFor(time.Minute)
	requireSealedPage()
	require.EqualValues(t, 1, s.CountReversals())

	// A seal, a read and an execution each follow a reversal.
	n.sealNext(nil)
	n.world.RunFor(time.Second)
	requireSealedPage()
	s.Read(func(trie *state.Trie) { require.Equal(t, primary.GetHead().StateRoot, trie.Root()) })
	requireSealedPage()
	n.runBlocks(10)
	n.waitUntilCurrent(&primary.core)
	require.Zero(t, n.executors[0].conflictCount)
}

// slowEnv starts the work that has a completion callback after delay.
type slowEnv struct {
	node.Env
	delay time.Duration
}

func (e slowEnv) Go(work, done func()) {
	if done == nil {
		e.Env.Go(work, nil)
		return
	}
	e.After(e.delay, func() { e.Env.Go(work, done) })
}

// waitForSnapshot seals one height every 5 s, as far behind the execution as before, until r has installed a snapshot.
func (n *network) waitForSnapshot(r *Replica, timeout time.Duration) {
	n.Helper()
	for deadline := n.world.Now().Add(timeout); r.ledger.checkpointer.GetSnapshotHeight() == 0; n.world.RunFor(5 * time.Second) {
		require.True(n, n.world.Now().Before(deadline), "no snapshot within %s; error: %v", timeout, n.world.Err())
		n.finalizeBlock(1)
		n.sealNext(nil)
	}
	n.waitUntilCurrent(&r.core)
}

// newNetworkWithoutReplay returns executors that are ahead of the seals, and serve a gateway no block of the heights so far.
func newNetworkWithoutReplay(t *testing.T) *network {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, Config{State: StateConfig{CheckpointBytes: 1}, History: HistoryConfig{RetainedHeights: 1000}})
	n.runBlocks(5)
	n.runEmptyBlocks(maxReadyLag)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
		n.dropHistory(e, heights.Range{First: 1, Last: 2})
	}
	n.haltSealing()
	return n
}

func TestSnapshotIsServedIfEachReversalOutlastsARequest(t *testing.T) {
	n := newNetworkWithoutReplay(t)
	for _, e := range n.executors {
		statesync.NewServer(slowEnv{e.Env(), 2 * statesync.PageTimeout}, e.primary.server, e.primary.State())
	}
	n.waitForSnapshot(n.addGateway(0).replica, 5*time.Minute)
}

func TestSnapshotIsFetchedPastTheNearestExecutorsIfTheyAreSilent(t *testing.T) {
	n := newNetworkWithoutReplay(t)
	r := n.addGateway(0).replica
	var asked []peer.ID
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		isRequest := fetchtest.IsRequest(message, fetch.Page)
		if isRequest && len(asked) < 2 && !slices.Contains(asked, to) {
			asked = append(asked, to)
		}
		return !isRequest || !slices.Contains(asked, to)
	})
	n.waitForSnapshot(r, 5*time.Minute)
}
