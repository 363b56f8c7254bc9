package state

import (
	"math"
	"sync"
	"sync/atomic"
)

// A slabGrower keeps 1/headroomDivisor of the used slots ready, and at most maxHeadroomBytes.
const headroomDivisor, maxHeadroomBytes = 4, 32 << 20

// slabGrower extends the slabs of an allocator in the background, before their slots are needed. A virtual
// machine can take 5 ms to back a megabyte, and all executors reach the end of a segment in the same block.
// It is safe for concurrent use.
type slabGrower struct {
	slotBytes int64
	// grow is called under mutex to raise capacity to at least count. It returns the new one.
	grow           func(count int) int
	mutex          sync.Mutex
	capacity       atomic.Int64
	isGrowingAhead atomic.Bool
}

// requireSlots returns once the slabs hold count slots.
func (g *slabGrower) requireSlots(count int64) {
	if count > g.capacity.Load() {
		g.raiseCapacity(count)
	}
	count = min(count+min(count/headroomDivisor, maxHeadroomBytes/g.slotBytes), math.MaxInt32)
	if count > g.capacity.Load() && g.isGrowingAhead.CompareAndSwap(false, true) {
		go func() {
			g.raiseCapacity(count)
			g.isGrowingAhead.Store(false)
		}()
	}
}

// growTowards adds one segment, unless the slabs hold count slots.
func (g *slabGrower) growTowards(count int64) (hasGrown bool) {
	capacity := g.capacity.Load()
	if capacity < count {
		g.raiseCapacity(capacity + 1)
	}
	return capacity < count
}

func (g *slabGrower) raiseCapacity(count int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.capacity.Store(int64(g.grow(int(count))))
}
