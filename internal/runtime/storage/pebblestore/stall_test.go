package pebblestore

import (
	"bytes"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestStallsAreLogged(t *testing.T) {
	var log bytes.Buffer
	store, err := Open(t.TempDir(), storage.Small, slog.New(slog.NewTextHandler(&log, nil)), nil)
	require.NoError(t, err)
	store.options.EventListener.DiskSlow(pebble.DiskSlowInfo{Path: "000002.log", Duration: 7 * time.Second})
	store.options.EventListener.WriteStallBegin(pebble.WriteStallBeginInfo{Reason: "memtable count limit reached"})
	require.NoError(t, store.Close())
	require.Contains(t, log.String(), "file=000002.log")
	require.Contains(t, log.String(), "duration=7s")
	require.Contains(t, log.String(), "memtable count limit reached")
}

func TestHungSyncFailsCheckDiskUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		var store *Pebble
		files, closer := vfs.WithDiskHealthChecks(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && isHung.CompareAndSwap(true, false) {
				time.Sleep(time.Minute)
			}
			return nil
		})), 5*time.Second, nil, func(info vfs.DiskSlowInfo) { store.options.EventListener.DiskSlow(info) })
		defer closer.Close()
		store, err := openOnFS(files, "chain", storage.Small, slog.New(slog.DiscardHandler), nil)
		require.NoError(t, err)
		defer store.Close()
		isHung.Store(true)
		synced := make(chan error)
		go func() { synced <- store.Sync() }()
		time.Sleep(hungDuration - time.Second)
		assert.NoError(t, store.CheckDisk())
		for range 10 {
			time.Sleep(4 * time.Second)
			assert.ErrorContains(t, store.CheckDisk(), "a write to chain has taken over 10s")
		}
		require.NoError(t, <-synced)
		time.Sleep(stallReportLifetime + time.Second)
		require.NoError(t, store.CheckDisk())
	})
}
