package executor

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// reportLifetime bounds the work that requests cause, and the samples of a queueMeter.
	reportLifetime = 20 * time.Millisecond
	// serviceWindow is the longest time over which the service rate of a queue is measured.
	serviceWindow = time.Second
	// maxExtrapolation bounds a queue time as a multiple of the time over which it was measured.
	maxExtrapolation = 3
)

type queueSample struct {
	sampledAt   time.Time
	servedCount uint64
}

// queueMeter estimates the time to drain a queue, from its service rate since it was last empty.
// That rate includes whatever slows the server, such as other processes or a lost worker.
type queueMeter struct{ samples []queueSample }

func (m *queueMeter) measureQueueTime(now time.Time, progress execution.Progress) time.Duration {
	m.samples = slices.DeleteFunc(m.samples, func(sample queueSample) bool {
		return progress.WaitingCount == 0 || sample.servedCount > progress.ServedCount || now.Sub(sample.sampledAt).Abs() > serviceWindow
	})
	if progress.WaitingCount == 0 {
		return 0
	}
	m.samples = append(m.samples, queueSample{now, progress.ServedCount})
	ratio := float64(progress.WaitingCount) / float64(max(progress.ServedCount-m.samples[0].servedCount, 1))
	return time.Duration(float64(now.Sub(m.samples[0].sampledAt).Abs()) * min(ratio, maxExtrapolation))
}

// loadReporter answers the gateways' LoadRequests.
type loadReporter struct {
	executor                     *Executor
	speculationMeter, blockMeter queueMeter
	report                       protocol.LoadReport
	reportedAt                   time.Time
}

func startLoadReporter(e *Executor) {
	node.Handle(e.env, (&loadReporter{executor: e}).handleRequest, peer.Gateway)
}

func (r *loadReporter) handleRequest(sender peer.ID, _ *protocol.LoadRequest) {
	e := r.executor
	if now := e.env.Now(); now.Sub(r.reportedAt).Abs() >= reportLifetime {
		queueTime := max(r.speculationMeter.measureQueueTime(now, e.engine.GetSpeculationProgress()), r.blockMeter.measureQueueTime(now, e.getBlockProgress()))
		r.reportedAt, r.report = now, protocol.LoadReport{
			ExecutorQueueMs: uint16(min(queueTime.Milliseconds(), math.MaxUint16)), VerifierQueueMs: uint16(e.GetVerifierCapacity().QueueMs),
		}
	}
	e.env.Send(&r.report, sender)
}

// getBlockProgress describes the finalized transactions without a result. None counts as waiting
// while the executor is idle, because it then lacks a batch or a seal, and not capacity.
func (e *Executor) getBlockProgress() execution.Progress {
	next := e.blocks.blocks[e.primary.GetHead().Height+1]
	if next == nil || !e.engine.IsExecuting() {
		return execution.Progress{}
	}
	servedCount := next.block.Header.OrderedTransactions
	for _, batch := range next.block.Payload.Batches {
		servedCount -= uint64(batch.TransactionCount)
	}
	orderedCount := max(e.primary.Follower().GetTip().OrderedTransactions, next.block.Header.OrderedTransactions)
	return execution.Progress{WaitingCount: int(orderedCount - servedCount), ServedCount: servedCount}
}
