package availability

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/simulation"
)

type scriptedFeed struct {
	isCurrent bool
	backlog   uint64
}

func (f *scriptedFeed) IsCurrent() bool    { return f.isCurrent }
func (f *scriptedFeed) GetBacklog() uint64 { return f.backlog }

func TestHolderWithOldStoreIsReadyOnceTheBacklogIsSealed(t *testing.T) {
	for name, orderBacklog := range map[string]func(*protocol.BlockHeader, *scriptedFeed){
		"ordered": func(tip *protocol.BlockHeader, feed *scriptedFeed) { tip.OrderedTransactions += feed.backlog },
		"empty":   func(_ *protocol.BlockHeader, feed *scriptedFeed) { feed.backlog = 0 },
		"expired": func(tip *protocol.BlockHeader, _ *scriptedFeed) { tip.Height = 10 + protocol.MaxBatchLifetime },
	} {
		t.Run(name, func(t *testing.T) {
			f, feed := newFixture(t, collectorID, simulation.Options{}), &scriptedFeed{isCurrent: true}
			machine := f.nodes[collectorID]
			var tracker *LossTracker
			restartHolder := func() {
				machine.Restart()
				var err error
				tracker, err = f.holder.TrackLoss(feed)
				require.NoError(t, err)
			}
			requireReady := func(expected bool) {
				t.Helper()
				if f.runFor(time.Second); (tracker.CheckReady() == nil) != expected {
					t.Fatalf("CheckReady=%v, expected isReady=%t", tracker.CheckReady(), expected)
				}
			}
			restartHolder()
			requireReady(true)
			saved := machine.SaveDisk()
			if !f.offerBatch(collectorID.Index, f.makeBatch(collectorID.Index, 100, 1)) {
				t.Fatal("the holder did not sign the batch")
			}

			f.tip.Height, f.tip.ChainState.SealedHeight, *feed = 10, 10, scriptedFeed{}
			restartHolder()
			requireReady(true)
			machine.RestoreStore("batches", saved)
			restartHolder()
			requireReady(false)
			*feed = scriptedFeed{isCurrent: true, backlog: 50}
			restartHolder()
			requireReady(false)
			f.tip.Height++
			orderBacklog(&f.tip, feed)
			requireReady(false)
			f.tip.ChainState.SealedHeight = f.tip.Height
			requireReady(true)
		})
	}
}

func TestOvertakenBacklogKeepsAnEmptiedHolderUnready(t *testing.T) {
	for _, c := range []struct{ windowTransactions, windowBytes, backlog uint64 }{
		{250_000, 64 << 20, 100_000}, {128, 64 << 20, 100}, {250_000, 128 << 10, 100},
	} {
		backlog := c.backlog
		f, feed := newFixture(t, collectorID, simulation.Options{}), &scriptedFeed{isCurrent: true, backlog: backlog}
		f.nodes[collectorID].RestartWithEmptyDisk()
		committee := *f.holder.config.Committee
		committee.Parameters.WindowTransactions, committee.Parameters.WindowBytes = c.windowTransactions, c.windowBytes
		f.tip.Height, f.holder.config.Committee = 10, &committee
		tracker, err := f.holder.TrackLoss(feed)
		require.NoError(t, err)
		sealTransactions := func(count uint64) error {
			f.runFor(time.Second)
			f.tip.Height++
			f.tip.OrderedTransactions, f.tip.ChainState.SealedHeight = f.tip.OrderedTransactions+count, f.tip.Height
			f.runFor(time.Second)
			return tracker.CheckReady()
		}
		require.Error(t, sealTransactions(2*backlog))
		feed.backlog = 50
		require.Error(t, sealTransactions(49))
		require.NoError(t, sealTransactions(1))
	}
}
