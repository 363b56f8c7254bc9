package storage_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

func openPebble(t testing.TB, directory string, profile storage.Profile) *pebblestore.Pebble {
	store, err := pebblestore.Open(directory, profile, slog.Default(), nil)
	require.NoError(t, err)
	return store
}

func listEntries(t *testing.T, scan func(start, end []byte, visit func(key, value []byte) bool) error, start, end []byte, limit int) (entries []string) {
	require.NoError(t, scan(start, end, func(key, value []byte) bool {
		entries = append(entries, string(key)+"="+string(value))
		return len(entries) < limit
	}))
	return entries
}

func drawKey(random *rand.Rand) []byte { return storage.MakeKey(1, random.Uint64N(40)) }

func drawBatch(random *rand.Rand) *storage.Batch {
	var batch storage.Batch
	for range random.IntN(6) {
		switch random.IntN(12) {
		case 0:
			batch.DeleteRange(drawKey(random), drawKey(random))
		case 1, 2:
			batch.Delete(drawKey(random))
		case 3, 4, 5:
			batch.Append(drawKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, 30*random.IntN(4)))
		default:
			batch.Set(drawKey(random), bytes.Repeat([]byte{byte(random.Uint32())}, 700*random.IntN(4)))
		}
	}
	return &batch
}

func requireSameReads(t *testing.T, random *rand.Rand, actual, expected storage.Store) {
	t.Helper()
	start, end, limit := drawKey(random), drawKey(random), 1+random.IntN(40)
	actualValue, actualFound, err := actual.Get(start)
	require.NoError(t, err)
	expectedValue, expectedFound, _ := expected.Get(start)
	if actualFound != expectedFound || !bytes.Equal(actualValue, expectedValue) {
		t.Fatalf("Get(%x) differs", start)
	}
	for _, bounds := range [][2][]byte{{start, end}, {start, nil}, {nil, end}, {nil, nil}} {
		start, end := bounds[0], bounds[1]
		if !slices.Equal(listEntries(t, actual.Scan, start, end, limit), listEntries(t, expected.Scan, start, end, limit)) ||
			!slices.Equal(listEntries(t, actual.ScanReverse, start, end, limit), listEntries(t, expected.ScanReverse, start, end, limit)) {
			t.Fatalf("scans of [%x, %x) with limit %d differ", start, end, limit)
		}
	}
}

func TestPebbleMatchesMemoryAcrossReopening(t *testing.T) {
	for _, profile := range []storage.Profile{storage.Small, storage.Bulk, storage.Index, storage.Spool, storage.Pages} {
		directory, memory, random := t.TempDir(), storage.NewMemory(), rand.New(rand.NewPCG(uint64(profile), 0))
		for range 4 {
			store := openPebble(t, directory, profile)
			for range 100 {
				requireSameReads(t, random, store, memory)
				batch := drawBatch(random)
				require.NoError(t, errors.Join(store.Apply(batch), memory.Apply(batch)))
			}
			var sorted storage.Batch
			for index := random.Uint64N(8); index < 40; index += 1 + random.Uint64N(8) {
				sorted.Set(storage.MakeKey(1, index), []byte{byte(random.Uint32())})
			}
			require.NoError(t, errors.Join(store.Ingest(&sorted), memory.Ingest(&sorted), store.Sync(), store.Close()))
			if _, _, err := store.Get([]byte{1}); !errors.Is(err, storage.ErrClosed) {
				t.Fatalf("Get after Close returned %v, expected ErrClosed", err)
			}
		}
	}
}

func TestOpenRejectsOtherFormat(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "format-2"), 0o700))
	if _, err := pebblestore.Open(directory, storage.Small, slog.Default(), nil); !errors.Is(err, pebblestore.ErrUnsupportedFormat) {
		t.Fatalf("Open returned %v, expected ErrUnsupportedFormat", err)
	}
}

func TestCrashKeepsSyncedBatchesAndPrefixOfOthers(t *testing.T) {
	const batchCount, syncedCount = 8, 3
	lossCount := 0
	for seed := range uint64(100) {
		store, random := storage.NewMemory(), rand.New(rand.NewPCG(seed, 0))
		var states []string
		var finishSync func() error
		for count := 1; count <= batchCount; count++ {
			require.NoError(t, store.Apply(drawBatch(random)))
			states = append(states, fmt.Sprint(listEntries(t, store.Scan, nil, nil, 100)))
			if count == syncedCount {
				finishSync = store.BeginSync()
			}
		}
		require.NoError(t, finishSync())
		clone := store.Clone()
		store.Crash(random)
		state := fmt.Sprint(listEntries(t, store.Scan, nil, nil, 100))
		if !slices.Contains(states[syncedCount-1:], state) {
			t.Fatalf("seed=%d: state after Crash is not a prefix that includes the synced batches", seed)
		}
		if state != states[batchCount-1] {
			lossCount++
		}
		if fmt.Sprint(listEntries(t, clone.Scan, nil, nil, 100)) != states[batchCount-1] {
			t.Fatalf("seed=%d: Crash changed a clone", seed)
		}
	}
	if lossCount == 0 {
		t.Fatal("no Crash lost a batch")
	}
}
