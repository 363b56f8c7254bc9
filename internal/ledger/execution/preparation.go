package execution

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// PrepareBlock starts the execution of the child of the current block, as far as that needs neither a run nor the
// write lock. It never affects a result, and has no effect unless the next Execute has the same arguments.
func (e *Engine) PrepareBlock(block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch) {
	b := e.newBlockExecution(block, voided, batches)
	getChunks := sync.OnceValues(func() ([]*chunkExecution, *transition) {
		chunks := b.parseChunks(e.speculator.attachFinished)
		// The runs name further keys to load.
		if slices.ContainsFunc(chunks, (*chunkExecution).hasUncheckedTransaction) {
			return chunks, nil
		}
		return chunks, newTransition(b.application, b.committee, block.Header.Height, block.Header.TimeMs, chunks, nil)
	})
	if b.getChunks, e.prepared = getChunks, b; e.current != nil {
		e.current.child.Store(b)
	}
	e.env.Go(func() { getChunks() }, nil)
}

func (e *chunkExecution) hasUncheckedTransaction() bool {
	for index := range e.transactions {
		if !e.transactions[index].isChecked {
			return true
		}
	}
	return false
}

// loadBlock sets transition, with the results that speculation has so far, unless the state is not the parent's.
// With base, the state must be that of the parent of base instead.
func (b *blockExecution) loadBlock() {
	e := b.engine
	var chunks []*chunkExecution
	var t *transition
	if b.getChunks == nil {
		chunks = b.parseChunks(e.speculator.attachFinished)
	} else if chunks, t = b.getChunks(); t == nil {
		parallel.ForEach(len(chunks), func(index int) { e.speculator.attachFinished(chunks[index]) })
	}
	b.getChunks = nil
	prefetchChunks(&e.config, chunks) // Speculation has loaded the pages, unless it skipped a batch.
	load := func(source leafSource) {
		if t == nil {
			t = newTransition(b.application, b.committee, b.block.Header.Height, b.block.Header.TimeMs, chunks, source)
		} else {
			t.loadState(source)
		}
		b.transition, b.horizonBudget, b.summaries = t, len(t.positions), make([]chunkSummary, len(chunks))
	}
	if b.base == nil {
		b.readParentState(func(trie *state.Trie) { load(trie.GetMany) })
		return
	}
	b.base.readParentState(func(trie *state.Trie) {
		load(func(keys []state.Key, leaves []state.Leaf) {
			trie.GetMany(keys, leaves)
			for index := range keys {
				if committed := b.base.transition.table.findSlot(&keys[index]); committed != nil {
					leaves[index] = committed.old
				}
			}
		})
	})
}

// loadChild loads the prepared child of b, which is committed but not applied, and returns it or nil.
func (b *blockExecution) loadChild() *blockExecution {
	child := b.child.Swap(nil)
	if child == nil {
		return nil
	}
	child.base = b
	if child.loadBlock(); child.transition == nil {
		return nil
	}
	return child
}

// startEarlyCommit commits b, the result of loadChild, while base is applied. It stops at the first missing run.
func (b *blockExecution) startEarlyCommit() {
	b.isPassRunning = true
	b.engine.metrics.overlappedBlocks.Inc()
	b.engine.env.Go(func() {
		t := b.transition
		t.source = b.copyBaseLeaves
		// A migration seeks in the trie.
		if !contract.HasMigration(b.committee) || contract.IsMigrationFinished(t.getSlot(contract.MakeMigrationKey()).value) {
			b.commitAndSummarize()
		}
	}, func() {
		if b.isPassRunning = false; b.engine.current == b {
			b.startPass()
		}
	})
}

// copyBaseLeaves is the leafSource of the state after base. base writes no key without a slot, so the trie has the
// same leaf for such a key before and after it.
func (b *blockExecution) copyBaseLeaves(keys []state.Key, leaves []state.Leaf) {
	base := b.base
	for index := range keys {
		if committed := base.transition.table.findSlot(&keys[index]); committed != nil {
			leaves[index] = committed.old
			continue
		}
		leaves[index] = state.Leaf{}
		b.engine.config.State.Read(func(trie *state.Trie) {
			if root := trie.Root(); root == base.parent.StateRoot || base.hasEndRoot(root) {
				leaves[index] = trie.Get(keys[index])
				leaves[index].Value = slices.Clone(leaves[index].Value)
			} else {
				b.hasWrongLeaf = true
			}
		})
	}
}

func (b *blockExecution) hasEndRoot(root protocol.Hash) bool {
	return b.endRoot != nil && *b.endRoot == root
}

// detachBase discards the transition that was loaded from base, unless it has seen only the state of parent.
func (b *blockExecution) detachBase() {
	if b.base != nil && (b.hasWrongLeaf || !b.base.hasEndRoot(b.parent.StateRoot)) {
		b.transition = nil
	}
	b.base = nil
}
