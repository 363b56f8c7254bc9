package state

import (
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

// allocator assigns runs of slots, and reuses a freed run for the next request of the same size.
// It is safe for concurrent use, and takes no lock while nothing is free.
type allocator struct {
	_         cpu.CacheLinePad // Keeps the counters apart from the page tables, which all cores read.
	usedCount atomic.Int64     // Slots ever assigned.
	freeCount atomic.Int64     // Runs in freeRuns.
	mutex     sync.Mutex
	freeRuns  map[int][]int32 // First slots by run size. Guarded by mutex.
	_         cpu.CacheLinePad
}

// allocateRun returns the first of size consecutive slots.
func (a *allocator) allocateRun(size int) int32 {
	if a.freeCount.Load() > 0 {
		if slot, found := a.reuseRun(size); found {
			return slot
		}
	}
	end := a.usedCount.Add(int64(size))
	if end >= math.MaxInt32 {
		panic(fmt.Sprintf("allocate trie node: usedCount=%d exceeds the limit %d", end, math.MaxInt32-1))
	}
	return int32(end) - int32(size)
}

func (a *allocator) reuseRun(size int) (slot int32, found bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	runs := a.freeRuns[size]
	if len(runs) == 0 {
		return 0, false
	}
	a.freeRuns[size] = runs[:len(runs)-1]
	a.freeCount.Add(-1)
	return runs[len(runs)-1], true
}

func (a *allocator) freeRun(slot int32, size int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.freeRuns == nil {
		a.freeRuns = make(map[int][]int32)
	}
	a.freeRuns[size] = append(a.freeRuns[size], slot)
	a.freeCount.Add(1)
}
