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
	batches = slices.DeleteFunc(batches, func(batch protocol.Batch) bool {
		return !e.speculator.recentBatches.Get(batch.Header.ComputeFingerprint())
	})
	if len(batches) == 0 {
		return
	}
	e.env.Go(func() {
		for _, raw := range protocol.ListTransactions(batches) {
			id := raw.ComputeID()
			e.speculator.mutex.Lock()
			if current := e.speculator.speculations[id]; current != nil {
				e.speculator.remove(current)
			}
			e.speculator.mutex.Unlock()
		}
	}, e.pool.dispatchJobs)
}
