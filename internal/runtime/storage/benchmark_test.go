package storage_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

// BenchmarkApplyAndSync measures one synced batch of each profile's intended workload.
func BenchmarkApplyAndSync(b *testing.B) {
	for _, workload := range []struct {
		name                   string
		profile                storage.Profile
		entryCount, valueBytes int
	}{{"Small", storage.Small, 1, 300}, {"Bulk", storage.Bulk, 4, 32 << 10}, {"Index", storage.Index, 2000, 40}} {
		b.Run(workload.name, func(b *testing.B) {
			store, random := openPebble(b, b.TempDir(), workload.profile), rand.NewChaCha8([32]byte{})
			var latencies []time.Duration
			b.SetBytes(int64(workload.entryCount * workload.valueBytes))
			for b.Loop() {
				var batch storage.Batch
				for index := range workload.entryCount {
					key, value := storage.MakeKey(byte(index), uint64(len(latencies))), make([]byte, workload.valueBytes)
					if workload.profile == storage.Index {
						key = storage.MakeKey(0, random.Uint64(), random.Uint64())
					}
					_, _ = random.Read(value)
					batch.Set(key, value)
				}
				startedAt := time.Now()
				require.NoError(b, errors.Join(store.Apply(&batch), store.Sync()))
				latencies = append(latencies, time.Since(startedAt))
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
			b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
			require.NoError(b, store.Close())
		})
	}
}
