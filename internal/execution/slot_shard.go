package execution

import (
	"slices"

	"github.com/remint/remint/internal/state"
)

const slotsPerBlock = 128

// leafSource sets leaves[i] to the leaf of keys[i], as state.Trie.GetMany does. Calls may be concurrent.
type leafSource func(keys []state.Key, leaves []state.Leaf)

// slotShard holds the slots of a subset of the keys, so that cores can fill a workingSet in parallel.
type slotShard struct {
	// slots points into the first len(slots) elements of blocks.
	slots    map[state.Key]*slot
	blocks   []*[slotsPerBlock]slot
	unloaded []*slot
	arena    arena
	// keys and leaves are the buffers of loadSlots.
	keys   []state.Key
	leaves []state.Leaf
}

// reset removes all slots. slotCount is the expected number of new ones.
func (s *slotShard) reset(slotCount int) {
	if clear(s.slots); s.slots == nil {
		s.slots = make(map[state.Key]*slot, slotCount)
	}
	s.arena = arena{}
}

// declareSlot returns the slot of key, which has no value until loadSlots.
func (s *slotShard) declareSlot(key state.Key) *slot {
	declared := s.slots[key]
	if declared == nil {
		index := len(s.slots)
		if index == len(s.blocks)*slotsPerBlock {
			s.blocks = append(s.blocks, new([slotsPerBlock]slot))
		}
		declared = &s.blocks[index/slotsPerBlock][index%slotsPerBlock]
		*declared = slot{key: key}
		s.slots[key], s.unloaded = declared, append(s.unloaded, declared)
	}
	return declared
}

// loadSlots copies the leaves of the declared slots from source.
func (s *slotShard) loadSlots(source leafSource) {
	if len(s.unloaded) == 0 {
		return
	}
	s.keys = slices.Grow(s.keys[:0], len(s.unloaded))
	for _, declared := range s.unloaded {
		s.keys = append(s.keys, declared.key)
	}
	s.leaves = slices.Grow(s.leaves[:0], len(s.keys))[:len(s.keys)]
	source(s.keys, s.leaves)
	for index, declared := range s.unloaded {
		declared.value = s.arena.copyValue(s.leaves[index].Value)
		declared.old = state.Leaf{Value: declared.value, Height: s.leaves[index].Height}
	}
	s.unloaded = s.unloaded[:0]
}
