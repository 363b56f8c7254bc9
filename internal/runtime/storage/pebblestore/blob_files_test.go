package pebblestore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestStoreWithAnIncompleteBlobFileDoesNotOpen(t *testing.T) {
	for _, damageFile := range []func(path string) error{os.Remove, func(path string) error { return os.Truncate(path, 10) }} {
		directory := t.TempDir()
		store, err := Open(directory, storage.Bulk, slog.Default(), nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(writeValue(store, bytes.Repeat([]byte("value"), 1000)), store.db.Flush(), store.Close()))
		paths, err := filepath.Glob(filepath.Join(directory, formatName, "*.blob"))
		require.NoError(t, err)
		require.NoError(t, damageFile(paths[0]))

		_, err = Open(directory, storage.Bulk, slog.Default(), nil)
		require.ErrorContains(t, err, "corrupt")
		require.ErrorContains(t, err, paths[0])
	}
}
