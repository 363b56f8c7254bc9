package pebblestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

// The workload is that of a collector. Batch i stores value i under a key of up to keyJitter heights
// less, and each pruneInterval-th batch deletes the keys more than valueLifetime below it.
const keyJitter, pruneInterval, valueLifetime = 64, 100, 600

var (
	batchCountKey = storage.MakeKey(0)
	seedCount     = flag.Uint64("seed-count", 2, "number of seeds of TestSyncedBatchesSurvivePowerLoss")
)

func makeValueKey(index uint64) []byte {
	return storage.MakeKey(1, index+keyJitter-index*37%keyJitter, index)
}

// makeValue returns 8 B to 32 KiB, so that some values stay in tables and others go to blob files.
func makeValue(index uint64) []byte {
	return bytes.Repeat(binary.BigEndian.AppendUint64(nil, index), int(1+index*997%4096))
}

func makePruneKey(index uint64) []byte {
	return storage.MakeKey(1, max(index-index%pruneInterval, valueLifetime)-valueLifetime)
}

func makeWorkloadBatch(index uint64) *storage.Batch {
	var batch storage.Batch
	batch.Set(makeValueKey(index), makeValue(index))
	batch.Set(batchCountKey, binary.BigEndian.AppendUint64(nil, index+1))
	if index%pruneInterval == 0 {
		batch.DeleteRange(storage.MakeKey(1), makePruneKey(index))
	}
	return &batch
}

// checkWorkloadPrefix requires that store holds exactly the first batchCount batches, with batchCount
// at least syncedCount.
func checkWorkloadPrefix(t *testing.T, store *Pebble, syncedCount uint64) (batchCount uint64) {
	encoded, found, err := store.Get(batchCountKey)
	if require.NoError(t, err); found {
		batchCount = binary.BigEndian.Uint64(encoded)
	}
	if batchCount < syncedCount {
		t.Fatalf("batchCount=%d, expected at least syncedCount=%d", batchCount, syncedCount)
	}
	expected := map[string]uint64{}
	for index := range batchCount {
		if key := makeValueKey(index); bytes.Compare(key, makePruneKey(batchCount-1)) >= 0 {
			expected[string(key)] = index
		}
	}
	require.NoError(t, store.Scan(storage.MakeKey(1), nil, func(key, value []byte) bool {
		if index, isExpected := expected[string(key)]; !isExpected || !bytes.Equal(value, makeValue(index)) {
			t.Fatalf("key %x has %d unexpected bytes after %d batches", key, len(value), batchCount)
		}
		delete(expected, string(key))
		return true
	}))
	if len(expected) > 0 {
		t.Fatalf("%d values are missing after %d batches", len(expected), batchCount)
	}
	return batchCount
}

// disk is a file system with the number of batches that were synced to it.
type disk struct {
	files       *vfs.MemFS
	syncedCount uint64
}

// runUntilPowerLoss checks the store on initial and continues its workload. It returns what a power loss
// leaves at a random file operation: in Open, a log rotation, a flush or a compaction.
func runUntilPowerLoss(t *testing.T, initial disk, profile storage.Profile, random *rand.Rand) disk {
	crash := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: rand.New(rand.NewPCG(random.Uint64(), 0))}
	var syncedCount atomic.Uint64
	var remainingOperations atomic.Int64
	syncedCount.Store(initial.syncedCount)
	remainingOperations.Store(1 + random.Int64N(150))
	crashed := make(chan disk, 1)
	files := vfs.WithLogging(initial.files, func(format string, arguments ...any) {
		// Syncs of the log would outnumber all other operations.
		operation := fmt.Sprintf(format, arguments...)
		isCounted := !strings.HasPrefix(operation, "read") && !strings.HasPrefix(operation, "sync-")
		if isCounted && remainingOperations.Add(-1) == 0 {
			count := syncedCount.Load()
			crashed <- disk{initial.files.CrashClone(crash), count}
		}
	})
	store, err := openOnFS(files, "batches", profile, slog.Default(), nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	// A holder signs again for a batch that it finds at its start, so that batch must be durable too.
	syncedCount.Store(checkWorkloadPrefix(t, store, initial.syncedCount))
	for index := syncedCount.Load(); len(crashed) == 0; index++ {
		if require.NoError(t, store.Apply(makeWorkloadBatch(index))); random.IntN(4) == 0 {
			require.NoError(t, store.Sync())
			syncedCount.Store(index + 1)
		}
	}
	return <-crashed
}

// The change from storage.Small to storage.Spool, which raises Pebble's format version, is a collector's upgrade.
func TestSyncedBatchesSurvivePowerLoss(t *testing.T) {
	for seed := range *seedCount {
		random, current := rand.New(rand.NewPCG(seed, 0)), disk{files: vfs.NewCrashableMem()}
		for _, profile := range []storage.Profile{storage.Small, storage.Small, storage.Spool, storage.Spool, storage.Spool, storage.Spool, storage.Small, storage.Bulk, storage.Spool} {
			current = runUntilPowerLoss(t, current, profile, random)
		}
	}
}

// Each Open replaces the manifest. The clones keep random subsets of the unsynced directory entries.
func TestStoreOpensAfterPowerLossDuringMarkerMove(t *testing.T) {
	files, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(0, 0))
	var clones []*vfs.MemFS
	for index, profile := range []storage.Profile{storage.Small, storage.Spool} {
		store, err := openOnFS(vfs.WithLogging(files, func(format string, arguments ...any) {
			if index > 0 && strings.Contains(fmt.Sprintf(format, arguments...), markerPrefix) {
				for range 8 {
					clones = append(clones, files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
			}
		}), "batches", profile, slog.Default(), nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(store.Apply(makeWorkloadBatch(uint64(index))), store.Sync(), store.Close()))
	}
	if len(clones) == 0 {
		t.Fatalf("no operation on a file with prefix %q, expected a marker move", markerPrefix)
	}
	for _, clone := range clones {
		store, err := openOnFS(clone, "batches", storage.Spool, slog.Default(), nil)
		require.NoError(t, err)
		checkWorkloadPrefix(t, store, 1)
		require.NoError(t, store.Close())
	}
}
