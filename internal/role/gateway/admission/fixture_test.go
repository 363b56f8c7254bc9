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
	blockInterval     = 50 * time.Millisecond
	// The waits without queueing in one site, in three regions and in six.
	localDelay, regionalDelay, globalDelay = 80 * time.Millisecond, 380 * time.Millisecond, 880 * time.Millisecond
	// referenceRate is the AssumedRate of the reference network.
	referenceRate = 546 * batchSize * batchRatePerVerifier
)

type entry struct {
	limiter   *Limiter
	client    string
	count     int
	arrivedAt time.Time
}

// block holds what was admitted in one block interval, and seals as a whole.
type block struct {
	entries           []entry
	count             int
	remainingWork     float64
	closedAt, sealsAt time.Time
}

// model is a pipeline with one bottleneck, which gateways share.
type model struct {
	now time.Time
	// capacity is in transactions per second.
	capacity, batchSize  int
	delay, blockInterval time.Duration
	isStalled            bool
	// isMergingBlocks makes the bottleneck finish all the blocks that wait for it together, as busy executors do.
	isMergingBlocks bool
	// drawExtraDelay, if not nil, replaces the noise in the seal of a block that has passed the bottleneck.
	drawExtraDelay func() time.Duration
	// orderDelay is the part of delay before which the chain does not show a transaction.
	orderDelay time.Duration
	// random is nil without noise. See addNoise.
	random *rand.Rand
	speed  float64
	// repeatedPercent of the admitted transactions are cancelled in the next tick. It needs a single client.
	repeatedPercent int
	repeated        map[*Limiter]int
	// weight is that of each transaction.
	weight int
	// Each of the first usedCount limiters gets requests.
	limiters  []*Limiter
	usedCount int

	open             *block
	queued, finished []*block
	unsealedCount    int
	totals           *totals
}

// totals describes one call of runLoad.
type totals struct {
	startedAt                 time.Time
	refusedCount, sealedCount int
	firstRefusal, lastRefusal time.Duration
	// capacityCount is the number of transactions that the pipeline could have sealed.
	capacityCount float64
	// waitCounts holds the number of sealed transactions for each wait, in ticks.
	waitCounts         []int
	clientSealedCounts map[string]int
}

func (t *totals) getWait(percentile int) time.Duration {
	index := 0
	for rank := (t.sealedCount - 1) * percentile / 100; rank >= t.waitCounts[index]; index++ {
		rank -= t.waitCounts[index]
	}
	return time.Duration(index) * tick
}

// newModel returns gateways that together assume 0.8 times the capacity, as on the reference network.
func newModel(gatewayCount, capacity int, delay time.Duration) *model {
	m := &model{
		now: time.Unix(1e9, 0), capacity: capacity, batchSize: batchSize, delay: delay, blockInterval: blockInterval,
		usedCount: gatewayCount, speed: 1, weight: 1, open: &block{}, repeated: map[*Limiter]int{},
	}
	for range gatewayCount {
		m.limiters = append(m.limiters, NewLimiter(Config{}))
	}
	m.setAssumedRate(0.8 * float64(capacity) / float64(gatewayCount))
	return m
}

func (m *model) setAssumedRate(rate float64) {
	for _, limiter := range m.limiters {
		limiter.SetConfig(Config{
			Window: window, BatchSize: m.batchSize, AssumedRate: rate, BlockInterval: m.blockInterval,
		})
	}
}

// addNoise adds the variation of real machines. The capacity varies by up to 30% from one half second to the next,
// and one block in 20 delays the seals by up to 300 ms.
func (m *model) addNoise(seed uint64) { m.random = rand.New(rand.NewPCG(seed, 0)) }

func (m *model) drawSealDelay() time.Duration {
	if m.drawExtraDelay != nil {
		return m.delay + m.drawExtraDelay()
	}
	if m.random == nil || m.random.IntN(20) > 0 {
		return m.delay
	}
	return m.delay + time.Duration(m.random.Int64N(int64(300*time.Millisecond)))
}

func (m *model) isDue(interval time.Duration) bool { return m.now.UnixNano()%int64(interval) == 0 }

