package executor

import (
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
)

// lateShareDivisor is the inverse of the share of a block's transactions that may lack a speculative run although
// speculation keeps up, because the executor had to fetch their batches.
const lateShareDivisor = 4

// skipBacklog follows the execution of output. If that waited for runs and the next block is already sealed, the
// executor takes all drawn heights from their write sets, and spends its runs on the later ones. Working through its backlog
// would take the longer the closer it is to its capacity, and all those results would come too late to count.
//
// A draw shows that an honest executor has the result and can get it sealed, so the wait depends on no skipping executor.
func (e *Executor) skipBacklog(output *execution.Output) {
	transactionCount := 0
	for index := range output.Executed.Effects {
		transactionCount += len(output.Executed.Effects[index].Outcomes)
	}
	drawnHeight := e.drawer.drawnHeight
	if output.LateTransactionCount <= transactionCount/lateShareDivisor || !e.primary.SkipBacklog(drawnHeight) {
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
