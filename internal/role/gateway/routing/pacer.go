package routing

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// targetBatchRate is the number of batches per second that all gateways together aim to stay
	// under. Each batch costs every holder a sync and every consensus node a certificate check.
	targetBatchRate = 400
	// ratePeriodMs is the least block time over which the network's rate is measured.
	ratePeriodMs = 250
)

// pacer decides when queued transactions form a request. Gateways do not know each other, but if
// each fills its requests to the network's rate divided by targetBatchRate, their sum is that rate.
type pacer struct {
	batchSize, minTargetCount int
	// A request that is not full follows the last after minInterval if it has both targetCount and minTargetCount
	// transactions, and after maxInterval otherwise.
	minInterval, maxInterval time.Duration
	targetCount              int
	lastFlushAt              time.Time
	// start is the header at which the current measurement began.
	start protocol.BlockHeader
}

func newPacer(parameters *protocol.Parameters) pacer {
	return pacer{
		batchSize: parameters.ChunkTransactions, minTargetCount: parameters.GetTargetBatchSize(),
		minInterval: parameters.GetBatchInterval(), maxInterval: parameters.GetMaxBatchInterval(),
	}
}

func (p *pacer) recordBlock(header *protocol.BlockHeader) {
	if header.TimeMs < p.start.TimeMs+ratePeriodMs {
		return
	}
	rate := (header.OrderedTransactions - p.start.OrderedTransactions) * 1000 / (header.TimeMs - p.start.TimeMs)
	p.targetCount, p.start = int(rate/targetBatchRate), *header
}

// fillRequest returns how many of the first transactions of queue fit one batch, at least one, and their operations.
func (p *pacer) fillRequest(queue []*Transaction) (count, operationCount int) {
	for _, transaction := range queue {
		total := operationCount + transaction.Raw.CountOperations()
		if total > p.batchSize && count > 0 {
			break
		}
		count, operationCount = count+1, total
	}
	return count, operationCount
}

// getInterval returns the time from the last request to one of queuedCount transactions that is not full.
func (p *pacer) getInterval(queuedCount int) time.Duration {
	if queuedCount < max(p.targetCount, p.minTargetCount) {
		return p.maxInterval
	}
	return p.minInterval
}

// getDelay returns how much longer queuedCount transactions wait, or 0 if they are due.
func (p *pacer) getDelay(now time.Time, queuedCount int) time.Duration {
	if queuedCount >= p.batchSize {
		return 0
	}
	// Abs keeps a clock that was set back from holding the queue.
	return max(p.getInterval(queuedCount)-now.Sub(p.lastFlushAt).Abs(), 0)
}
