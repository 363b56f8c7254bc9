package host

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
	"github.com/remint/remint/internal/runtime/trace"
)

const lockFileName = "node.lock"

// lockDirectory creates directory and locks it until the result is closed or the process exits.
func lockDirectory(directory string) (io.Closer, error) {
	if err := createDirectory(directory); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", directory, err)
	}
	lock, err := vfs.Default.Lock(filepath.Join(directory, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another node may be using: %w", directory, err)
	}
	return lock, nil
}

// createDirectory syncs the parent of each directory that it creates, so that a power loss cannot
// remove the path to a synced store.
func createDirectory(directory string) error {
	if _, err := os.Stat(directory); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	parentPath := filepath.Dir(filepath.Clean(directory))
	if err := createDirectory(parentPath); err != nil {
		return err
	}
	parent, err := vfs.Default.OpenDir(parentPath)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(directory, 0o700), parent.Sync(), parent.Close())
}

// openStore is a store with the state of its grouped syncs.
type openStore struct {
	*node.WitnessedStore
	name     string
	database *pebblestore.Pebble
	queue    queuedStore
	witness  witnessFile

	mutex   sync.Mutex
	syncing bool
	// waiting holds the callbacks, possibly nil, of the batches that the next sync covers.
	waiting []func()
}

func (h *host) OpenStore(name string, profile storage.Profile) (storage.Store, error) {
	if index := slices.IndexFunc(h.stores, func(s *openStore) bool { return s.name == name }); index >= 0 {
		return h.stores[index], nil
	}
	if h.config.DataDirectory == "" {
		return nil, fmt.Errorf("open store %q: DataDirectory is not set", name)
	}
	directory := filepath.Join(h.config.DataDirectory, name)
	// A store behind a broken link is not new.
	if err := fileio.WalkFiles(directory, func(_ string, err error) error {
		if errors.Is(err, fileio.ErrBrokenLink) {
			return err
		}
		return nil
	}); err != nil {
		return nil, fmt.Errorf("open store %q: %w", name, err)
	}
	files, err := fs.Glob(os.DirFS(directory), "*/*")
	if err != nil {
		return nil, err
	}
	s := &openStore{name: name}
	if s.witness, err = openWitnessFile(h.config.DataDirectory, name); err != nil {
		return nil, err
	}
	if len(files) == 0 {
		if err := node.MarkNewStore(s.witness); err != nil {
			return nil, errors.Join(fmt.Errorf("mark store %q as new: %w", name, err), s.witness.Close())
		}
	}
	if s.database, err = pebblestore.Open(directory, profile, h.config.Logger, h.config.OnStorageFailure); err != nil {
		return nil, errors.Join(err, s.witness.Close())
	}
	s.queue.store = s.database
	if s.WitnessedStore, err = node.NewWitnessedStore(&s.queue, s.witness, h.config.Logger.With("store", name)); err != nil {
		return nil, errors.Join(fmt.Errorf("compare store %q with %s: %w", name, s.witness.path, err), s.Close())
	}
	h.stores = append(h.stores, s)
	return s, nil
}

func (s *openStore) Close() error {
	return errors.Join(s.queue.applyQueued(), s.database.Close(), s.witness.Close())
}

func (h *host) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	s := store.(*openStore)
	if h.ctx.Err() != nil {
		return
	}
	if err := s.queue.queueBatch(batch); err != nil {
		h.Fail(fmt.Errorf("apply batch to store %q: %w", s.name, err))
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiting = append(s.waiting, durable)
	if !s.syncing {
		s.syncing = true
		h.goroutines.Go(func() { h.runSyncs(s) })
	}
}

// runSyncs syncs s until no batch waits. The batches applied during one sync share the next.
func (h *host) runSyncs(s *openStore) {
	for callbacks := s.takeWaiting(); len(callbacks) > 0; callbacks = s.takeWaiting() {
		startedAt := time.Now()
		if err := s.Sync(); err != nil {
			h.Fail(fmt.Errorf("sync store %q: %w", s.name, err))
			return
		}
		if duration := time.Since(startedAt); duration >= trace.MinIncidentDuration {
			trace.RecordAt(h, startedAt, trace.SlowSync, 0, "store", s.name, "duration", duration)
		}
		for _, callback := range callbacks {
			h.loop.push(highPriority, callback)
		}
	}
}

func (s *openStore) takeWaiting() []func() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	callbacks := s.waiting
	s.waiting, s.syncing = nil, len(callbacks) > 0
	return callbacks
}

func (h *host) closeStores() (err error) {
	for _, s := range h.stores {
		if closeErr := s.Close(); closeErr != nil {
			err = errors.Join(err, fmt.Errorf("close store %q: %w", s.name, closeErr))
		}
	}
	return err
}
