package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
)

// The tables of the block store that these tests write as an earlier release did.
const extentTable, openExtentTable, linkedTable = 'e', 'A', 'l'

// startInterruptedBackfill returns an executor that has blocks above a snapshot and none below it.
func (n *network) startInterruptedBackfill() *testExecutor {
	e := n.executors[0]
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		isRequest := fetchtest.IsRequest(message, fetch.Blocks)
		return !isRequest
	})
	e.RestartWithEmptyDisk()
	n.runUntil("a block after a snapshot", func() bool {
		return e.primary.GetFirstHeight() > 1 && e.primary.GetDurableSeal().Header.Height >= e.primary.GetFirstHeight()
	})
	return e
}

// checkHeldHeights checks that the disk of c has each height that c claims.
func (n *network) checkHeldHeights(c *core) {
	n.Helper()
	for _, span := range c.ledger.store.ListHeldHeights() {
		for height := span.First; height <= span.Last; height++ {
			_, err := c.ledger.store.GetHead(height)
			require.NoError(n, err, "the node claims the heights %s", c.ledger.store.ListHeldHeights())
		}
	}
}

func TestStartWithoutTheCheckpointAddsNoClaim(t *testing.T) {
	t.Parallel()
	n, _ := newAgedNetwork(t)
	e := n.startInterruptedBackfill()
	firstHeight := e.primary.GetFirstHeight()
	e.Crash()
	saved := e.SaveDisk()
	e.RestoreStore(StateStoreName, nil)
	e.Isolate()
	e.Restart()
	n.world.RunFor(time.Second)
	e.Crash()
	e.RestoreStore(StateStoreName, saved)
	e.Restart()
	n.checkHeldHeights(&e.primary.core)
	require.Equal(t, firstHeight, e.primary.GetFirstHeight())
	require.Error(t, e.primary.CheckHistory())
}

func TestBlocksAboveALostCheckpointAreHeldAfterASnapshot(t *testing.T) {
	t.Parallel()
	n, _ := newAgedNetwork(t)
	e := n.startInterruptedBackfill()
	kept := e.primary.GetFirstHeight()
	e.Crash()
	e.RestoreStore(StateStoreName, nil)
	e.Restart()
	n.runUntil("a snapshot", func() bool { return e.primary.GetSealedHeight() > kept })
	n.checkHeldHeights(&e.primary.core)
	require.True(t, e.primary.ledger.store.ListHeldHeights().ContainsRange(heights.Range{First: kept, Last: kept}))
}

func TestUncheckedHeightsAreNotClaimedAndTheirCheckSurvivesARestart(t *testing.T) {
	t.Parallel()
	const checkStepHeights = 16384
	const topHeight = 2*checkStepHeights + 10
	world := simulation.NewWorld(1, simulation.Options{})
	expected := heights.MakeSet(1, topHeight).RemoveRanges(heights.Range{First: 7, Last: 7})
	var l *ledger
	process := world.AddNode(peer.ID{Role: peer.Executor}, func(env node.Env) error {
		l = &ledger{env: env}
		var err error
		l.store, err = blockstore.Open(env, 0, l.getHeight)
		require.NoError(t, err)
		store := l.store.Records
		var batch storage.Batch
		for _, span := range expected {
			for height := span.First; height <= span.Last; height++ {
				batch.Set(blockstore.MakeHeadKey(height), nil)
			}
		}
		require.NoError(t, store.Apply(&batch))
		l.seal.Header.Height = topHeight
		require.NoError(t, l.store.LoadExtent())
		return store.Sync()
	})
	require.Equal(t, heights.MakeSet(topHeight-checkStepHeights+1, topHeight), l.store.ListHeldHeights())
	c := &core{env: process.Env(), ledger: l, backfill: &backfill{backfillConfig: backfillConfig{ledger: l}}}
	require.ErrorContains(t, c.CheckHistory(), "checking that the disk has the heights 1-")
	_, err := c.GetBlock(7)
	require.ErrorIs(t, err, ErrNotRetained)
	process.Restart()
	require.Equal(t, heights.MakeSet(11, topHeight), l.store.ListHeldHeights())
	world.RunFor(time.Second)
	require.Equal(t, expected, l.store.ListHeldHeights())
}

func TestOpenExtentThatNamesAbsentBlocksIsCorrected(t *testing.T) {
	t.Parallel()
	n, _ := newAgedNetwork(t)
	e := n.startInterruptedBackfill()
	firstHeight := e.primary.GetFirstHeight()
	var batch storage.Batch
	batch.Delete(storage.MakeKey(extentTable))
	batch.Set(storage.MakeKey(openExtentTable), []byte("\x02\x01\x01\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01"))
	require.NoError(t, e.primary.ledger.store.Records.Apply(&batch))
	require.NoError(t, e.primary.ledger.store.Records.Sync())
	e.Restart()
	require.Equal(t, firstHeight, e.primary.GetFirstHeight())
	n.world.SetFilter(nil)
	n.checkBackfill(&e.primary.core)
}

// An earlier binary opened a store that had lost tables, among them the one with its marker or not.
func TestBlocksThatADamagedStoreLostAreNotDeniedAndAreFetchedAgain(t *testing.T) {
	t.Parallel()
	for _, isMarkerLost := range []bool{false, true} {
		n, _ := newAgedNetwork(t)
		e := n.executors[0]
		// The snapshot puts the checkpoint above the lost blocks.
		e.RestartWithEmptyDisk()
		n.checkBackfill(&e.primary.core)
		var batch storage.Batch
		batch.DeleteRange(blockstore.MakeHeadKey(2), blockstore.MakeHeadKey(5))
		if batch.Set(storage.MakeKey(openExtentTable), []byte{3}); isMarkerLost {
			batch.Delete(storage.MakeKey(openExtentTable))
		}
		store := e.primary.ledger.store.Records
		require.NoError(t, store.Apply(&batch))
		require.NoError(t, store.Sync())
		_, err := e.primary.GetBlock(3)
		require.ErrorIs(t, err, ErrNotRetained)
		e.Restart()
		n.checkHeldHeights(&e.primary.core)
		require.Error(t, e.primary.CheckHistory())
		n.checkBackfill(&e.primary.core)
	}
}
