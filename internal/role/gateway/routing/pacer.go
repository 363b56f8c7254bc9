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
	// maxBlockDelay bounds the interval that late blocks cause.
	maxBlockDelay = 100 * time.Millisecond
	// ratePeriodMs is the least block time over which the network's rate is measured.
	ratePeriodMs = 250
)

// pacer decides when queued transactions form a request. Gateways do not know each other, but if
// each fills its requests to the network's rate divided by targetBatchRate, their sum is that rate.
type pacer struct {
	batchSize                    int
	batchInterval, blockInterval time.Duration
	lastFlushAt                  time.Time
	// targetCount is the size from which a request waits only for minFlushInterval.
	targetCount int
	// start is the header at which the current measurement began, and lastCount is OrderedTransactions of the latest.
	start         protocol.BlockHeader
	lastCount     uint64
	hasEmptyBlock bool
	// blockDelays holds, for the last two measurements, by how much busy blocks exceeded blockInterval. Consensus
	// nodes that lack processor time make it grow, and fewer batches then relieve them. A stall shows in only one.
	blockDelays [2]time.Duration
}

func newPacer(parameters *protocol.Parameters) pacer {
	return pacer{
		batchSize: parameters.ChunkTransactions, batchInterval: parameters.GetBatchInterval(),
		blockInterval: time.Duration(parameters.BlockIntervalMs) * time.Millisecond,
	}
}

func (p *pacer) recordBlock(header *protocol.BlockHeader) {
	p.hasEmptyBlock, p.lastCount = p.hasEmptyBlock || header.OrderedTransactions == p.lastCount, header.OrderedTransactions
	if header.TimeMs < p.start.TimeMs+ratePeriodMs {
		return
	}
	elapsedMs := header.TimeMs - p.start.TimeMs
	rate := (header.OrderedTransactions - p.start.OrderedTransactions) * 1000 / elapsedMs
	p.targetCount = int(rate / targetBatchRate)
	p.blockDelays = [2]time.Duration{0, p.blockDelays[0]}
	if !p.hasEmptyBlock {
		p.blockDelays[0] = time.Duration(elapsedMs/max(header.Height-p.start.Height, 1))*time.Millisecond - p.blockInterval
	}
	p.start, p.hasEmptyBlock = *header, false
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
	interval = max(interval, p.batchInterval, min(p.blockDelays[0], p.blockDelays[1], maxBlockDelay))
	// Abs keeps a clock that was set back from holding the queue.
	return max(interval-now.Sub(p.lastFlushAt).Abs(), 0)
}
