package routing

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

// pacer decides when queued transactions form a request. A batch costs every holder a sync and every consensus node a
// certificate check, and about 170 messages in six regions, whatever its size (journal/six-regions.md).
type pacer struct {
	batchSize int
	// minInterval separates the requests that are not full.
	minInterval time.Duration
	lastFlushAt time.Time
}

func newPacer(parameters *protocol.Parameters) pacer {
	return pacer{batchSize: parameters.ChunkTransactions, minInterval: parameters.GetBatchInterval()}
}

// fillRequest returns how many of the first transactions of queue fit one batch, at least one, and their operations.
func (p *pacer) fillRequest(queue []*Transaction) (count, operationCount int) {
	for _, transaction := range queue {
		total := operationCount + transaction.Raw.CountOperations() + transaction.CostPadding
		if total > p.batchSize && count > 0 {
			break
		}
		count, operationCount = count+1, total
	}
	return count, operationCount
}

// getDelay returns how much longer queuedCount operations wait, or 0 if they are due. Less than half a batch waits for
// half of the typical roundTrip to a collector, so that it adds the same share to the wait in any geography.
func (p *pacer) getDelay(now time.Time, queuedCount int, roundTrip time.Duration) time.Duration {
	interval := p.minInterval
	switch {
	case queuedCount >= p.batchSize:
		return 0
	case queuedCount < p.batchSize/2:
		interval = min(max(roundTrip/2, interval), interval*15/4)
	}
	// Abs keeps a clock that was set back from holding the queue.
	return max(interval-now.Sub(p.lastFlushAt).Abs(), 0)
}
