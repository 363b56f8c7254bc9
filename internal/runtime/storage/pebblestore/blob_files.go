package pebblestore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const blobExtension = ".blob"

// checkBlobFiles compares the blob files in directory with the manifest of db, and reads their footers. Pebble checks only
// its tables. No compaction may run meanwhile.
func checkBlobFiles(db *pebble.DB, files vfs.FS, directory string) error {
	for metadata := range db.DebugCurrentVersion().BlobFiles.All() {
		path := files.PathJoin(directory, metadata.Physical.FileNum.String()+blobExtension)
		info, err := files.Stat(path)
		if err != nil {
			return classifyBlobError(path, err)
		}
		if uint64(info.Size()) != metadata.Physical.Size {
			return fmt.Errorf("%w: %s has %d bytes, expected %d", errCorrupt, path, info.Size(), metadata.Physical.Size)
		}
		file, err := files.Open(path) // reportingFS reads the footer.
		if err != nil {
			return err
		}
		if err := file.Close(); err != nil {
			return err
		}
	}
	return nil
}

// classifyBlobError returns errCorrupt only if err shows the file to be missing or invalid, since an unreadable one may be intact.
// The result does not wrap such a cause, which Pebble would recognize.
func classifyBlobError(path string, err error) error {
	if errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: missing or invalid file %s: %s", errCorrupt, path, err.Error())
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// Open reports a blob file that is missing or has an invalid footer. Pebble panics on either without calling its event listener.
func (f reportingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == blobExtension {
		if err := checkBlobFooter(f.FS, name); err != nil {
			return nil, f.reporter.reportError(classifyBlobError(name, err))
		}
	}
	return f.FS.Open(name, options...)
}

func checkBlobFooter(files vfs.FS, path string) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err == nil {
		_, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{})
	}
	return errors.Join(err, file.Close())
}
