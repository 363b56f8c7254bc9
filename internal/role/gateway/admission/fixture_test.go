package admission

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"time"
)

const (
	window, batchSize = 250_000, 128
	tick              = 10 * time.Millisecond
	// pipelineDelay is the wait without queueing, and reportDelay the time from admission to a report of it.
	pipelineDelay, reportDelay = 400 * time.Millisecond, 100 * time.Millisecond
	// rateWindow is the time over which an executor measures its rates.
	rateWindow = 600 * time.Millisecond
	// skipCost is the work for a copy, relative to an executed transaction.
	skipCost = 0.2
)

type entry struct {
	limiter   *Limiter
	ticket    Ticket
	arrivedAt time.Time
}

// block holds what was admitted in one blockInterval, and seals as a whole.
type block struct {
	entries                  []entry
	distinctCount, copyCount int
	remainingWork            float64
	finishedAt               time.Time
}

// model is a pipeline with one bottleneck, which gateways share.
type model struct {
	now time.Time
	// capacity is in transactions per second.
	capacity             int
	delay, blockInterval time.Duration
	// A stalled pipeline does no work and reports no queue.
	isStalled bool
	// alterReport, if not nil, replaces each reported queue time.
	alterReport func(time.Duration) time.Duration
	// reportsRates makes the bottleneck an executor.
	reportsRates bool
	// Each of the first usedCount limiters gets requests, which also go to the next copyCount-1.
	limiters             []*Limiter
	usedCount, copyCount int

	open             *block
	queued, finished []*block
	backlog          int
	reports          []Signal
	// admittedCounts has an element for each tick since the pipeline last had no queue, and one for the current tick.
	admittedCounts []int
	totals         *totals
}

// totals describes one call of runLoad.
type totals struct {
	startedAt                             time.Time
	refusedCount, sealedCount, maxBacklog int
	firstRefusal                          time.Duration
	waits                                 []time.Duration
	clientSealedCounts                    map[string]int
}

func (t *totals) getWait(percentile int) time.Duration {
	slices.Sort(t.waits)
	return t.waits[(len(t.waits)-1)*percentile/100]
}

func newLimiter(window, seed int) *Limiter {
	return NewLimiter(Config{Window: window, BatchSize: batchSize, BlockInterval: SignalInterval}, rand.New(rand.NewPCG(uint64(seed), 0)))
}

func newModel(gatewayCount, capacity int) *model {
	m := &model{
		now: time.Unix(1e9, 0), capacity: capacity, delay: pipelineDelay, blockInterval: SignalInterval,
		usedCount: gatewayCount, copyCount: 1, open: &block{}, reports: make([]Signal, reportDelay/tick),
	}
	for index := range gatewayCount {
		m.limiters = append(m.limiters, newLimiter(window, index))
	}
	return m
}

// newExecutorModel returns a model whose bottleneck also reports its rates.
func newExecutorModel(gatewayCount, capacity int) *model {
	m := newModel(gatewayCount, capacity)
	m.reportsRates = true
	return m
}

func (m *model) setBlockInterval(blockInterval time.Duration) {
	m.blockInterval = blockInterval
	for _, limiter := range m.limiters {
		limiter.config.BlockInterval = blockInterval
	}
}

func (m *model) isDue(interval time.Duration) bool { return m.now.UnixNano()%int64(interval) == 0 }

// runLoad offers rates[client] distinct transactions per second, spread over the used gateways.
func (m *model) runLoad(duration time.Duration, rates ...int) *totals {
	m.totals = &totals{startedAt: m.now, clientSealedCounts: map[string]int{}}
	divisor := int(time.Second/tick) * m.usedCount
	for tickIndex := range int(duration / tick) {
		m.now, m.admittedCounts = m.now.Add(tick), append(m.admittedCounts, 0)
		for client, rate := range rates {
			for index := range m.usedCount {
				m.submitRequest(strconv.Itoa(client), index, (tickIndex+1)*rate/divisor-tickIndex*rate/divisor)
			}
		}
		if m.isDue(m.blockInterval) {
			m.open.remainingWork = float64(m.open.distinctCount) + skipCost*float64(m.open.copyCount-m.open.distinctCount)
			m.queued, m.open = append(m.queued, m.open), &block{}
		}
		var queueTime time.Duration
		if !m.isStalled {
			queueTime = m.advancePipeline()
		}
		m.reportQueueTime(queueTime)
	}
	return m.totals
}

