package statesync

import (
	"errors"
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// A checkpoint of version 1 is a whole copy of the state, as lists of entries.
const (
	// entryListTable holds the lists, under their generation and their first key.
	entryListTable = 'p'
	maxListEntries = 256 << 10
	// snapshotTable has one key, if the checkpoint was fetched from executors.
	snapshotTable = 's'
)

// MigrateCheckpoint converts a checkpoint of version 1, if store has one, and reports whether it did. One
// batch replaces the manifest and deletes the lists, so after an earlier crash it starts over.
func MigrateCheckpoint(store storage.Store) (isMigrated bool, err error) {
	data, _, err := store.Get(storage.MakeKey(manifestTable))
	if err != nil || len(data) == 0 || data[0] != 1 {
		return false, err
	}
	var generation uint64
	next := Manifest{Base: new(Base)}
	hasSnapshot, err := storage.LoadRecord(store, snapshotTable, next.Base)
	if err = errors.Join(err, wire.Decode(data[1:], wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &generation)
		wire.Uint(c, &next.BaseHeight)
	}))); err != nil {
		return false, err
	}
	if next.CompleteHeight = next.Base.CompleteHeight; !hasSnapshot {
		next.Base = nil
	}
	if _, err := state.Import(store, makeEntryListSource(store, generation)); err != nil {
		return false, err
	}
	return true, storeFirstManifest(store, &next)
}

// storeFirstManifest commits an import. It also deletes the records of version 1, of which an unfinished
// checkpoint may have left some without a manifest.
func storeFirstManifest(store storage.Store, first *Manifest) error {
	var batch storage.Batch
	first.addTo(&batch)
	batch.Delete(storage.MakeKey(snapshotTable))
	batch.DeleteRange(storage.MakeKey(entryListTable), storage.MakeKey(entryListTable+1))
	return errors.Join(store.Apply(&batch), store.Sync())
}

func makeEntryListSource(store storage.Store, generation uint64) state.Source {
	return func(emit func(state.Section) bool) error {
		return store.Scan(storage.MakeKey(entryListTable, generation), storage.MakeKey(entryListTable, generation+1), func(_, value []byte) bool {
			data := slices.Clone(value)
			return emit(func(add func(state.Entry)) error {
				var entries []state.Entry
				err := wire.Decode(data, wire.Func(func(c *wire.Codec) { wire.List(c, &entries, maxListEntries) }))
				for _, entry := range entries {
					add(entry)
				}
				return err
			})
		})
	}
}
