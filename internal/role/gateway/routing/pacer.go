package routing

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// targetBatchRate is the number of batches per second that all gateways together aim to stay
	// under. Each batch costs every holder a sync and every consensus node a certificate check.
	targetBatchRate = 400
	// The bounds of the time between two requests that are not full. A longer batch interval raises both.
	minFlushInterval = 20 * time.Millisecond
	maxFlushInterval = 50 * time.Millisecond
	// ratePeriodMs is the least block time over which the network's rate is measured.
	ratePeriodMs = 250
)

// pacer decides when queued transactions form a request. Gateways do not know each other, but if
// each fills its requests to the network's rate divided by targetBatchRate, their sum is that rate.
type pacer struct {
	batchSize     int
	batchInterval time.Duration
	lastFlushAt   time.Time
	// targetCount is the size from which a request waits only for minFlushInterval.
	targetCount int
	// The header fields of the block at which the current measurement began.
	startTimeMs, startCount uint64
}

func newPacer(parameters *protocol.Parameters) pacer {
	return pacer{batchSize: parameters.ChunkTransactions, batchInterval: parameters.GetBatchInterval()}
}

func (p *pacer) recordBlock(header *protocol.BlockHeader) {
	if header.TimeMs < p.startTimeMs+ratePeriodMs {
		return
	}
	rate := (header.OrderedTransactions - p.startCount) * 1000 / (header.TimeMs - p.startTimeMs)
	p.targetCount = int(rate / targetBatchRate)
	p.startTimeMs, p.startCount = header.TimeMs, header.OrderedTransactions
}

// getDelay returns how much longer queuedCount transactions wait, or 0 if they are due.
func (p *pacer) getDelay(now time.Time, queuedCount int) time.Duration {
	interval := minFlushInterval
	switch {
	case queuedCount >= p.batchSize:
		return 0
	case queuedCount < p.targetCount:
		interval = maxFlushInterval
	}
	interval = max(interval, p.batchInterval)
	// Abs keeps a clock that was set back from holding the queue.
	return max(interval-now.Sub(p.lastFlushAt).Abs(), 0)
}
