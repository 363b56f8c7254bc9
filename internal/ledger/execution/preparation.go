package execution

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// preparedBlock is the work on a block that needs no state.
type preparedBlock struct {
	blockID protocol.Hash
	voided  bitmap.Bitmap
	// getChunks does that work, or waits for it. The transition has no source, and is nil if a speculation was unfinished.
	getChunks func() ([]*chunkExecution, *transition)
}

// PrepareBlock starts the part of Execute that needs no state, so that it overlaps the current block. It never affects a
// result, and has no effect unless the next Execute has the same arguments.
func (e *Engine) PrepareBlock(block *protocol.Block, voided bitmap.Bitmap, batches []protocol.Batch) {
	input := &blockInput{application: e.config.Application, committee: e.config.Committee, block: block, voided: voided, batches: batches}
	getChunks := sync.OnceValues(func() ([]*chunkExecution, *transition) {
		chunks := input.parseChunks(e.speculator.attachFinished)
		// The runs name further keys to load.
		if slices.ContainsFunc(chunks, (*chunkExecution).hasUncheckedTransaction) {
			return chunks, nil
		}
		return chunks, newTransition(input.application, input.committee, block.Header.Height, block.Header.TimeMs, chunks, nil)
	})
	e.prepared = &preparedBlock{blockID: block.Header.ComputeID(), voided: voided, getChunks: getChunks}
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
func (b *blockExecution) loadBlock() {
	e := b.engine
	var chunks []*chunkExecution
	var t *transition
	if b.prepared == nil {
		chunks = b.parseChunks(e.speculator.attachFinished)
	} else if chunks, t = b.prepared.getChunks(); t == nil {
		parallel.ForEach(len(chunks), func(index int) { e.speculator.attachFinished(chunks[index]) })
	}
	prefetchChunks(&e.config, chunks) // Speculation has loaded the pages, unless it skipped a batch.
	isParent := b.readParentState(func(trie *state.Trie) {
		if t == nil {
			t = b.startTransition(chunks, trie)
		} else {
			t.loadState(trie.GetMany)
		}
	})
	if isParent {
		b.transition, b.horizonBudget, b.summaries = t, len(t.positions), make([]chunkSummary, len(chunks))
		e.speculator.attachBlock(t)
	}
}
