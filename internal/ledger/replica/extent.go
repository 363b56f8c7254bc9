package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	extentVersion = 3
	// checkStepHeights is the number of heights that one step of a check looks up. The first step precedes the
	// node's start, and covers the heights that a gateway's index replays.
	checkStepHeights = 16384
	// checkedMarker replaces the openExtent once a check of the extent has begun. Binaries that wrote 3 could open
	// a store that had lost tables.
	checkedMarker = 4
)

// extent describes the heights in the archive. Its record names only blocks that were written before it, so it is true
// whichever checkpoint a start finds.
type extent struct {
	// stored includes heights above the sealed one if the node has lost a later state.
	stored heights.Set
	// unchecked holds the heights that an earlier binary has recorded and that have not been looked up yet.
	unchecked heights.Set

	// nextHeight is the height of the next commit, and held is stored with all heights from there on. Neither is persisted.
	nextHeight uint64
	held       heights.Set
}

// Code implements wire.Coder.
func (e *extent) Code(c *wire.Codec) {
	c.Version("archive extent", extentVersion)
	e.stored.Code(c)
	e.unchecked.Code(c)
}

func (e *extent) getFirstHeight() uint64 { return e.held[len(e.held)-1].First }

// appendHeights records a commit that ends at lastHeight.
func (e *extent) appendHeights(lastHeight uint64) {
	e.stored, e.nextHeight = e.stored.AddRange(heights.Range{First: e.nextHeight, Last: lastHeight}), lastHeight+1
}

// openExtent is the extent of versions 1 and 2. Its last range ends at unknownHeight, and it may name absent blocks.
type openExtent struct{ held heights.Set }

// Code implements wire.Coder. Version 1 has the last range and at most one more.
func (e *openExtent) Code(c *wire.Codec) {
	var version uint8
	switch wire.Uint(c, &version); version {
	case 1:
		last, old := heights.Range{Last: unknownHeight}, heights.Range{}
		wire.Uint(c, &last.First)
		wire.Uint(c, &old.First)
		wire.Uint(c, &old.Last)
		if e.held = (heights.Set{last}); old.First > 0 {
			e.held = e.held.AddRange(old)
		}
	case 2:
		e.held.Code(c)
	default:
		c.Reject("archive extent has version %d, expected 1 or 2", version)
	}
}

// loadExtent reads the extent, after the ledger has restored its sealed height.
func (l *ledger) loadExtent() error {
	var batch storage.Batch
	e := &l.extent
	e.nextHeight = l.getHeight() + 1
	topHeight, err := l.archive.findTopHeight()
	if err != nil {
		return err
	}
	found, err := loadRecord(l.archive.store, extentTable, e)
	if err == nil && !found {
		open := openExtent{heights.MakeSet(1, unknownHeight)}
		_, err = loadRecord(l.archive.store, openExtentTable, &open)
		e.stored = open.held.IntersectSet(heights.MakeSet(1, topHeight))
	}
	marker, _, markerErr := l.archive.store.Get(storage.MakeKey(openExtentTable))
	if err = errors.Join(err, markerErr); err != nil {
		return fmt.Errorf("read the archive's extent: %w", err)
	}
	if !bytes.Equal(marker, []byte{checkedMarker}) {
		e.unchecked = e.stored
		// A binary that knows only an openExtent must refuse the store.
		batch.Set(storage.MakeKey(openExtentTable), []byte{checkedMarker})
	}
	// The record lacks the commits since the last sync.
	for _, height := range []uint64{l.getHeight(), topHeight} {
		for ; height > 0 && !e.stored.ContainsRange(heights.Range{First: height, Last: height}); height-- {
			if isStored, err := l.archive.hasBlock(height); err != nil {
				return err
			} else if !isStored {
				break
			}
			e.stored = e.stored.AddRange(heights.Range{First: height, Last: height})
		}
	}
	span := e.selectCheckRange()
	absent, err := l.archive.listAbsentHeights(span)
	if err != nil {
		return err
	}
	return l.finishCheck(span, absent, &batch)
}

