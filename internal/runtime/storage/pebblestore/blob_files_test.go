package pebblestore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

var blobFileFaults = []func(path string) error{
	os.Remove,
	func(path string) error { return os.Truncate(path, 10) },
	func(path string) error {
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		data[len(data)-20] ^= 1 // The byte is in the footer.
		return os.WriteFile(path, data, 0o600)
	},
}

// writeBlobFile returns the path of the only blob file of store.
func writeBlobFile(t *testing.T, store *Pebble, directory string) string {
	require.NoError(t, errors.Join(writeValue(store, bytes.Repeat([]byte("value"), 1000)), store.db.Flush()))
	paths, err := filepath.Glob(filepath.Join(directory, formatName, "*.blob"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	return paths[0]
}

func TestStoreWithAnIncompleteBlobFileDoesNotOpen(t *testing.T) {
	for _, damageFile := range blobFileFaults {
		directory := t.TempDir()
		store, err := Open(directory, storage.Bulk, slog.Default(), nil)
		require.NoError(t, err)
		path := writeBlobFile(t, store, directory)
		require.NoError(t, errors.Join(store.Close(), damageFile(path)))

		_, err = Open(directory, storage.Bulk, slog.Default(), nil)
		require.ErrorContains(t, err, "corrupt")
		require.ErrorContains(t, err, path)
	}
}

func TestUnreadableBlobFileIsNotCorruption(t *testing.T) {
	directory := t.TempDir()
	store, err := Open(directory, storage.Bulk, slog.Default(), nil)
	require.NoError(t, err)
	path := writeBlobFile(t, store, directory)
	require.NoError(t, store.Close())
	for kind, cause := range map[errorfs.OpKind]error{
		errorfs.OpStat: syscall.EACCES, errorfs.OpOpen: syscall.EMFILE, errorfs.OpFileReadAt: syscall.EIO,
	} {
		files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == kind && operation.Path == path {
				return cause
			}
			return nil
		}))
		_, err = openOnFS(files, directory, storage.Bulk, slog.Default(), nil)
		require.False(t, IsCorrupt(err, directory), "error: %v", err)
		require.ErrorIs(t, err, cause)
		require.ErrorContains(t, err, path)
	}
}

func TestBlobFileDamagedAfterOpenIsReported(t *testing.T) {
	for _, damageFile := range blobFileFaults {
		directory := t.TempDir()
		var reportedErr error
		store, err := Open(directory, storage.Bulk, slog.Default(), func(err error) { reportedErr = errors.Join(reportedErr, err) })
		require.NoError(t, err)
		path := writeBlobFile(t, store, directory)
		require.NoError(t, damageFile(path))

		require.ErrorContains(t, store.Scan(nil, nil, func(_, _ []byte) bool { return true }), path)
		require.ErrorContains(t, reportedErr, path)
		require.NoError(t, store.Close())
	}
}
