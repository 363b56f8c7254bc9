package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// newAgedNetwork returns a network in which a node with an empty disk takes a snapshot.
func newAgedNetwork(t testing.TB) (*network, *testGateway) {
	n := newNetwork(t, smallWorkload, snapshotConfig)
	g := n.addGateway(0)
	n.runBlocks(10)
	n.runEmptyBlocks(2 * maxReadyLag)
	return n, g
}

// dropHistory makes e lose the blocks of heights.
func (n *network) dropHistory(e *testExecutor, span heights.Range) {
	l := e.primary.ledger
	l.store.DeleteHeights(span)
	if _, err := e.primary.GetBlock(span.First); err == nil {
		n.Fatalf("height %d is still held", span.First)
	}
}

func (e *testExecutor) isFullyReady() bool {
	return e.primary.IsReady() && e.primary.CheckHistory() == nil
}

func TestEmptyingEachReadyExecutorInTurnLosesNoHeight(t *testing.T) {
	t.Parallel()
	n, g := newAgedNetwork(t)
	g.Crash()
	for _, e := range n.executors {
		e.RestartWithEmptyDisk()
		n.runUntil("a snapshot", func() bool { return e.primary.GetFirstHeight() > 1 })
		n.runUntil("readiness", e.isFullyReady)
		if firstHeight := e.primary.GetFirstHeight(); firstHeight != 1 {
			t.Fatalf("%s is ready with firstHeight=%d, expected 1", e.ID(), firstHeight)
		}
	}
	n.checkBackfill(&n.executors[3].primary.core)
}

func TestExecutorGivesUpHeightsOnlyIfEveryExecutorDeniesThem(t *testing.T) {
	t.Parallel()
	n, g := newAgedNetwork(t)
	g.Crash()
	lost := heights.Range{First: 20, Last: 30}
	for _, e := range n.executors {
		n.dropHistory(e, lost)
	}
	emptied, silent := n.executors[0], n.executors[3]
	n.world.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isClaim := message.(*Holdings)
		return !isClaim || from != silent.ID()
	})
	emptied.RestartWithEmptyDisk()
	n.runUntil("a backfill on both sides of the gap", func() bool {
		return slices.Equal(emptied.primary.backfill.listMissingHeights(), heights.Set{lost})
	})
	n.world.RunFor(time.Minute)
	require.ErrorContains(t, emptied.primary.CheckHistory(), "heights 20-30: [] claim some of them, and [executor-3] have not answered")
	n.world.SetFilter(nil)
	n.runUntil("readiness", emptied.isFullyReady)
}

func TestExecutorRecoversFromTheLossOfOneStoreAfterASnapshot(t *testing.T) {
	t.Parallel()
	n, _ := newAgedNetwork(t)
	for index, name := range []string{"checkpoint", "archive"} {
		e := n.executors[index]
		e.RestartWithEmptyDisk()
		n.runUntil("a block after a snapshot", func() bool {
			return e.primary.GetFirstHeight() > 1 && e.primary.GetDurableSeal().Header.Height >= e.primary.GetFirstHeight()
		})
		e.Crash()
		e.RestoreStore(name, nil)
		e.Restart()
		require.NoError(t, n.world.Err())
		n.checkBackfill(&e.primary.core)
	}
}

// addFalseHolder adds a gateway that claims every height, and answers requests with load.
func (n *network) addFalseHolder(index int, load func(*BlocksName, func(fetch.Result))) {
	n.world.AddNode(peer.ID{Role: peer.Gateway, Index: index}, func(env node.Env) error {
		node.Repeat(env, holdingsInterval/4, func() {
			env.Send(&Holdings{Heights: heights.Set{{First: 1, Last: unknownHeight}}}, n.chain.Committee.ListIDs(peer.Executor)...)
		})
		fetchtest.Serve(env, fetch.NewServer(env), fetch.Blocks, load)
		return nil
	})
}

func TestGatewayRestoresHistoryPastFalseHolders(t *testing.T) {
	t.Parallel()
	n, g := newAgedNetwork(t)
	requestCounts := map[int]int{}
	n.addFalseHolder(1, func(*BlocksName, func(fetch.Result)) { requestCounts[1]++ })
	n.addFalseHolder(2, func(request *BlocksName, done func(fetch.Result)) {
		requestCounts[2]++
		reply, _, err := (&blockReader{store: g.replica.ledger.store}).encodeReply(request)
		require.NoError(t, err)
		reply[n.world.Random().IntN(len(reply))] ^= 1
		done(fetch.Result{Data: reply})
	})
	n.world.RunFor(time.Second)
	for _, e := range n.executors {
		n.dropHistory(e, heights.Range{First: 1, Last: 100})
	}
	g.Pause()
	n.runUntil("requests to both false holders", func() bool { return len(requestCounts) == 2 })
	g.Resume()
	for _, e := range n.executors {
		n.checkBackfill(&e.primary.core)
	}
}

func TestGatewayRestoresExecutorsThatAllLostTheirDisks(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, Config{})
	g := n.addGateway(0)
	n.runBlocks(10)
	n.runEmptyBlocks(2 * maxRequestHeights)
	n.waitUntilCurrent(&g.replica.core)
	n.expiredHeight = n.getSealedHeight()
	for _, e := range n.executors {
		e.RestartWithEmptyDisk()
	}
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
		n.checkArchive(&e.primary.core)
	}
	n.runBlocks(10)
	n.waitUntilCurrent(&g.replica.core)
}

// FuzzBlocksReply checks that no bytes cause a panic, and that only the sealed results are accepted.
func FuzzBlocksReply(f *testing.F) {
	n := newNetwork(f, smallWorkload, Config{})
	n.runBlocks(10)
	c := &n.executors[0].primary.core
	n.waitUntilCurrent(c)
	request := &BlocksName{Heights: heights.Range{First: 3, Last: 4}}
	reply, _, err := (&blockReader{store: c.ledger.store}).encodeReply(request)
	require.NoError(f, err)
	f.Add(reply)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = wire.Decode(data, &Holdings{}), wire.Decode(data, &BlocksName{})
		blocks, _, _ := verifyReply(n.chain.Committee, data, request, nil)
		for index, sealed := range blocks {
			if expected := n.sealed[uint64(3+index)]; sealed.Block.Record.Approved.Result.Header.ComputeID() != expected.Result.Header.ComputeID() {
				t.Fatalf("accepted another result at height %d", 3+index)
			}
		}
	})
}
