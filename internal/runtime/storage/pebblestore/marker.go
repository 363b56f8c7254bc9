package pebblestore

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// markerPrefix begins the names of the empty files that select Pebble's manifest and format version.
const markerPrefix = "marker."

// markerSyncFS syncs the directory before and after the creation of a marker. Pebble creates a manifest,
// creates its marker and removes the old marker without a directory sync in between. A file system that
// persists these out of order would leave a marker without a manifest, which does not open, or no marker,
// which opens as an empty store. Markers move only at Open and when a manifest is full.
type markerSyncFS struct{ vfs.FS }

func (f markerSyncFS) Unwrap() vfs.FS { return f.FS }

func (f markerSyncFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !strings.HasPrefix(f.PathBase(name), markerPrefix) {
		return f.FS.Create(name, category)
	}
	if err := f.syncParent(name); err != nil {
		return nil, err
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	if err := f.syncParent(name); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (f markerSyncFS) syncParent(name string) error {
	directory, err := f.OpenDir(f.PathDir(name))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
