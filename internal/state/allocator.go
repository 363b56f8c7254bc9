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
	_         cpu.CacheLinePad // Keeps the counters apart from the segment tables, which all cores read.
	usedCount atomic.Int64     // Slots ever assigned.
	freeCount atomic.Int64     // Slots in freeSlots.
	mutex     sync.Mutex
	freeSlots [][]int32 // The first slots of the free runs, by run size. Guarded by mutex.
	// grow, if not nil, is called under mutex to raise capacity to at least count. It returns the new one.
	grow     func(count int) int
	capacity atomic.Int64
	_        cpu.CacheLinePad
}

// run is size consecutive slots.
type run struct{ slot, size int32 }

// allocateRun returns the first of size consecutive slots.
func (a *allocator) allocateRun(size int) int32 {
	if a.freeCount.Load() == 0 {
		return a.extendSlots(size)
	}
	runs := [...]run{{size: int32(size)}}
	a.allocateRuns(runs[:])
	return runs[0].slot
}

// allocateRuns sets the slot of each of runs.
func (a *allocator) allocateRuns(runs []run) {
	const unassigned = -1
	reusedCount, missingCount := 0, 0
	a.mutex.Lock()
	for index := range runs {
		next := &runs[index]
		if size := int(next.size); size < len(a.freeSlots) && len(a.freeSlots[size]) > 0 {
			last := len(a.freeSlots[size]) - 1
			next.slot, a.freeSlots[size], reusedCount = a.freeSlots[size][last], a.freeSlots[size][:last], reusedCount+size
		} else {
			next.slot, missingCount = unassigned, missingCount+size
		}
	}
	a.freeCount.Add(-int64(reusedCount))
	a.mutex.Unlock()
	if missingCount == 0 {
		return
	}
	slot := a.extendSlots(missingCount)
	for index := range runs {
		if next := &runs[index]; next.slot == unassigned {
			next.slot, slot = slot, slot+next.size
		}
	}
}

// extendSlots returns the first of count slots that were never assigned.
func (a *allocator) extendSlots(count int) int32 {
	end := a.usedCount.Add(int64(count))
	if end >= math.MaxInt32 {
		panic(fmt.Sprintf("allocate trie node: usedCount=%d exceeds the limit %d", end, math.MaxInt32-1))
	}
	if a.grow != nil && end > a.capacity.Load() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.capacity.Store(int64(a.grow(int(end))))
	}
	return int32(end) - int32(count)
}

// freeRuns frees runs in reverse, so that equal requests get them back in the same order.
func (a *allocator) freeRuns(runs ...run) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	slotCount := 0
	for index := len(runs) - 1; index >= 0; index-- {
		size := int(runs[index].size)
		for len(a.freeSlots) <= size {
			a.freeSlots = append(a.freeSlots, nil)
		}
		a.freeSlots[size], slotCount = append(a.freeSlots[size], runs[index].slot), slotCount+size
	}
	a.freeCount.Add(int64(slotCount))
}

// countLiveSlots returns the number of slots that are assigned and not free.
func (a *allocator) countLiveSlots() int64 { return a.usedCount.Load() - a.freeCount.Load() }
