package launch

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

func TestCheckpointWithoutAStateIsMarkedAsCorrupt(t *testing.T) {
	directory := t.TempDir()
	err := stateDirectory(directory).markIfCorrupt(fmt.Errorf("load checkpoint: %w", state.ErrNoState))
	require.ErrorContains(t, err, "the next start rebuilds the state")
	require.FileExists(t, filepath.Join(directory, corruptionMarkerName))
}

func TestCheckpointWithAWrongRootIsMarkedAsCorrupt(t *testing.T) {
	directory := t.TempDir()
	err := stateDirectory(directory).markIfCorrupt(fmt.Errorf("restore state: %w", statesync.ErrWrongRoot))
	require.ErrorContains(t, err, "the next start rebuilds the state")
	require.FileExists(t, filepath.Join(directory, corruptionMarkerName))
}

func TestStoreWithoutItsManifestMarkerGetsARemedy(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	store, err := pebblestore.Open(directory, storage.Small, slog.Default(), nil)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	paths, err := filepath.Glob(filepath.Join(directory, "*", "marker.manifest.*"))
	require.NoError(t, err)
	require.NoError(t, os.Remove(paths[0]))
	_, err = pebblestore.Open(directory, storage.Small, slog.Default(), nil)

	require.ErrorContains(t, stateDirectory(otherDirectory).markIfCorrupt(err), "move "+directory+" away")
	require.NoFileExists(t, filepath.Join(otherDirectory, corruptionMarkerName))
	require.ErrorContains(t, stateDirectory(directory).markIfCorrupt(err), "the next start rebuilds the state")
	require.FileExists(t, filepath.Join(directory, corruptionMarkerName))
}
