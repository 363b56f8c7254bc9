package pebblestore

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func writeValue(store *Pebble, value []byte) error {
	var batch storage.Batch
	batch.Set([]byte("key"), value)
	return errors.Join(store.Apply(&batch), store.Sync())
}

// waitForFailure runs action with an onFailure that never returns, like that of a node.
func waitForFailure(t *testing.T, action func(onFailure func(error))) error {
	t.Helper()
	failures := make(chan error)
	go action(func(err error) {
		failures <- err
		select {}
	})
	select {
	case err := <-failures:
		return err
	case <-time.After(time.Minute):
		t.Fatal("onFailure was not called within a minute")
		return nil
	}
}

func TestFailedWritesAreReported(t *testing.T) {
	type openFunc func() *Pebble
	flushStore := func(store *Pebble, _ openFunc) { _ = store.db.Flush() }
	writeAgain := func(store *Pebble, _ openFunc) { _ = writeValue(store, nil) }
	reopenStore := func(store *Pebble, openStore openFunc) {
		_ = store.Close()
		openStore()
	}
	for name, testCase := range map[string]struct {
		kind   errorfs.OpKind
		suffix string
		action func(*Pebble, openFunc)
	}{
		"flush during Open":   {errorfs.OpFileWrite, ".sst", reopenStore},
		"rename during Open":  {errorfs.OpRename, "", reopenStore},
		"listing during Open": {errorfs.OpList, "", reopenStore},
		"flush":               {errorfs.OpFileWrite, ".sst", flushStore},
		"log rotation":        {errorfs.OpCreate, ".log", flushStore},
		"log write":           {errorfs.OpFileWrite, ".log", writeAgain},
		"read by a compaction": {errorfs.OpFileReadAt, ".sst", func(store *Pebble, _ openFunc) {
			_ = errors.Join(store.db.Flush(), writeValue(store, nil), store.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var isFailing atomic.Bool
			files := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFailing.Load() && operation.Kind == testCase.kind && strings.HasSuffix(operation.Path, testCase.suffix) {
					return syscall.EIO
				}
				return nil
			}))
			err := waitForFailure(t, func(onFailure func(error)) {
				openStore := func() *Pebble {
					store, err := openOnFS(files, "chain", storage.Small, slog.Default(), onFailure)
					if err != nil || writeValue(store, []byte("value")) != nil {
						t.Errorf("cannot open and write the store; open error: %v", err)
					}
					return store
				}
				store := openStore()
				isFailing.Store(true)
				testCase.action(store, openStore)
			})
			require.ErrorContains(t, err, "store chain: ")
			require.ErrorContains(t, err, syscall.EIO.Error())
		})
	}
}

func TestCorruptionIsReportedByEveryRead(t *testing.T) {
	visitAll := func(_, _ []byte) bool { return true }
	for pattern, profile := range map[string]storage.Profile{"*.sst": storage.Small, "*.blob": storage.Bulk} {
		for name, read := range map[string]func(*Pebble){
			"Get":         func(store *Pebble) { _, _, _ = store.Get([]byte("key")) },
			"Scan":        func(store *Pebble) { _ = store.Scan(nil, nil, visitAll) },
			"ScanReverse": func(store *Pebble) { _ = store.ScanReverse(nil, nil, visitAll) },
		} {
			t.Run(name+pattern[1:], func(t *testing.T) {
				directory := t.TempDir()
				store, err := Open(directory, profile, slog.Default(), nil)
				require.NoError(t, err)
				require.NoError(t, errors.Join(writeValue(store, bytes.Repeat([]byte("value"), 1000)), store.db.Flush(), store.Close()))
				paths, err := filepath.Glob(filepath.Join(directory, formatName, pattern))
				require.NoError(t, err)
				content, err := os.ReadFile(paths[0])
				require.NoError(t, errors.Join(err, os.WriteFile(paths[0], bytes.Replace(content, []byte("valuevalue"), []byte("VALUEVALUE"), 1), 0o600)))

				require.ErrorContains(t, waitForFailure(t, func(onFailure func(error)) {
					if store, err := Open(directory, profile, slog.Default(), onFailure); err == nil {
						read(store)
					}
				}), "checksum mismatch")
			})
		}
	}
}

func TestMissingOrTruncatedFileIsCorruption(t *testing.T) {
	for name, testCase := range map[string]struct {
		pattern    string
		damageFile func(path string) error
	}{
		"missing table":    {"*.sst", os.Remove},
		"truncated table":  {"*.sst", func(path string) error { return os.Truncate(path, 10) }},
		"missing manifest": {"MANIFEST-*", os.Remove},
		"missing marker":   {"marker.format-version.*", os.Remove},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store, err := Open(directory, storage.Pages, slog.Default(), nil)
			require.NoError(t, err)
			_, err = Open(directory, storage.Pages, slog.Default(), nil)
			require.Error(t, err)
			require.False(t, IsCorrupt(err, directory), "a locked store is intact")
			require.NoError(t, errors.Join(writeValue(store, bytes.Repeat([]byte("value"), 1000)), store.db.Flush(), store.Close()))
			paths, err := filepath.Glob(filepath.Join(directory, formatName, testCase.pattern))
			require.NoError(t, err)
			require.Len(t, paths, 1)
			require.NoError(t, testCase.damageFile(paths[0]))

			_, err = Open(directory, storage.Pages, slog.Default(), nil)
			require.True(t, IsCorrupt(err, directory), "error: %v", err)
			require.False(t, IsCorrupt(err, t.TempDir()), "another store is intact")
		})
	}
}
