package blockstore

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
	// MaxBackfillRanges is the number of ranges of the extent from which a backfill adds no further one.
	MaxBackfillRanges = 32
	// checkStepHeights is the number of heights that one step of a check looks up. The first step precedes the
	// node's start, and covers the heights that a gateway's index replays.
	checkStepHeights = 16384
	// checkedMarker replaces the openExtent once a check of the extent has begun. Binaries that wrote 3 could open
	// a store that had lost tables.
	checkedMarker = 4
)

// extent describes the heights in the store. Its record names only blocks that were written before it, so it is true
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

// GetFirstHeight returns the height from which the store has every block. It is safe for concurrent use.
func (s *Store) GetFirstHeight() uint64 { return s.firstHeight.Load() }

// GetStored returns the heights of the extent, also those above the sealed one.
func (s *Store) GetStored() heights.Set { return s.extent.stored }

// GetHeld returns GetStored with all heights that are still to be committed.
func (s *Store) GetHeld() heights.Set { return s.extent.held }

// GetUnchecked returns the heights of GetStored that may name absent blocks.
func (s *Store) GetUnchecked() heights.Set { return s.extent.unchecked }

// AppendHeights records a commit that ends at lastHeight.
func (s *Store) AppendHeights(lastHeight uint64) {
	e := &s.extent
	e.stored, e.nextHeight = e.stored.AddRange(heights.Range{First: e.nextHeight, Last: lastHeight}), lastHeight+1
}

// openExtent is the extent of versions 1 and 2. Its last range ends at MaxHeight, and it may name absent blocks.
type openExtent struct{ held heights.Set }

// Code implements wire.Coder. Version 1 has the last range and at most one more.
func (e *openExtent) Code(c *wire.Codec) {
	var version uint8
	switch wire.Uint(c, &version); version {
	case 1:
		last, old := heights.Range{Last: MaxHeight}, heights.Range{}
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

// LoadExtent reads the extent, after the node has restored its sealed height.
func (s *Store) LoadExtent() error {
	var batch storage.Batch
	e := &s.extent
	e.nextHeight = s.GetHeight() + 1
	topHeight, err := s.FindTopHeight()
	if err != nil {
		return err
	}
	found, err := storage.LoadRecord(s.Records, extentTable, e)
	if err == nil && !found {
		open := openExtent{heights.MakeSet(1, MaxHeight)}
		_, err = storage.LoadRecord(s.Records, openExtentTable, &open)
		e.stored = open.held.IntersectSet(heights.MakeSet(1, topHeight))
	}
	marker, _, markerErr := s.Records.Get(storage.MakeKey(openExtentTable))
	if err = errors.Join(err, markerErr); err != nil {
		return fmt.Errorf("read the archive's extent: %w", err)
	}
	if !bytes.Equal(marker, []byte{checkedMarker}) {
		e.unchecked = e.stored
		// A binary that knows only an openExtent must refuse the store.
		batch.Set(storage.MakeKey(openExtentTable), []byte{checkedMarker})
	}
	// The record lacks the commits since the last sync.
	for _, height := range []uint64{s.GetHeight(), topHeight} {
		for ; height > 0 && !e.stored.ContainsRange(heights.Range{First: height, Last: height}); height-- {
			if isStored, err := s.hasBlock(height); err != nil {
				return err
			} else if !isStored {
				break
			}
			e.stored = e.stored.AddRange(heights.Range{First: height, Last: height})
		}
	}
	span := e.selectCheckRange()
	absent, err := s.listAbsentHeights(span)
	if err != nil {
		return err
	}
	return s.finishCheck(span, absent, &batch)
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
func (s *Store) finishCheck(span heights.Range, absent heights.Set, batch *storage.Batch) error {
	e := &s.extent
	if lost := e.stored.IntersectSet(absent); len(lost) > 0 {
		s.env.Logger().Warn("the disk lacks blocks that the archive's extent names", "heights", lost.String())
	}
	e.unchecked = e.unchecked.RemoveRanges(span)
	s.publishExtent(e.stored.RemoveRanges(absent...), batch)
	err := s.Records.Apply(batch)
	if span = e.selectCheckRange(); err != nil || span.IsEmpty() {
		return err
	}
	s.env.Go(func() { absent, err = s.listAbsentHeights(span) }, func() {
		if err == nil {
			err = s.finishCheck(span, absent, &storage.Batch{})
		}
		if err != nil {
			s.env.Fail(fmt.Errorf("check the archive's extent: %w", err))
		}
	})
	return nil
}

// publishExtent makes stored the heights of the extent, and adds its record to batch.
func (s *Store) publishExtent(stored heights.Set, batch *storage.Batch) {
	e := &s.extent
	e.stored, e.held = stored, stored.AddRange(heights.Range{First: e.nextHeight, Last: MaxHeight})
	s.firstHeight.Store(e.getFirstHeight())
	s.uncheckedHeight.Store(e.selectCheckRange().Last)
	s.sealedHeight.Store(s.GetHeight())
	s.firstHeightGauge.Set(float64(e.getFirstHeight()))
	batch.Set(storage.MakeKey(extentTable), wire.Encode(e))
}

// StoreExtent is publishExtent, and then persists batch.
func (s *Store) StoreExtent(stored heights.Set, batch *storage.Batch, durable func()) {
	s.publishExtent(stored, batch)
	s.env.Persist(s.Records, batch, durable)
}

// SkipHeights records that the next commit follows baseHeight.
func (s *Store) SkipHeights(baseHeight uint64, durable func()) {
	s.extent.nextHeight = baseHeight + 1
	s.StoreExtent(s.extent.stored, &storage.Batch{}, durable)
}

// ListStoredHeights returns the sealed heights of the extent.
func (s *Store) ListStoredHeights() heights.Set {
	return s.extent.stored.IntersectSet(heights.MakeSet(1, s.GetHeight()))
}

// ListHeldHeights returns the sealed heights that the store is known to hold.
func (s *Store) ListHeldHeights() heights.Set {
	return s.ListStoredHeights().RemoveRanges(s.extent.unchecked...)
}

// FindTopHeight returns the highest height of any block, or 0.
func (s *Store) FindTopHeight() (height uint64, err error) {
	err = s.Records.ScanReverse(MakeHeadKey(0), MakeHeadKey(MaxHeight), func(key, _ []byte) bool {
		height = binary.BigEndian.Uint64(key[1:])
		return false
	})
	return height, err
}

func (s *Store) hasBlock(height uint64) (bool, error) {
	_, found, err := s.Records.Get(MakeHeadKey(height))
	return found, err
}

// listAbsentHeights returns the heights of span that have no block.
func (s *Store) listAbsentHeights(span heights.Range) (absent heights.Set, err error) {
	for height := span.First; height <= span.Last; height++ {
		if isStored, err := s.hasBlock(height); err != nil {
			return nil, err
		} else if !isStored {
			absent = absent.AddRange(heights.Range{First: height, Last: height})
		}
	}
	return absent, nil
}
