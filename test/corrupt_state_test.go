//go:build linux

package test

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

// deleteStatePage deletes the first or the top page from the intact store in directory.
func deleteStatePage(t *testing.T, directory string, isTop bool) {
	store, err := pebblestore.Open(directory, storage.Pages, slog.New(slog.DiscardHandler), nil)
	require.NoError(t, err)
	scan := store.Scan
	if isTop {
		scan = store.ScanReverse
	}
	var batch storage.Batch
	require.NoError(t, scan([]byte{'t'}, []byte{'t' + 1}, func(key, _ []byte) bool {
		batch.Delete(slices.Clone(key))
		return false
	}))
	require.NoError(t, store.Apply(&batch))
	require.NoError(t, store.Sync())
	require.NoError(t, store.Close())
}

func corruptTables(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "format-*", "*.sst"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content := readFile(t, path)
		clear(content[:len(content)/2])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

func TestCorruptStateIsRebuiltAtTheNextStart(t *testing.T) {
	n := startLoadedNetwork(t)
	for name, corrupt := range map[string]func(directory string){
		"executor-0": func(directory string) { deleteStatePage(t, directory, false) },
		"executor-1": func(directory string) { corruptTables(t, directory) },
		"gateway-1":  func(directory string) { deleteStatePage(t, directory, true) },
	} {
		n.killNodes(name)
		corrupt(filepath.Join(n.getDataPath(name), "checkpoint"))
		n.startNodes(name)
		failed := n.running[name]
		delete(n.running, name)
		n.requireFailure(failed, name, "the next start rebuilds the state")
		n.startUntilReadyz(name)
	}
	n.checkPromisesAllowingRefusals()
}
