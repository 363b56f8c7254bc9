package pebblestore

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

// The workload is that of a collector: the keys of concurrent authors overlap, and the oldest expire.
func TestSpoolWritesEachValueToOneTable(t *testing.T) {
	const valueCount, valuesPerHeight, lifetime = 4000, 12, 200
	store, err := Open(t.TempDir(), storage.Spool, slog.Default(), nil)
	require.NoError(t, err)
	random, value := rand.New(rand.NewPCG(1, 0)), make([]byte, 18_000)
	for index := range uint64(valueCount) {
		var batch storage.Batch
		height := index / valuesPerHeight
		batch.Set(storage.MakeKey(1, height+lifetime-random.Uint64N(8), random.Uint64()), value)
		if index%(20*valuesPerHeight) == 0 {
			batch.DeleteRange(storage.MakeKey(1), storage.MakeKey(1, height))
		}
		require.NoError(t, store.Apply(&batch))
	}
	require.NoError(t, store.db.Flush())
	metrics := store.db.Metrics()
	var compactedBytes uint64
	for _, level := range metrics.Levels {
		// Pebble includes flushed blob files in BlobBytesCompacted.
		compactedBytes += level.TableBytesCompacted + level.BlobBytesCompacted - level.BlobBytesFlushed
	}
	if limit := uint64(valueCount * len(value) / 20); compactedBytes > limit || metrics.Flush.Count > 30 {
		t.Errorf("compactedBytes=%d after %d flushes, expected at most %d and 30", compactedBytes, metrics.Flush.Count, limit)
	}
	require.NoError(t, store.Close())
}

func TestSpoolOpensStoreOfSmallProfile(t *testing.T) {
	directory, value := t.TempDir(), bytes.Repeat([]byte{7}, 18_000)
	for index, profile := range []storage.Profile{storage.Small, storage.Spool, storage.Spool} {
		store, err := Open(directory, profile, slog.Default(), nil)
		require.NoError(t, err)
		for earlier := range uint64(index) {
			if actual, _, err := store.Get(storage.MakeKey(1, earlier)); err != nil || !bytes.Equal(actual, value) {
				t.Errorf("Get of value %d returned %d bytes and %v, expected the stored value", earlier, len(actual), err)
			}
		}
		var batch storage.Batch
		batch.Set(storage.MakeKey(1, uint64(index)), value)
		require.NoError(t, errors.Join(store.Apply(&batch), store.db.Flush(), store.Close()))
	}
}
