package routing

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// targetBatchRate is the number of batches per second that all gateways together aim to stay
	// under. Each batch costs every holder a sync and every consensus node a certificate check.
	targetBatchRate = 400
	// The bounds of the time between two requests that are not full.
	minFlushInterval = 20 * time.Millisecond
	maxFlushInterval = 50 * time.Millisecond
	// flushesPerBlock raises both bounds for a long block interval, in which more requests would only
	// wait for the same block. The default block interval leaves them unchanged.
	flushesPerBlock = 2.5
	// ratePeriodMs is the least block time over which the network's rate is measured.
	ratePeriodMs = 250
)

// pacer decides when queued transactions form a request. Gateways do not know each other, but if
// each fills its requests to the network's rate divided by targetBatchRate, their sum is that rate.
type pacer struct {
	batchSize     int
	blockInterval time.Duration
	lastFlushAt   time.Time
	// targetCount is the size from which a request waits only for minFlushInterval.
	targetCount int
	// The header fields of the block at which the current measurement began.
	startTimeMs, startCount uint64
}

func newPacer(parameters *protocol.Parameters) pacer {
	return pacer{batchSize: parameters.ChunkTransactions, blockInterval: time.Duration(parameters.BlockIntervalMs) * time.Millisecond}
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
	interval = max(interval, time.Duration(float64(p.blockInterval)/flushesPerBlock))
	// Abs keeps a clock that was set back from holding the queue.
	return max(interval-now.Sub(p.lastFlushAt).Abs(), 0)
}
