//go:build cgo && !race

package pebblestore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func measureResidentBytes(t *testing.T) int64 {
	debug.FreeOSMemory()
	content, err := os.ReadFile("/proc/self/statm")
	require.NoError(t, err)
	var virtualPages, residentPages int64
	_, err = fmt.Sscan(string(content), &virtualPages, &residentPages)
	require.NoError(t, err)
	return residentPages * int64(os.Getpagesize())
}

func TestThreadsReuseTheMemoryOfEvictedBlocks(t *testing.T) {
	const valueCount, valuesPerBatch, threadCount, readsPerThread = 200_000, 1000, 8, 4000
	store, err := Open(t.TempDir(), storage.Bulk, slog.Default(), nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	value := make([]byte, 800)
	for first := uint64(0); first < valueCount; first += valuesPerBatch {
		var batch storage.Batch
		for offset := range uint64(valuesPerBatch) {
			batch.Set(storage.MakeKey(1, first+offset), value)
		}
		require.NoError(t, store.Apply(&batch))
	}
	require.NoError(t, store.db.Flush())
	initialBytes, random, results := measureResidentBytes(t), rand.New(rand.NewPCG(1, 0)), make(chan error)
	for range threadCount {
		go func() {
			runtime.LockOSThread()
			var err error
			for count := 0; count < readsPerThread && err == nil; count++ {
				_, _, err = store.Get(storage.MakeKey(1, random.Uint64N(valueCount)))
			}
			results <- err
			<-t.Context().Done() // The next goroutine must get another thread.
		}()
		require.NoError(t, <-results)
	}
	require.Less(t, measureResidentBytes(t)-initialBytes, store.options.CacheSize*5/4, "growth of the resident memory in bytes")
}