func (m *model) submitRequest(client string, gatewayIndex, count int) {
	isAdmitted := make([]bool, count)
	for copyIndex := range m.copyCount {
		limiter, arrivedAt := m.limiters[(gatewayIndex+copyIndex)%len(m.limiters)], m.now
		limiter.Admit(m.now, client, count, func(ticket Ticket) {
			if ticket.Count < count && m.totals.refusedCount == 0 {
				m.totals.firstRefusal = m.now.Sub(m.totals.startedAt)
			}
			m.totals.refusedCount += count - ticket.Count
			for offset := range ticket.Count {
				if index := (ticket.FirstIndex + offset) % count; !isAdmitted[index] {
					isAdmitted[index] = true
					m.open.distinctCount++
				}
			}
			m.open.entries = append(m.open.entries, entry{limiter, ticket, arrivedAt})
			m.open.copyCount += ticket.Count
			m.backlog += ticket.Count
			m.admittedCounts[len(m.admittedCounts)-1] += ticket.Count
			m.totals.maxBacklog = max(m.totals.maxBacklog, m.backlog)
		})
	}
}

func (m *model) advancePipeline() (queueTime time.Duration) {
	for work := float64(m.capacity) * tick.Seconds(); len(m.queued) > 0; {
		first := m.queued[0]
		if first.remainingWork, work = first.remainingWork-work, work-first.remainingWork; work < 0 {
			break
		}
		first.finishedAt, m.queued, m.finished = m.now, m.queued[1:], append(m.finished, first)
	}
	for ; len(m.finished) > 0 && m.now.Sub(m.finished[0].finishedAt) >= m.delay; m.finished = m.finished[1:] {
		m.sealBlock(m.finished[0])
	}
	for _, b := range m.queued {
		queueTime += time.Duration(b.remainingWork / float64(m.capacity) * float64(time.Second))
	}
	return queueTime
}

func (m *model) sealBlock(sealed *block) {
	for _, e := range sealed.entries {
		for range e.ticket.Count {
			e.limiter.Complete(e.ticket)
			m.totals.waits = append(m.totals.waits, m.now.Sub(e.arrivedAt))
		}
		m.totals.clientSealedCounts[e.ticket.client] += e.ticket.Count
	}
	for _, limiter := range m.limiters {
		limiter.RecordSeal(sealed.copyCount)
	}
	m.totals.sealedCount += sealed.distinctCount
	m.backlog -= sealed.copyCount
}

func (m *model) reportQueueTime(queueTime time.Duration) {
	if m.alterReport != nil {
		queueTime = m.alterReport(queueTime)
	}
	for index := 0; m.isDue(SignalInterval) && index < len(m.limiters); index++ {
		var signal Signal
		if m.limiters[index].NeedsQueueTime(uint64(m.backlog)) {
			signal = m.reports[0]
		}
		signal.NetworkBacklog = uint64(m.backlog)
		m.limiters[index].ApplySignal(m.now, signal)
	}
	m.reports = append(m.reports[1:], m.makeReport(queueTime))
}

func (m *model) makeReport(queueTime time.Duration) Signal {
	if len(m.queued) == 0 {
		m.admittedCounts = []int{0}
	}
	report := Signal{QueueTime: queueTime}
	if start := len(m.admittedCounts) - int(rateWindow/tick); m.reportsRates && start >= 0 {
		report.ServiceRate = float64(m.capacity)
		for _, count := range m.admittedCounts[start:] {
			report.Load += float64(count) / rateWindow.Seconds() / report.ServiceRate
		}
	}
	return report
}

// runStall offers rates while the pipeline is stalled, and returns the number of refusals.
func (m *model) runStall(duration time.Duration, rates ...int) int {
	m.isStalled = true
	defer func() { m.isStalled = false }()
	return m.runLoad(duration, rates...).refusedCount
}
