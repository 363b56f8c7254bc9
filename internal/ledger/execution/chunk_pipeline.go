package execution

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/ledger/state"
)

// chunkPipeline summarizes and applies committed chunks on other cores while the commit continues. Its owner holds
// the write lock of the state.
type chunkPipeline struct {
	builder *outputBuilder
	running sync.WaitGroup
	// trieMutex guards builder, and so the trie.
	trieMutex sync.Mutex

	// mutex guards the remaining fields.
	mutex sync.Mutex
	// isSummarized is indexed by chunk, and true for the first readyCount.
	isSummarized []bool
	readyCount   int
	isApplying   bool
}

// hasAllResults reports whether no uncommitted transaction waits for a task, or is known to need one.
func (t *transition) hasAllResults() bool {
	return !slices.ContainsFunc(t.positions[t.committedCount:], func(at position) bool {
		tx := at.transaction
		return !tx.isChecked || tx.isInFlight || tx.IsCostly || tx.steps != nil
	})
}

// commitAndApply commits the remaining transactions and applies the block, both at once. If a run is missing, it
// returns nil with the state unchanged, and the transition keeps its progress.
func (b *blockExecution) commitAndApply() *Output {
	e, t := b.engine, b.transition
	return b.advanceParentState(func(builder *outputBuilder) *Output {
		p := &chunkPipeline{builder: builder, isSummarized: make([]bool, len(t.chunks))}
		// Only the first chunk of a block seeks, so the trie is still the parent's then.
		t.source, t.seek = p.copyLeaves, builder.trie.Seek
		t.onChunkCommitted = func(index int) {
			p.running.Go(func() {
				b.summarizeChunk(index)
				p.mutex.Lock()
				p.isSummarized[index] = true
				p.mutex.Unlock()
				p.applyReadyChunks()
			})
		}
		// Earlier passes have summarized the chunks that they committed.
		for index, chunk := range t.chunks {
			p.isSummarized[index] = len(chunk.outcomes) == len(chunk.transactions)
		}
		if t.committedCount > 0 {
			p.running.Go(p.applyReadyChunks)
		}
		if !t.commitPrefix() {
			p.running.Wait()
			if builder.appliedCount > 0 {
				e.metrics.revertedBlocks.Inc()
			}
			builder.revertChunks()
			return nil
		}
		e.observeSince(e.metrics.validation, b.startTime)
		defer e.observeSince(e.metrics.merkleUpdate, e.env.Now())
		e.speculator.visitSpeculations(t, e.speculator.detachPredictions)
		e.metrics.reruns.Add(float64(t.countReruns()))
		p.running.Wait()
		return builder.buildOutput()
	})
}

// applyReadyChunks applies chunks until the next one has no summary, unless another goroutine does so. A slower trie
// thus gets more chunks at once.
func (p *chunkPipeline) applyReadyChunks() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.readyCount < len(p.isSummarized) && p.isSummarized[p.readyCount] {
		p.readyCount++
	}
	for !p.isApplying && p.builder.appliedCount < p.readyCount {
		endIndex := p.readyCount
		p.isApplying = true
		p.mutex.Unlock()
		p.trieMutex.Lock()
		p.builder.applyChunks(endIndex)
		p.trieMutex.Unlock()
		p.mutex.Lock()
		p.isApplying = false
	}
}

// copyLeaves is the leafSource of the commit. It asks only for keys without a slot, which no chunk has written, so
// their leaves are still the parent's.
func (p *chunkPipeline) copyLeaves(keys []state.Key, leaves []state.Leaf) {
	p.trieMutex.Lock()
	defer p.trieMutex.Unlock()
	p.builder.trie.GetMany(keys, leaves)
	for index := range leaves {
		leaves[index].Value = slices.Clone(leaves[index].Value)
	}
}
