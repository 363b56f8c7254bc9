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
	// rateWindow is the time for which a queue must last before the rates of that time are reported.
	rateWindow = 600 * time.Millisecond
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

type rateSample struct {
	sampledAt time.Time
	counts    execution.TaskCounts
}

// rateMeter measures the arrival and service rates of a queue that has not been empty for rateWindow.
type rateMeter struct{ samples []rateSample }

// measureRates returns the rates per second, or 0 without such a queue.
func (m *rateMeter) measureRates(now time.Time, hasQueue bool, counts execution.TaskCounts) (arrivalRate, serviceRate uint32) {
	m.samples = slices.DeleteFunc(m.samples, func(sample rateSample) bool { return !hasQueue || now.Sub(sample.sampledAt).Abs() > serviceWindow })
	m.samples = append(m.samples, rateSample{now, counts})
	if arrivalRate, serviceRate = m.computeRates(rateWindow); arrivalRate == 0 {
		return 0, 0
	}
	// An executor that was slow at first, for example on new memory, has the capacity that it has reached since.
	_, latestServiceRate := m.computeRates(rateWindow / 4)
	return arrivalRate, max(serviceRate, latestServiceRate)
}

// computeRates returns the rates over the last window, or 0 if the samples cover less.
func (m *rateMeter) computeRates(window time.Duration) (arrivalRate, serviceRate uint32) {
	last := m.samples[len(m.samples)-1]
	for _, first := range slices.Backward(m.samples) {
		if elapsed := last.sampledAt.Sub(first.sampledAt); elapsed >= window {
			computeRate := func(count uint64) uint32 { return uint32(float64(count) / elapsed.Seconds()) }
			return computeRate(last.counts.Queued - first.counts.Queued), computeRate(last.counts.Answered - first.counts.Answered)
		}
	}
	return 0, 0
}

// loadReporter answers the gateways' LoadRequests.
type loadReporter struct {
	executor                     *Executor
	speculationMeter, blockMeter queueMeter
	rateMeter                    rateMeter
	report                       protocol.LoadReport
	reportedAt                   time.Time
}

func startLoadReporter(e *Executor) {
	node.Handle(e.env, (&loadReporter{executor: e}).handleRequest, peer.Gateway)
}

func (r *loadReporter) handleRequest(sender peer.ID, _ *protocol.LoadRequest) {
	e := r.executor
	if now := e.env.Now(); now.Sub(r.reportedAt).Abs() >= reportLifetime {
		speculation, verifiers := e.engine.GetSpeculationProgress(), e.GetVerifierCapacity()
		queueTime := max(r.speculationMeter.measureQueueTime(now, speculation), r.blockMeter.measureQueueTime(now, e.getBlockProgress()))
		r.reportedAt, r.report = now, protocol.LoadReport{
			ExecutorQueueMs: uint16(min(queueTime.Milliseconds(), math.MaxUint16)), VerifierQueueMs: uint16(verifiers.QueueMs),
		}
		r.report.ArrivalRate, r.report.ServiceRate = r.rateMeter.measureRates(now, speculation.WaitingCount > 0, e.engine.GetTaskCounts())
		if arrivalRate, serviceRate := e.supplier.demandMeter.measureRates(now, verifiers); r.report.ServiceRate == 0 {
			r.report.ArrivalRate, r.report.ServiceRate = arrivalRate, serviceRate
		} else if serviceRate != 0 {
			r.report.ServiceRate = min(r.report.ServiceRate, serviceRate)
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
	servedCount := next.block.Header.OrderedTransactions - uint64(next.block.Payload.CountTransactions())
	orderedCount := max(e.primary.Follower().GetTip().OrderedTransactions, next.block.Header.OrderedTransactions)
	return execution.Progress{WaitingCount: int(orderedCount - servedCount), ServedCount: servedCount}
}
