package execution

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// version is the part of a slot that the journal restores.
type version struct {
	value []byte
	depth keyDepth
	// unchangedCount counts the executed transactions since the last write that may have written
	// the key and did not, or only amended it.
	unchangedCount int32
	// logRecords, in the slot of the fee pool, counts the admitted operations with WritesLogRecord.
	logRecords chunkCounter
}

// slot is the state of one key during a transition.
type slot struct {
	version
	key state.Key
	// isAccessed is set while the slot is in workingSet.accessed.
	isAccessed bool
	// allocationCount sums the allocationStep of the transactions that have the slot as their allocator.
	allocationCount uint32
	// old is the leaf at the start of the open chunk.
	old      state.Leaf
	conflict conflict
}

type journalEntry struct {
	slot  *slot
	saved version
}

// workingSet holds the keys that a transition uses. Its journal records each access, so that
// tentative changes can be undone and committed ones enter the chunk's proof.
type workingSet struct {
	source leafSource
	table  slotTable
	// loader adds the slots that no chunk declared. declaredCount counts those of the chunks.
	loader        slotLoader
	declaredCount int
	journal       []journalEntry
	accessed      []*slot
	arena         arena
}

// getSlot returns the loaded slot of key.
func (w *workingSet) getSlot(key state.Key) *slot {
	w.table.reserveSlots(w.declaredCount + w.loader.slotCount + 1)
	declared := w.loader.declareSlot(&w.table, key)
	w.loader.loadSlots(w.source)
	return declared
}

// access records that the caller reads or is about to change target, and returns target.
func (w *workingSet) access(target *slot) *slot {
	w.journal = append(w.journal, journalEntry{target, target.version})
	return target
}

// revertValues undoes the changes since the journal had length mark. The accesses remain.
func (w *workingSet) revertValues(mark int) {
	for _, entry := range slices.Backward(w.journal[mark:]) {
		entry.slot.version = entry.saved
	}
}

// rollBack undoes the changes and accesses since the journal had length mark.
func (w *workingSet) rollBack(mark int) {
	w.revertValues(mark)
	w.journal = w.journal[:mark]
}

// commitJournal adds the changes and accesses of the journal to the open chunk.
func (w *workingSet) commitJournal() {
	for index := range w.journal {
		if target := w.journal[index].slot; !target.isAccessed {
			target.isAccessed, w.accessed = true, append(w.accessed, target)
		}
	}
	w.journal = w.journal[:0]
}

// closeChunk returns the keys that the open chunk accessed, unsorted, and opens the next chunk.
// A key that did not change has neither Old nor Value. It reuses the memory of buffer.
func (w *workingSet) closeChunk(height uint64, buffer []protocol.Write) []protocol.Write {
	accesses := slices.Grow(buffer[:0], len(w.accessed))[:len(w.accessed)]
	for index, target := range w.accessed {
		accesses[index], target.isAccessed = protocol.Write{Key: target.key}, false
		if !bytes.Equal(target.value, target.old.Value) {
			accesses[index].Old, accesses[index].Value = target.old, target.value
			if target.old = (state.Leaf{}); len(target.value) > 0 {
				target.old = state.Leaf{Value: target.value, Height: height}
			} else if !target.key.IsDeletable() {
				// contract.Run rejects such a call, so only a defect of a system step gets here.
				panic(fmt.Sprintf("close chunk: key %x is not deletable, but has an empty value", target.key))
			}
		}
	}
	w.accessed = w.accessed[:0]
	return accesses
}

// isChange reports whether access, a result of closeChunk, creates, replaces or deletes its key.
func isChange(access *protocol.Write) bool { return access.Value != nil || access.Old.Exists() }
