package replica

import (
	"fmt"

	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	extentVersion = 1
	// maxPruneStep is the most heights that may wait to be pruned together.
	maxPruneStep = 256
)

// extent describes the heights that the archive holds: all from FirstHeight to the sealed one and,
// if OldFirstHeight is not 0, those that it held before the last snapshot.
type extent struct {
	FirstHeight                   uint64
	OldFirstHeight, OldLastHeight uint64
}

// Code implements wire.Coder.
func (e *extent) Code(c *wire.Codec) {
	c.Version("archive extent", extentVersion)
	wire.Uint(c, &e.FirstHeight)
	wire.Uint(c, &e.OldFirstHeight)
	wire.Uint(c, &e.OldLastHeight)
}

// loadExtent reads the extent, after the ledger has restored its sealed height.
func (l *ledger) loadExtent() error {
	l.extent = extent{FirstHeight: 1}
	if _, err := loadRecord(l.archive.store, extentTable, &l.extent); err != nil {
		return fmt.Errorf("read the archive's extent: %w", err)
	}
	if l.extent.FirstHeight > l.getHeight()+1 {
		// A crash interrupted installSnapshot before its manifest.
		l.extent = extent{FirstHeight: l.extent.OldFirstHeight}
	}
	l.publishExtent()
	return nil
}

func (l *ledger) publishExtent() {
	l.archive.firstHeight.Store(l.extent.FirstHeight)
	l.firstHeightGauge.Set(float64(l.extent.FirstHeight))
}

// storeExtent publishes next and then persists it together with batch.
func (l *ledger) storeExtent(next extent, batch *storage.Batch, durable func()) {
	l.extent = next
	l.publishExtent()
	batch.Set(storage.MakeKey(extentTable), wire.Encode(&next))
	l.env.Persist(l.archive.store, batch, durable)
}

// getRetentionFloor returns the lowest height that the archive should hold.
func (l *ledger) getRetentionFloor() uint64 {
	if l.retainedHeights == 0 {
		return 1
	}
	return l.getHeight() - min(l.getHeight(), l.retainedHeights) + 1
}

// pruneArchive deletes the heights below the retention floor that a restart does not replay.
func (l *ledger) pruneArchive() {
	firstHeight := min(l.getRetentionFloor(), l.checkpointer.latest.BaseHeight+1)
	if l.retainedHeights == 0 || firstHeight < l.extent.FirstHeight+min(l.retainedHeights, maxPruneStep) {
		return
	}
	var batch storage.Batch
	batch.DeleteRange(makeHeadKey(0), makeHeadKey(firstHeight))
	l.storeExtent(extent{FirstHeight: firstHeight}, &batch, nil)
}

// extendArchive records that the archive now holds every height from firstHeight.
func (l *ledger) extendArchive(firstHeight uint64) {
	next := l.extent
	if next.FirstHeight = firstHeight; next.OldFirstHeight > 0 && firstHeight == next.OldLastHeight+1 {
		next = extent{FirstHeight: next.OldFirstHeight}
	}
	l.storeExtent(next, &storage.Batch{}, nil)
}
