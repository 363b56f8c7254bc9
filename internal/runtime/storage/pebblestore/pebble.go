// Package pebblestore implements storage.Store on disk. Only the code that opens a store links Pebble.
package pebblestore

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/remint/remint/internal/runtime/storage"
)

// formatName is the subdirectory that holds the data. Its name is the format version, so the
// version is created atomically with the store and reserves no key.
const formatName = "format-1"

// ErrUnsupportedFormat is returned by Open for a directory written in another format version.
var ErrUnsupportedFormat = errors.New("unsupported store format")

// Pebble is the durable storage.Store.
type Pebble struct {
	db       *pebble.DB
	options  *pebble.Options
	reporter *failureReporter
	// open is read-locked during each call, and write-locked for good by Close.
	open sync.RWMutex
}

// Open opens or creates the store in directory. onFailure receives every I/O error and corruption,
// also during Open and in a background flush or compaction. It runs on any goroutine, with the store's
// locks held, and should end the process: Pebble cannot continue or close after a failed write. If it
// is nil or returns, a failed read returns its error and other failures panic.
func Open(directory string, profile storage.Profile, logger *slog.Logger, onFailure func(error)) (*Pebble, error) {
	if err := checkFormat(directory); err != nil {
		return nil, err
	}
	return openOnFS(nil, directory, profile, logger, onFailure)
}

// openOnFS opens the store on files, or on Pebble's default file system if files is nil.
func openOnFS(files vfs.FS, directory string, profile storage.Profile, logger *slog.Logger, onFailure func(error)) (*Pebble, error) {
	options := makeOptions(profile)
	reporter := &failureReporter{directory: directory, logger: logger, onFailure: onFailure}
	reporter.stallLog.Interval = time.Minute
	options.FS, options.Logger, options.EventListener = files, reporter, reporter.newEventListener()
	options.EnsureDefaults()
	options.FS = reportingFS{markerSyncFS{&pageRecyclingFS{FS: options.FS}}, reporter}
	db, err := openDatabase(filepath.Join(directory, formatName), options)
	if err != nil {
		return nil, &storeError{directory, fmt.Errorf("open store %s: %w", directory, err)}
	}
	return &Pebble{db: db, options: options, reporter: reporter}, nil
}

// openDatabase is pebble.Open with the checks that it lacks.
func openDatabase(directory string, options *pebble.Options) (*pebble.DB, error) {
	if err := checkIntegrity(directory, options); err != nil {
		return nil, err
	}
	gate := newCompactionGate()
	options.Experimental.CompactionScheduler = gate
	db, err := pebble.Open(directory, options)
	if err != nil {
		return nil, err
	}
	if err := checkBlobFiles(db, options.FS, directory); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	gate.enableCompactions()
	return db, nil
}

func checkFormat(directory string) error {
	names, err := fs.Glob(os.DirFS(directory), "format-*")
	if err != nil {
		return fmt.Errorf("list store %s: %w", directory, err)
	}
	for _, name := range names {
		if name != formatName {
			return fmt.Errorf("%w: %s contains %q, expected %q", ErrUnsupportedFormat, directory, name, formatName)
		}
	}
	return nil
}

// Close waits for the calls in progress and releases the store. It may be called once.
func (p *Pebble) Close() error {
	p.open.Lock()
	return p.db.Close()
}

// Get implements storage.Store.
func (p *Pebble) Get(key []byte) ([]byte, bool, error) {
	if !p.open.TryRLock() {
		return nil, false, storage.ErrClosed
	}
	defer p.open.RUnlock()
	value, closer, err := p.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, p.reporter.reportError(fmt.Errorf("get key %x: %w", key, err))
	}
	value = bytes.Clone(value)
	return value, true, p.reporter.reportError(closer.Close())
}

// Scan implements storage.Store.
func (p *Pebble) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return p.scanRange(start, end, (*pebble.Iterator).First, (*pebble.Iterator).Next, visit)
}

// ScanReverse implements storage.Store.
func (p *Pebble) ScanReverse(start, end []byte, visit func(key, value []byte) bool) error {
	return p.scanRange(start, end, (*pebble.Iterator).Last, (*pebble.Iterator).Prev, visit)
}

func (p *Pebble) scanRange(start, end []byte, seek, advance func(*pebble.Iterator) bool, visit func(key, value []byte) bool) error {
	if end != nil && bytes.Compare(start, end) >= 0 {
		return nil
	}
	if !p.open.TryRLock() {
		return storage.ErrClosed
	}
	defer p.open.RUnlock()
	iterator, err := p.db.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return p.reporter.reportError(fmt.Errorf("scan [%x, %x): %w", start, end, err))
	}
	for valid := seek(iterator); valid; valid = advance(iterator) {
		var value []byte
		if value, err = iterator.ValueAndErr(); err != nil || !visit(iterator.Key(), value) {
			break
		}
	}
	return p.reporter.reportError(errors.Join(err, iterator.Close()))
}

// Apply implements storage.Store.
func (p *Pebble) Apply(batch *storage.Batch) error {
	if !p.open.TryRLock() {
		return storage.ErrClosed
	}
	defer p.open.RUnlock()
	const operationOverheadBytes = 16
	encoded := p.db.NewBatchWithSize(batch.CountBytes() + (len(batch.Operations)+1)*operationOverheadBytes)
	for _, operation := range batch.Operations {
		if err := addOperation(encoded, operation); err != nil {
			return errors.Join(err, encoded.Close())
		}
	}
	return p.reporter.reportError(errors.Join(encoded.Commit(pebble.NoSync), encoded.Close()))
}

func addOperation(batch *pebble.Batch, operation storage.Operation) error {
	switch {
	case operation.Kind == storage.Set:
		return batch.Set(operation.Key, operation.Value, nil)
	case operation.Kind == storage.Append:
		return batch.Merge(operation.Key, operation.Value, nil) // Pebble's default merger concatenates.
	case operation.Kind == storage.Delete:
		return batch.Delete(operation.Key, nil)
	case bytes.Compare(operation.Key, operation.Value) < 0:
		return batch.DeleteRange(operation.Key, operation.Value, nil)
	}
	return nil
}

// Sync implements storage.Store. The log is sequential, so syncing an empty record syncs all earlier ones.
func (p *Pebble) Sync() error {
	if !p.open.TryRLock() {
		return storage.ErrClosed
	}
	defer p.open.RUnlock()
	return p.reporter.reportError(p.db.LogData(nil, pebble.Sync))
}
