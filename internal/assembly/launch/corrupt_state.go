package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

// corruptionMarkerName is the empty file that makes the next start discard a stateDirectory.
const corruptionMarkerName = "corrupt"

// stateDirectory is the path of the store with the state. Sealed blocks and snapshots restore all of it, so a corrupt one
// needs no operator.
type stateDirectory string

// markIfCorrupt returns err, the failure that stops the node, with the remedy for a corrupt store. If that is d, it first
// writes the marker.
func (d stateDirectory) markIfCorrupt(err error) error {
	if !errors.Is(err, state.ErrCorruptPage) && !errors.Is(err, state.ErrNoState) && !errors.Is(err, statesync.ErrWrongRoot) &&
		!pebblestore.IsCorrupt(err, string(d)) {
		if directory, found := pebblestore.FindCorruptStore(err); found {
			return fmt.Errorf("%w; check the disk, move %s away and start the node, which then catches up from its peers", err, directory)
		}
		return err
	}
	if writeErr := fileio.WriteAtomically(filepath.Join(string(d), corruptionMarkerName), nil, 0o600); writeErr != nil {
		return errors.Join(err, writeErr)
	}
	return fmt.Errorf("%w; the next start rebuilds the state", err)
}

// clearIfMarked empties d if it has the marker. The caller holds the lock of the data directory.
func (d stateDirectory) clearIfMarked(logger *slog.Logger) error {
	markerPath := filepath.Join(string(d), corruptionMarkerName)
	if _, err := os.Stat(markerPath); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	logger.Warn("discarding the corrupt state, to rebuild it from sealed blocks or a snapshot", "directory", string(d))
	entries, err := os.ReadDir(string(d))
	for _, entry := range entries {
		if err == nil && entry.Name() != corruptionMarkerName {
			err = os.RemoveAll(filepath.Join(string(d), entry.Name()))
		}
	}
	// The marker goes last, so that a crash cannot leave a part of the store without it.
	if err = errors.Join(err, fileio.SyncDirectory(string(d))); err != nil {
		return err
	}
	return os.Remove(markerPath)
}
