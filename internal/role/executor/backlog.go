package executor

import "github.com/remint/remint/internal/protocol"

// skipBacklog follows each execution. An executor that is falling behind the seal takes all drawn heights from their write
// sets, and spends its runs on the later ones. Working through its backlog would take the longer the closer it is to its
// capacity, and all those results would come too late to count.
//
// A draw shows that an honest executor has the result and can get it sealed, so the wait depends on no skipping executor.
func (e *Executor) skipBacklog() {
	drawnHeight := e.drawer.drawnHeight
	if !e.primary.SkipBacklog(drawnHeight) {
		return
	}
	var batches []protocol.Batch
	for height := e.primary.GetHead().Height + 1; height <= drawnHeight && e.blocks.blocks[height] != nil; height++ {
		headers := e.blocks.blocks[height].block.Payload.Batches
		for index := range headers {
			if batch := e.holder.GetCached(&headers[index]); batch != nil {
				batches = append(batches, *batch)
			}
		}
	}
	e.engine.CancelRuns(batches)
}
