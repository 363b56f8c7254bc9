package pebblestore

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	// hungDuration is the time after which an unfinished write or sync fails CheckDisk.
	hungDuration = 10 * time.Second
	// stallReportLifetime covers two of the intervals at which Pebble repeats DiskSlow.
	stallReportLifetime = 5 * time.Second
)

// failureReporter passes every failure of one store to its owner. It is also Pebble's logger.
type failureReporter struct {
	directory string
	logger    *slog.Logger
	onFailure func(error)
	stallLog  rate.Sometimes
	// stalledAt is the time at which Pebble last reported an operation that has taken hungDuration, or nil.
	stalledAt atomic.Pointer[time.Time]
}

// CheckDisk returns an error while a write or sync of the store hangs.
func (p *Pebble) CheckDisk() error {
	if stalledAt := p.reporter.stalledAt.Load(); stalledAt != nil && time.Since(*stalledAt) < stallReportLifetime {
		return fmt.Errorf("a write to %s has taken over %s", p.reporter.directory, hungDuration)
	}
	return nil
}

// storeError is a failure of the store in directory.
type storeError struct {
	directory string
	error
}

func (e *storeError) Unwrap() error { return e.error }

// FindCorruptStore returns the directory of the store of which err shows a file to be missing, or to have a wrong size or content.
func FindCorruptStore(err error) (directory string, found bool) {
	failure, found := errors.AsType[*storeError](err)
	if !found {
		return "", false
	}
	// Pebble's comparison of the tables with the manifest marks neither result as corruption, and has no type for a wrong size.
	return failure.directory, pebble.IsCorruptionError(failure.error) || errors.Is(failure, errCorrupt) || errors.Is(failure, fs.ErrNotExist) ||
		errors.Is(failure, pebble.ErrDBNotPristine) || strings.Contains(failure.Error(), "object size mismatch")
}

// IsCorrupt reports whether FindCorruptStore finds the store in directory.
func IsCorrupt(err error, directory string) bool {
	corruptDirectory, found := FindCorruptStore(err)
	return found && corruptDirectory == directory
}

// reportError passes err to onFailure, unless either is nil, and returns it with the store's directory.
func (r *failureReporter) reportError(err error) error {
	if err == nil {
		return nil
	}
	err = &storeError{r.directory, fmt.Errorf("store %s: %w", r.directory, err)}
	if r.onFailure != nil {
		r.onFailure(err)
	}
	return err
}

// newEventListener replaces Pebble's defaults, which retry a failed flush or compaction for ever, and
// panic on whichever goroutine reads corrupt data.
func (r *failureReporter) newEventListener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: func(err error) { panic(r.reportError(err)) },
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			// The read or compaction that found the corruption fails too.
			_ = r.reportError(fmt.Errorf("corrupt file %s: %w", info.Path, info.Details))
		},
		// Pebble repeats this every 2 s while a write or sync has taken more than 5 s.
		DiskSlow: func(info pebble.DiskSlowInfo) {
			r.logger.Warn("the disk is stalled", "file", info.Path, "operation", info.OpType, "duration", info.Duration)
			if info.Duration >= hungDuration {
				r.stalledAt.Store(new(time.Now()))
			}
		},
		WriteStallBegin: func(info pebble.WriteStallBeginInfo) {
			r.stallLog.Do(func() {
				r.logger.Warn("writes wait for the disk", "directory", r.directory, "reason", info.Reason)
			})
		},
	}
}

func (*failureReporter) Infof(string, ...any) {}

func (r *failureReporter) Errorf(format string, arguments ...any) {
	r.logger.Error("storage error", "directory", r.directory, "error", fmt.Sprintf(format, arguments...))
}

func (r *failureReporter) Fatalf(format string, arguments ...any) {
	panic(r.reportError(fmt.Errorf(format, arguments...)))
}

// reportingFS reports a failed write before Pebble sees it, because Pebble panics after a failed
// write or rotation of its log, also on its own goroutines, without calling its logger.
type reportingFS struct {
	vfs.FS
	reporter *failureReporter
}

func (f reportingFS) Unwrap() vfs.FS { return f.FS }

func (f reportingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.Create(name, category))
}

func (f reportingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

// Rename and List can fail late in pebble.Open, whose clean-up then makes a goroutine of its own panic.
func (f reportingFS) Rename(oldName, newName string) error {
	return f.reporter.reportError(f.FS.Rename(oldName, newName))
}

func (f reportingFS) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return names, f.reporter.reportError(err)
}

func (f reportingFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err // Pebble may probe a directory that does not exist.
	}
	return reportingFile{directory, f.reporter}, nil
}

func (f reportingFS) wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, f.reporter.reportError(err)
	}
	return reportingFile{file, f.reporter}, nil
}

type reportingFile struct {
	vfs.File
	reporter *failureReporter
}

func (f reportingFile) Write(data []byte) (int, error) {
	byteCount, err := f.File.Write(data)
	return byteCount, f.reporter.reportError(err)
}

func (f reportingFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.reporter.reportError(err)
}

func (f reportingFile) Sync() error     { return f.reporter.reportError(f.File.Sync()) }
func (f reportingFile) SyncData() error { return f.reporter.reportError(f.File.SyncData()) }
func (f reportingFile) Close() error    { return f.reporter.reportError(f.File.Close()) }