// runLoad offers rates[client] transactions per second, spread over the used gateways.
func (m *model) runLoad(duration time.Duration, rates ...int) *totals {
	m.totals = &totals{
		startedAt: m.now, clientSealedCounts: map[string]int{}, waitCounts: make([]int, 2*time.Minute/tick),
	}
	divisor := int(time.Second/tick) * m.usedCount
	for tickIndex := range int(duration / tick) {
		m.now = m.now.Add(tick)
		for client, rate := range rates {
			for _, limiter := range m.limiters[:m.usedCount] {
				m.submitRequest(limiter, strconv.Itoa(client), (tickIndex+1)*rate/divisor-tickIndex*rate/divisor)
			}
		}
		if m.isDue(m.blockInterval) {
			m.open.remainingWork, m.open.closedAt = float64(m.open.count), m.now
			m.unsealedCount += m.open.count
			m.queued, m.open = append(m.queued, m.open), &block{}
		}
		if !m.isStalled {
			m.advancePipeline()
		}
		orderedCount := m.countOrdered()
		for _, limiter := range m.limiters {
			for ; m.repeated[limiter] > 0; m.repeated[limiter]-- {
				limiter.Cancel("0")
			}
			limiter.SetUnsealedCount(orderedCount)
			limiter.Update(m.now)
		}
	}
	return m.totals
}

// countOrdered returns the unsealed transactions that the chain shows.
func (m *model) countOrdered() int {
	count := m.unsealedCount
	for _, blocks := range [][]*block{m.queued, m.finished} {
		for index := len(blocks) - 1; index >= 0 && m.now.Sub(blocks[index].closedAt) < m.orderDelay; index-- {
			count -= blocks[index].count
		}
	}
	return count
}

func (m *model) submitRequest(limiter *Limiter, client string, count int) {
	arrivedAt := m.now
	limiter.Submit(m.now, Request{
		Client: client, Count: count, GetWeight: func(int) int { return m.weight },
		Admit: func(start, end int) {
			// Screening answers the copies of executed transactions.
			repeatedCount := (end - start) * m.repeatedPercent / 100
			m.repeated[limiter] += repeatedCount
			end -= repeatedCount
			m.open.entries = append(m.open.entries, entry{limiter, client, (end - start) * m.weight, arrivedAt})
			m.open.count += (end - start) * m.weight
		},
		Refuse: func(start, end int, _ time.Duration) {
			if m.totals.refusedCount == 0 {
				m.totals.firstRefusal = m.now.Sub(m.totals.startedAt)
			}
			m.totals.lastRefusal = m.now.Sub(m.totals.startedAt)
			m.totals.refusedCount += end - start
		},
	})
}

func (m *model) advancePipeline() {
	if m.random != nil && m.isDue(time.Second/2) {
		m.speed = 0.7 + 0.6*m.random.Float64()
	}
	work := m.speed * float64(m.capacity) * tick.Seconds()
	m.totals.capacityCount += work
	for len(m.queued) > 0 {
		first := m.queued[0]
		first.remainingWork, work = first.remainingWork-work, work-first.remainingWork
		if work < 0 {
			break
		}
		first.sealsAt = m.now.Add(m.drawSealDelay())
		m.queued, m.finished = m.queued[1:], append(m.finished, first)
		for m.isMergingBlocks && len(m.queued) > 1 {
			merged, next := m.queued[0], m.queued[1]
			merged.entries, merged.count = append(merged.entries, next.entries...), merged.count+next.count
			merged.remainingWork += next.remainingWork
			m.queued = slices.Delete(m.queued, 1, 2)
		}
	}
	for ; len(m.finished) > 0 && !m.now.Before(m.finished[0].sealsAt); m.finished = m.finished[1:] {
		m.sealBlock(m.finished[0])
	}
}

func (m *model) sealBlock(sealed *block) {
	for _, e := range sealed.entries {
		for range e.count {
			e.limiter.Complete(e.client)
		}
		m.totals.waitCounts[m.now.Sub(e.arrivedAt)/tick] += e.count
		m.totals.clientSealedCounts[e.client] += e.count
	}
	for _, limiter := range m.limiters {
		limiter.RecordSeal(sealed.count)
	}
	m.totals.sealedCount += sealed.count
	m.unsealedCount -= sealed.count
}

// runStall offers rates while the pipeline is stalled, and returns the number of refusals.
func (m *model) runStall(duration time.Duration, rates ...int) int {
	m.isStalled = true
	defer func() { m.isStalled = false }()
	return m.runLoad(duration, rates...).refusedCount
}

// replayCapacities offers rate for one second per capacity, and returns the number of refusals.
func (m *model) replayCapacities(rate int, capacities ...int) (refusedCount int) {
	for _, m.capacity = range capacities {
		refusedCount += m.runLoad(time.Second, rate).refusedCount
	}
	return refusedCount
}
