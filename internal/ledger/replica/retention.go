package replica

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	extentVersion = 2
	// maxPruneStep is the most heights that may wait to be pruned together.
	maxPruneStep = 256
)

// HistoryConfig holds an operator's choices about sealed blocks. The zero value keeps all of them.
type HistoryConfig struct {
	// RetainedHeights is the least number of recent heights that the node keeps. 0 keeps all.
	RetainedHeights uint64
	// PrefersSnapshot makes a node that starts more than maxReadyLag behind take a snapshot without
	// comparing costs. It then has the latest state before it fetches any old block. It is off because
	// replay is usually faster in total; turn it on for a slow link. See journal/backfill.md.
	PrefersSnapshot bool
	// Archive, if not nil, receives every block before the node deletes it.
	Archive *segments.Archive
	// WorkEnv, if not nil, outlives the epoch and runs the calls of Archive.
	WorkEnv node.Env
}

// extent describes the heights that the archive holds. Its last range continues with each sealed
// height, and so ends at unknownHeight.
type extent struct{ held heights.Set }

// Code implements wire.Coder. Version 1 has the last range and at most one more.
func (e *extent) Code(c *wire.Codec) {
	version := uint8(extentVersion)
	switch wire.Uint(c, &version); version {
	case 1:
		last, old := heights.Range{Last: unknownHeight}, heights.Range{}
		wire.Uint(c, &last.First)
		wire.Uint(c, &old.First)
		wire.Uint(c, &old.Last)
		if e.held = (heights.Set{last}); old.First > 0 {
			e.held = e.held.AddRange(old)
		}
	case extentVersion:
		e.held.Code(c)
	default:
		c.Reject("archive extent has version %d, expected 1 to %d", version, extentVersion)
	}
}

func (e *extent) getFirstHeight() uint64 { return e.held[len(e.held)-1].First }

// loadExtent reads the extent, after the ledger has restored its sealed height.
func (l *ledger) loadExtent() error {
	stored, height := extent{heights.MakeSet(1, unknownHeight)}, l.getHeight()
	var storedHeight uint64
	_, err := loadRecord(l.archive.store, extentTable, &stored)
	if err := cmp.Or(err, l.archive.store.ScanReverse(makeHeadKey(0), makeHeadKey(height+1), func(key, _ []byte) bool {
		storedHeight = binary.BigEndian.Uint64(key[1:])
		return false
	})); err != nil {
		return fmt.Errorf("read the archive's extent: %w", err)
	}
	// The extent lacks the next heights if a crash interrupted a snapshot, and has too many if the archive
	// is older than the state.
	held := stored.held.AddRange(heights.Range{First: height + 1, Last: unknownHeight}).RemoveRanges(heights.Range{First: storedHeight + 1, Last: height})
	if l.publishExtent(held); !slices.Equal(held, stored.held) {
		l.storeExtent(held, &storage.Batch{}, nil)
	}
	return nil
}

func (l *ledger) publishExtent(held heights.Set) {
	l.extent = extent{held}
	l.archive.firstHeight.Store(l.extent.getFirstHeight())
	l.firstHeightGauge.Set(float64(l.extent.getFirstHeight()))
}

// storeExtent publishes held and then persists it together with batch.
func (l *ledger) storeExtent(held heights.Set, batch *storage.Batch, durable func()) {
	l.publishExtent(held)
	batch.Set(storage.MakeKey(extentTable), wire.Encode(&l.extent))
	l.env.Persist(l.archive.store, batch, durable)
}

// skipHeights records that the archive continues above baseHeight, without the heights up to it.
func (l *ledger) skipHeights(baseHeight uint64, durable func()) {
	l.storeExtent(l.extent.held.RemoveRanges(heights.Range{First: l.getHeight() + 1, Last: baseHeight}), &storage.Batch{}, durable)
}

// listHeldHeights returns the sealed heights that the archive holds.
func (l *ledger) listHeldHeights() heights.Set {
	return l.extent.held.RemoveRanges(heights.Range{First: l.getHeight() + 1, Last: unknownHeight})
}

// listMissingHeights returns the sealed heights that the node should hold and lacks: those from the
// retention floor on, and those in unarchived, which the external archive lacks.
func (l *ledger) listMissingHeights(unarchived heights.Set) heights.Set {
	return unarchived.AddRange(heights.Range{First: l.getRetentionFloor(), Last: unknownHeight}).RemoveRanges(l.extent.held...)
}

// getRetentionFloor returns the lowest height that the archive should hold.
func (l *ledger) getRetentionFloor() uint64 {
	if l.history.RetainedHeights == 0 {
		return 1
	}
	return l.getHeight() - min(l.getHeight(), l.history.RetainedHeights) + 1
}

// getPruneHeight returns the highest height below the retention floor that a restart does not replay.
func (l *ledger) getPruneHeight() uint64 {
	return min(l.getRetentionFloor()-1, l.checkpointer.latest.BaseHeight)
}

// pruneArchive deletes the heights up to the prune height, unless an archiver does that.
func (l *ledger) pruneArchive() {
	lastHeight := l.getPruneHeight()
	if l.history.Archive == nil && lastHeight > 0 && lastHeight+1 >= l.extent.held[0].First+min(l.history.RetainedHeights, maxPruneStep) {
		l.deleteHeights(heights.Range{First: 1, Last: lastHeight})
	}
}

func (l *ledger) deleteHeights(span heights.Range) {
	var batch storage.Batch
	batch.DeleteRange(makeHeadKey(span.First), makeHeadKey(span.Last+1))
	l.storeExtent(l.extent.held.RemoveRanges(span), &batch, nil)
}
