package index

import (
	"errors"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	markerTable   = 'm'
	segmentTable  = 's'
	rangeTable    = 'r'
	pruningTable  = 'p'
	decisionTable = 'c'
	ownerTable    = 'o'
	listingTable  = 'l'
	dropTable     = 'd'
	keyTable      = 'k'
	buildTable    = 'b'
	catalogTable  = 'a'
	levelTable    = 'A'

	formatVersion = 2
)

// marker records where the latest heights continue.
type marker struct {
	version      uint8
	seed, height uint64
}

// Code implements wire.Coder.
func (m *marker) Code(c *wire.Codec) {
	if wire.Uint(c, &m.version); m.version == 0 || m.version > formatVersion {
		c.Reject("index has version %d, expected 1 to %d", m.version, formatVersion)
	}
	wire.Uint(c, &m.seed)
	wire.Uint(c, &m.height)
}

// addMarker makes a start continue with next.
func addMarker(batch *storage.Batch, next *segment) {
	batch.Set([]byte{markerTable}, wire.Encode(&marker{version: formatVersion, seed: next.seed, height: next.baseHeight}))
}

func addRangeRow(batch *storage.Batch, span heights.Range) {
	if !span.IsEmpty() {
		batch.Set(storage.MakeKey(rangeTable, span.Last), wire.Encode(&span))
	}
}

// loadRecord decodes the value of key into value, which is unchanged if the key is absent.
func loadRecord(store storage.Store, key []byte, value wire.Coder) error {
	data, found, err := store.Get(key)
	if err != nil || !found {
		return err
	}
	return wire.Decode(data, value)
}

// scanRanges visits the heights of each stored segment, in order, until visit returns false.
func scanRanges(store storage.Store, visit func(heights.Range) bool) error {
	var decodeErr error
	err := store.Scan([]byte{rangeTable}, []byte{rangeTable + 1}, func(_, value []byte) bool {
		var span heights.Range
		decodeErr = wire.Decode(value, &span)
		return decodeErr == nil && visit(span)
	})
	return errors.Join(err, decodeErr)
}

func (x *Index) loadRecords() error {
	stored := marker{seed: x.env.Random().Uint64()}
	if err := loadRecord(x.store, []byte{markerTable}, &stored); err != nil {
		return err
	}
	x.indexedHeight, x.segment = stored.height, &segment{seed: stored.seed, baseHeight: stored.height}
	if stored.version < formatVersion {
		// Version 1 has every height up to the marker's, and a table of postings in place of ownerTable.
		var batch storage.Batch
		addMarker(&batch, x.segment)
		addRangeRow(&batch, heights.Range{First: 1, Last: stored.height})
		batch.DeleteRange([]byte{segmentTable, byte(postingTableCount)}, []byte{segmentTable + 1})
		clearLists(&batch)
		if err := x.store.Apply(&batch); err != nil {
			return err
		}
	}
	return errors.Join(loadRecord(x.store, []byte{buildTable}, &x.build), loadRecord(x.store, []byte{pruningTable}, &x.history.pruning),
		scanRanges(x.store, func(span heights.Range) bool {
			x.stored = x.stored.AddRange(span)
			return true
		}))
}
