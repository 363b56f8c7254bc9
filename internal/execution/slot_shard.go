package execution

import (
	"slices"

	"github.com/remint/remint/internal/state"
)

// leafSource sets leaves[i] to the leaf of keys[i], as state.Trie.GetMany does. Calls may be concurrent.
type leafSource func(keys []state.Key, leaves []state.Leaf)

// slotShard holds the slots of a subset of the keys, so that cores can fill a workingSet in parallel.
type slotShard struct {
	slots     map[state.Key]*slot
	freeSlots []slot
	unloaded  []*slot
	arena     arena
	// keys and leaves are the buffers of loadSlots.
	keys   []state.Key
	leaves []state.Leaf
}

// declareSlot returns the slot of key, which has no value until loadSlots.
func (s *slotShard) declareSlot(key state.Key) *slot {
	declared := s.slots[key]
	if declared == nil {
		if len(s.freeSlots) == 0 {
			s.freeSlots = make([]slot, 128)
		}
		declared, s.freeSlots = &s.freeSlots[0], s.freeSlots[1:]
		declared.key = key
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
