package launch

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// Two of heapFillInterval are less than the 2 minutes after which the runtime collects a heap that is not
	// full, and then releases the unused part.
	heapFillInterval = 50 * time.Second
	// heapFillBytes is the size of each allocation of fillHeap.
	heapFillBytes = 256 << 10
)

// keepHeapResident fills the heap at once, and after each heapFillInterval without a collection, until ctx ends.
// A virtual machine can take 5 ms to back each new megabyte, which a step in the load must not wait for.
// journal/resident-heap.md has the measurements.
func keepHeapResident(ctx context.Context, role peer.Role) {
	if budget := runtimeBudgets[role]; budget.maxGarbageBytes+budget.reservedGarbageBytes == 0 || os.Getenv("GOGC") != "" {
		return
	}
	for collectionCount := countCollections(); ; {
		if countCollections() == collectionCount {
			fillHeap()
		}
		collectionCount = countCollections()
		select {
		case <-ctx.Done():
			return
		case <-time.After(heapFillInterval):
		}
	}
}

// fillHeap writes garbage until the heap reaches its goal or is collected.
func fillHeap() {
	runtime.GC() // The goal of the last collection does not include what has become live since.
	collectionCount, goalBytes := countCollections(), readRuntimeMetric("/gc/heap/goal:bytes")
	for countCollections() == collectionCount && readRuntimeMetric("/memory/classes/heap/objects:bytes") < goalBytes {
		pages := make([]byte, heapFillBytes)
		for offset := 0; offset < len(pages); offset += os.Getpagesize() {
			pages[offset] = 1
		}
	}
}

func countCollections() uint64 { return readRuntimeMetric("/gc/cycles/total:gc-cycles") }

func readRuntimeMetric(name string) uint64 {
	samples := []metrics.Sample{{Name: name}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
