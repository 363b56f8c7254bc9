package state

import (
	"fmt"
	"math"
	"math/bits"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"
)

const (
	// Free runs change their size only while 1/freeShareDivisor of the slots or more are free.
	freeShareDivisor = 8
	// maxRunSlots bounds a merged run. It holds several of the longest records, so that splits leave little.
	maxRunSlots = 4 * maxRecordBytes / recordSlotBytes
)

// allocator assigns runs of slots, and reuses a freed run for the next request of the same size. Values
// that grow leave runs of sizes that are no longer requested, which it splits and merges.
// It is safe for concurrent use, and takes no lock while nothing is free.
type allocator struct {
	_         cpu.CacheLinePad // Keeps the counters apart from the segment tables, which all cores read.
	usedCount atomic.Int64     // Slots ever assigned.
	freeCount atomic.Int64     // Slots in freeSlots.
	mutex     sync.Mutex
	freeSlots [][]int32 // The first slots of the free runs, by run size. Guarded by mutex.
	// unmergedCount is the number of slots freed since the last merge. Guarded by mutex.
	unmergedCount int64
	// grower is nil if the owner reserves the slots in advance.
	grower *slabGrower
	_      cpu.CacheLinePad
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
		if size := int(next.size); a.hasFreeRun(size) || a.makeFreeRun(size, a.freeCount.Load()-int64(reusedCount)) {
			next.slot, reusedCount = a.popFreeRun(size), reusedCount+size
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

func (a *allocator) hasFreeRun(size int) bool {
	return size < len(a.freeSlots) && len(a.freeSlots[size]) > 0
}

func (a *allocator) popFreeRun(size int) (slot int32) {
	last := len(a.freeSlots[size]) - 1
	slot, a.freeSlots[size] = a.freeSlots[size][last], a.freeSlots[size][:last]
	return slot
}

func (a *allocator) pushFreeRun(free run) {
	for len(a.freeSlots) <= int(free.size) {
		a.freeSlots = append(a.freeSlots, nil)
	}
	a.freeSlots[free.size] = append(a.freeSlots[free.size], free.slot)
}

// makeFreeRun tries to make a free run of size from the freeCount free slots. A merge visits every
// slot, so it waits until a fixed share of them has been freed since the previous one.
func (a *allocator) makeFreeRun(size int, freeCount int64) bool {
	minCount := a.usedCount.Load()/freeShareDivisor + 1
	switch {
	case freeCount < minCount:
		return false
	case a.splitFreeRun(size):
		return true
	case a.unmergedCount < minCount:
		return false
	}
	a.mergeFreeRuns()
	return a.hasFreeRun(size) || a.splitFreeRun(size)
}

// splitFreeRun cuts a run of size from the shortest free run that is longer, if there is one.
func (a *allocator) splitFreeRun(size int) bool {
	for longerSize := size + 1; longerSize < len(a.freeSlots); longerSize++ {
		if a.hasFreeRun(longerSize) {
			slot := a.popFreeRun(longerSize)
			a.pushFreeRun(run{slot + int32(size), int32(longerSize - size)})
			a.pushFreeRun(run{slot, int32(size)})
			return true
		}
	}
	return false
}

// mergeFreeRuns joins adjacent free runs. At least one slot must be free.
func (a *allocator) mergeFreeRuns() {
	freeBitmap := make([]uint64, a.usedCount.Load()/64+1)
	for size, slots := range a.freeSlots {
		for _, first := range slots {
			for slot, end := int(first), int(first)+size; slot < end; slot = (slot/64 + 1) * 64 {
				freeBitmap[slot/64] |= (1<<(end-slot) - 1) << (slot % 64)
			}
		}
	}
	a.freeSlots, a.unmergedCount = nil, 0
	var merged run
	for index, word := range freeBitmap {
		for ; word != 0; word &= word - 1 {
			slot := int32(64*index + bits.TrailingZeros64(word))
			if merged.size == maxRunSlots || merged.size > 0 && slot != merged.slot+merged.size {
				a.pushFreeRun(merged)
				merged.size = 0
			}
			merged = run{slot - merged.size, merged.size + 1}
		}
	}
	a.pushFreeRun(merged)
}

// extendSlots returns the first of count slots that were never assigned.
func (a *allocator) extendSlots(count int) int32 {
	end := a.usedCount.Add(int64(count))
	if end >= math.MaxInt32 {
		panic(fmt.Sprintf("allocate trie node: usedCount=%d exceeds the limit %d", end, math.MaxInt32-1))
	}
	if a.grower != nil {
		a.grower.requireSlots(end)
	}
	return int32(end) - int32(count)
}

// freeRuns frees runs in reverse, so that equal requests get them back in the same order.
func (a *allocator) freeRuns(runs ...run) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	slotCount := 0
	for index := len(runs) - 1; index >= 0; index-- {
		a.pushFreeRun(runs[index])
		slotCount += int(runs[index].size)
	}
	a.unmergedCount += int64(slotCount)
	a.freeCount.Add(int64(slotCount))
}

// countLiveSlots returns the number of slots that are assigned and not free.
func (a *allocator) countLiveSlots() int64 { return a.usedCount.Load() - a.freeCount.Load() }
