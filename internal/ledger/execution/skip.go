package execution

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// SkipBlock releases the speculations of a sealed block with effects that was applied without Execute.
// They would otherwise fill the memory for speculation until they expire, so an executor that has just
// caught up would run every transaction after its block, and fall behind again.
func (e *Engine) SkipBlock(effects []protocol.ChunkEffects) {
	var batches []protocol.Batch
	for index := range effects {
		batches = append(batches, effects[index].Batches...)
	}
	e.removeSpeculations(batches, stageFinished)
}

// CancelRuns drops the speculations of batches that have not started, because their block will not be executed.
func (e *Engine) CancelRuns(batches []protocol.Batch) { e.removeSpeculations(batches, stageQueued) }

// removeSpeculations removes those of batches up to maxStage.
func (e *Engine) removeSpeculations(batches []protocol.Batch, maxStage uint32) {
	s := e.speculator
	batches = slices.DeleteFunc(batches, func(batch protocol.Batch) bool { return !s.recentBatches.Get(batch.Header.ComputeFingerprint()) })
	if len(batches) == 0 {
		return
	}
	e.env.Go(func() {
		var ids []protocol.Hash
		for index := range batches {
			ids = ids[:0]
			for _, raw := range batches[index].Transactions {
				ids = append(ids, raw.ComputeID())
			}
			s.mutex.Lock()
			for _, id := range ids {
				if current := s.speculations[id]; current != nil && current.stage.Load() <= maxStage {
					s.remove(current)
				}
			}
			s.mutex.Unlock()
		}
	}, e.pool.dispatchJobs)
}
