package execution

import (
	"slices"

	"github.com/remint/remint/internal/ledger/state"
)

const slotsPerBlock = 32

// leafSource sets leaves[i] to the leaf of keys[i], as state.Trie.GetMany does. Calls may be concurrent.
type leafSource func(keys []state.Key, leaves []state.Leaf)

// slotLoader allocates and loads the slots that one core adds to a slotTable.
type slotLoader struct {
	// The first slotCount elements of blocks are in the table.
	blocks    []*[slotsPerBlock]slot
	slotCount int
	unloaded  []*slot
	arena     arena
	// keys and leaves are the buffers of loadSlots.
	keys   []state.Key
	leaves []state.Leaf
}

// reset makes the memory of all slots available for new ones.
func (s *slotLoader) reset() { s.slotCount, s.arena = 0, arena{} }

// declareSlot returns the slot of key in table. It has no value until the loader that added it has
// called loadSlots.
func (s *slotLoader) declareSlot(table *slotTable, key state.Key) *slot {
	if s.slotCount == len(s.blocks)*slotsPerBlock {
		s.blocks = append(s.blocks, new([slotsPerBlock]slot))
	}
	unused := &s.blocks[s.slotCount/slotsPerBlock][s.slotCount%slotsPerBlock]
	declared := table.findOrAddSlot(&key, func() *slot {
		*unused = slot{key: key}
		return unused
	})
	if declared == unused {
		s.slotCount, s.unloaded = s.slotCount+1, append(s.unloaded, declared)
	}
	return declared
}

// loadSlots copies the leaves of the declared slots from source, unless that is nil.
func (s *slotLoader) loadSlots(source leafSource) {
	if len(s.unloaded) == 0 || source == nil {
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
