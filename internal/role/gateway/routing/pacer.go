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
	parameters *protocol.Parameters
	batchSize  int
	// certifyDuration is the average time from a request to its reply, less the round trip.
	certifyDuration time.Duration
	// A request that is not full follows the last after at least minInterval if it has targetCount transactions,
	// and after at least maxInterval otherwise.
	minInterval, maxInterval time.Duration
	targetCount              int
	lastFlushAt              time.Time
	// start is the header at which the current measurement began.
	start protocol.BlockHeader
}

func newPacer(parameters *protocol.Parameters) pacer {
	interval := parameters.GetBatchInterval()
	return pacer{
		parameters: parameters, batchSize: parameters.ChunkTransactions,
		minInterval: interval, maxInterval: interval * 5 / 2,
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

// scaleInterval returns minInterval, or more for a small request in a wide network.
func (p *pacer) scaleInterval(queuedCount int) time.Duration {
	return p.parameters.ScaleBatchInterval(queuedCount, p.certifyDuration)
}

// getDelay returns how much longer queuedCount transactions wait, or 0 if they are due.
func (p *pacer) getDelay(now time.Time, queuedCount int) time.Duration {
	interval := p.scaleInterval(queuedCount)
	switch {
	case queuedCount >= p.batchSize:
		return 0
	case queuedCount < p.targetCount:
		interval = max(interval, p.maxInterval)
	}
	// Abs keeps a clock that was set back from holding the queue.
	return max(interval-now.Sub(p.lastFlushAt).Abs(), 0)
}