// selectCheckRange returns the highest unchecked heights, which may be none.
func (e *extent) selectCheckRange() heights.Range {
	if len(e.unchecked) == 0 {
		return heights.Range{First: 1}
	}
	span := e.unchecked[len(e.unchecked)-1]
	span.First = span.Last - min(span.Last-span.First, checkStepHeights-1)
	return span
}

// finishCheck removes absent, a subset of span, from the extent, and starts the next step. It needs no sync,
// because a start repeats a step that was lost.
func (l *ledger) finishCheck(span heights.Range, absent heights.Set, batch *storage.Batch) error {
	e := &l.extent
	if lost := e.stored.IntersectSet(absent); len(lost) > 0 {
		l.env.Logger().Warn("the disk lacks blocks that the archive's extent names", "heights", lost.String())
	}
	e.unchecked = e.unchecked.RemoveRanges(span)
	l.publishExtent(e.stored.RemoveRanges(absent...), batch)
	err := l.archive.store.Apply(batch)
	if span = e.selectCheckRange(); err != nil || span.IsEmpty() {
		return err
	}
	l.env.Go(func() { absent, err = l.archive.listAbsentHeights(span) }, func() {
		if err == nil {
			err = l.finishCheck(span, absent, &storage.Batch{})
		}
		if err != nil {
			l.env.Fail(fmt.Errorf("check the archive's extent: %w", err))
		}
	})
	return nil
}

// publishExtent makes stored the heights of the extent, and adds its record to batch.
func (l *ledger) publishExtent(stored heights.Set, batch *storage.Batch) {
	e := &l.extent
	e.stored, e.held = stored, stored.AddRange(heights.Range{First: e.nextHeight, Last: unknownHeight})
	l.archive.firstHeight.Store(e.getFirstHeight())
	l.archive.uncheckedHeight.Store(e.selectCheckRange().Last)
	l.archive.sealedHeight.Store(l.getHeight())
	l.firstHeightGauge.Set(float64(e.getFirstHeight()))
	batch.Set(storage.MakeKey(extentTable), wire.Encode(e))
}

// storeExtent is publishExtent, and then persists batch.
func (l *ledger) storeExtent(stored heights.Set, batch *storage.Batch, durable func()) {
	l.publishExtent(stored, batch)
	l.env.Persist(l.archive.store, batch, durable)
}

// skipHeights records that the next commit follows baseHeight.
func (l *ledger) skipHeights(baseHeight uint64, durable func()) {
	l.extent.nextHeight = baseHeight + 1
	l.storeExtent(l.extent.stored, &storage.Batch{}, durable)
}

// listStoredHeights returns the sealed heights of the extent.
func (l *ledger) listStoredHeights() heights.Set {
	return l.extent.stored.IntersectSet(heights.MakeSet(1, l.getHeight()))
}

// listHeldHeights returns the sealed heights that the archive is known to hold.
func (l *ledger) listHeldHeights() heights.Set {
	return l.listStoredHeights().RemoveRanges(l.extent.unchecked...)
}

// findTopHeight returns the highest height of any block, or 0.
func (a archive) findTopHeight() (height uint64, err error) {
	err = a.store.ScanReverse(makeHeadKey(0), makeHeadKey(unknownHeight), func(key, _ []byte) bool {
		height = binary.BigEndian.Uint64(key[1:])
		return false
	})
	return height, err
}

func (a archive) hasBlock(height uint64) (bool, error) {
	_, found, err := a.store.Get(makeHeadKey(height))
	return found, err
}

// listAbsentHeights returns the heights of span that have no block.
func (a archive) listAbsentHeights(span heights.Range) (absent heights.Set, err error) {
	for height := span.First; height <= span.Last; height++ {
		if isStored, err := a.hasBlock(height); err != nil {
			return nil, err
		} else if !isStored {
			absent = absent.AddRange(heights.Range{First: height, Last: height})
		}
	}
	return absent, nil
}
