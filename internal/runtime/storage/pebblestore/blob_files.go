package pebblestore

import (
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkBlobFiles compares the blob files in directory with the manifest of db. Pebble does that only for its tables, and
// panics at the first read of a missing or truncated blob file. No compaction may run meanwhile.
func checkBlobFiles(db *pebble.DB, files vfs.FS, directory string) error {
	for blob := range db.DebugCurrentVersion().BlobFiles.All() {
		path := files.PathJoin(directory, blob.Physical.FileNum.String()+".blob")
		info, err := files.Stat(path)
		if err != nil {
			return fmt.Errorf("corrupt store: %w", err)
		}
		if uint64(info.Size()) != blob.Physical.Size {
			return fmt.Errorf("corrupt file %s: it has %d bytes, expected %d", path, info.Size(), blob.Physical.Size)
		}
	}
	return nil
}
