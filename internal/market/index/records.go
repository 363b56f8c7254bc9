package index

import (
	"errors"
	"fmt"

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

	outdatedTable          = 'u'
	keyBucketTable         = 'j'
	keyBuildTable          = 'K'
	supplementCatalogTable = 'e'
	supplementLevelTable   = 'E'
	firstSegmentTable      = 'F'
	repairTable            = 'R'

	dropOfferTable = 'f'
	itemOfferTable = 'g'
	orderTable     = 'O'

	formatVersion = 5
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

// scanRanges visits the heights of each stored segment that ends at firstHeight or later, in order, until visit returns false.
func scanRanges(store storage.Store, firstHeight uint64, visit func(heights.Range) bool) error {
	var decodeErr error
	err := store.Scan(storage.MakeKey(rangeTable, firstHeight), []byte{rangeTable + 1}, func(_, value []byte) bool {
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
	if err := x.convertStore(stored); err != nil {
		return fmt.Errorf("convert version %d: %w", stored.version, err)
	}
	x.repair.isComplete = true
	return errors.Join(loadRecord(x.store, []byte{buildTable}, &x.build), loadRecord(x.store, []byte{keyBuildTable}, &x.keyBuild),
		loadRecord(x.store, []byte{pruningTable}, &x.history.pruning), loadRecord(x.store, []byte{outdatedTable}, &x.outdated),
		loadRecord(x.store, []byte{repairTable}, &x.repair),
		scanRanges(x.store, 1, func(span heights.Range) bool {
			x.stored = x.stored.AddRange(span)
			return true
		}))
}

// convertStore raises the store with the marker stored to formatVersion. An empty store has version 0.
func (x *Index) convertStore(stored marker) error {
	if stored.version == formatVersion {
		return nil
	}
	var batch storage.Batch
	addMarker(&batch, x.segment)
	// No version before 5 has the keys of open_account, so the keys are read from the state again.
	batch.DeleteRange([]byte{keyBucketTable}, []byte{keyBucketTable + 1})
	batch.Delete([]byte{keyBuildTable})
	if stored.version == 3 {
		// That version also lacks the listings in orderTable.
		batch.Set([]byte{repairTable}, wire.Encode(&listBuild{}))
	}
	if stored.version >= 3 {
		return x.store.Apply(&batch)
	}
	// No segment of a version before 3 has unchangedItemPostings.
	var outdated heights.Set
	if stored.version < 2 {
		// Version 1 has every height up to the marker's, and a table of postings in place of ownerTable.
		outdated = heights.MakeSet(1, stored.height)
		addRangeRow(&batch, heights.Range{First: 1, Last: stored.height})
		batch.DeleteRange([]byte{segmentTable, byte(unchangedItemPostings)}, []byte{segmentTable + 1})
		clearLists(&batch)
	} else {
		// Earlier releases opened a store that had lost tables, so its lists may lack rows.
		batch.Set([]byte{repairTable}, wire.Encode(&listBuild{}))
	}
	err := scanRanges(x.store, 1, func(span heights.Range) bool {
		outdated = outdated.AddRange(span)
		return true
	})
	if err != nil {
		return err
	}
	batch.Set([]byte{outdatedTable}, wire.Encode(&outdated))
	batch.DeleteRange(storage.MakeKey(levelTable, 1), []byte{levelTable + 1})
	return x.store.Apply(&batch)
}
