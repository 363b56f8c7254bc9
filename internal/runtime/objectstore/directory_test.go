package objectstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/fileio"
)

func TestWriteRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	for name, age := range map[string]time.Duration{".abandoned": 2 * abandonedFileAge, ".active": 0, "object": 2 * abandonedFileAge} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
	require.NoError(t, Directory(directory).WriteObject("new", writeText))
	require.NoFileExists(t, filepath.Join(directory, ".abandoned"))
	require.FileExists(t, filepath.Join(directory, ".active"))
	require.FileExists(t, filepath.Join(directory, "object"))
}

func TestLinkedDirectoryIsListedAndItsAbsenceIsAnOutage(t *testing.T) {
	store, volume := Directory(t.TempDir()), filepath.Join(t.TempDir(), "volume")
	require.NoError(t, store.WriteObject("blocks/0/object", writeText))
	require.NoError(t, os.Rename(store.getPath("blocks/0"), volume))
	require.NoError(t, os.Symlink(volume, store.getPath("blocks/0")))
	var names []string
	require.NoError(t, store.ListObjects("blocks", func(name string) { names = append(names, name) }))
	require.Equal(t, []string{"blocks/0/object"}, names)
	_, err := store.ReadSuffix("blocks/0/absent", 1)
	require.ErrorIs(t, err, ErrNotFound)

	require.NoError(t, os.RemoveAll(volume))
	_, err = store.ReadSuffix("blocks/0/object", 1)
	require.ErrorIs(t, err, fileio.ErrBrokenLink)
	for _, directory := range []string{"blocks", "blocks/0", "blocks/0/nested"} {
		require.ErrorIs(t, store.ListObjects(directory, func(string) {}), fileio.ErrBrokenLink)
	}
}
