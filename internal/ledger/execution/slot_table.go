package execution

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/state"
)

// slotSeed keeps senders from choosing keys that collide. It never affects a result.
var slotSeed = maphash.MakeSeed()

// slotTable finds the slot of a key by open addressing, so that cores can fill it without a lock.
type slotTable struct {
	// entries has a power of two as its length.
	entries []atomic.Pointer[slot]
}

// reset removes all slots and makes space for slotCount.
func (t *slotTable) reset(slotCount int) {
	if size := 1 << bits.Len(uint(slotCount+slotCount/4)); size <= cap(t.entries) {
		t.entries = t.entries[:size]
		clear(t.entries)
	} else {
		t.entries = make([]atomic.Pointer[slot], size)
	}
}

// reserveSlots makes space for a total of slotCount. It excludes every other method.
func (t *slotTable) reserveSlots(slotCount int) {
	if slotCount+slotCount/4 < len(t.entries) {
		return
	}
	previous := t.entries
	t.entries = nil
	t.reset(slotCount)
	for index := range previous {
		if existing := previous[index].Load(); existing != nil {
			t.findOrAddSlot(&existing.key, func() *slot { return existing })
		}
	}
}

// findOrAddSlot returns the slot of key. If there is none, it tries to add the result of makeSlot, which it may call
// repeatedly. It is safe for concurrent use, while the table has space.
func (t *slotTable) findOrAddSlot(key *state.Key, makeSlot func() *slot) *slot {
	for index := maphash.Bytes(slotSeed, key[:]); ; index++ {
		entry := &t.entries[index&uint64(len(t.entries)-1)]
		if entry.Load() == nil {
			entry.CompareAndSwap(nil, makeSlot())
		}
		if existing := entry.Load(); existing.key.Equal(key) {
			return existing
		}
	}
}

// findSlot returns the slot of key, or nil.
func (t *slotTable) findSlot(key *state.Key) *slot {
	for index := maphash.Bytes(slotSeed, key[:]); ; index++ {
		if existing := t.entries[index&uint64(len(t.entries)-1)].Load(); existing == nil || existing.key.Equal(key) {
			return existing
		}
	}
}
