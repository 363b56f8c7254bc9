package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const (
	window = 250_000
	tick   = 10 * time.Millisecond
	// pipelineDelay is the wait of a transaction without queueing.
	pipelineDelay = time.Second
)

type entry struct {
	limiter *Limiter
	ticket  *Ticket
}

// model is a FIFO pipeline that gateways share, with a capacity in transactions per second.
type model struct {
	now      time.Time
	capacity int
	// delay is the wait without queueing. Capacity is spent in bursts, once per sealInterval.
	delay, sealInterval time.Duration
	limiters            []*Limiter
	// idleLimiters see the seals and are offered nothing.
	idleLimiters []*Limiter
	queue        []entry
}

// totals describes one call of runLoad.
type totals struct {
	refusedCount, sealedCount, maxQueueLength int
	maxWait                                   time.Duration
	clientSealedCounts                        map[string]int
}

func newLimiter(window, seed int) *Limiter {
	return NewLimiter(window, rand.New(rand.NewPCG(uint64(seed), 0)))
}

func newModel(gatewayCount, capacity int) *model {
	m := &model{now: time.Unix(1e9, 0), capacity: capacity, delay: pipelineDelay, sealInterval: tick}
	for index := range gatewayCount {
		m.limiters = append(m.limiters, newLimiter(window, index))
	}
	return m
}

// runLoad offers rates[client] transactions per second, spread over all gateways.
func (m *model) runLoad(duration time.Duration, rates ...int) totals {
	const ticksPerSecond = int(time.Second / tick)
	result := totals{clientSealedCounts: map[string]int{}}
	for range duration / tick {
		m.now = m.now.Add(tick)
		sealCount := 0
		if m.now.UnixNano()%int64(m.sealInterval) == 0 {
			sealCount = m.capacity / ticksPerSecond * int(m.sealInterval/tick)
		}
		previousCount, lastWait := result.sealedCount, time.Duration(0)
		for range sealCount {
			if len(m.queue) == 0 || m.now.Sub(m.queue[0].ticket.admittedAt) < m.delay {
				break
			}
			first := m.queue[0]
			first.limiter.Complete(m.now, first.ticket)
			m.queue = m.queue[1:]
			result.sealedCount++
			result.clientSealedCounts[first.ticket.client]++
			lastWait = m.now.Sub(first.ticket.admittedAt)
			result.maxWait = max(result.maxWait, lastWait)
		}
		if count := result.sealedCount - previousCount; count > 0 {
			for _, limiter := range slices.Concat(m.limiters, m.idleLimiters) {
				limiter.RecordSeal(m.now, lastWait, count)
			}
		}
		for client, rate := range rates {
			for _, limiter := range m.limiters {
				count := rate / ticksPerSecond / len(m.limiters)
				admittedCount, ticket := limiter.Admit(m.now, fmt.Sprint(client), count, uint64(len(m.queue)))
				result.refusedCount += count - admittedCount
				for range admittedCount {
					m.queue = append(m.queue, entry{limiter, ticket})
				}
			}
		}
		result.maxQueueLength = max(result.maxQueueLength, len(m.queue))
	}
	return result
}

func TestStepWithinCapacityIsAdmitted(t *testing.T) {
	for _, rate := range []int{25_000, 100_000} {
		m := newModel(4, rate*11/10)
		m.runLoad(10*time.Second, 3000)
		if result := m.runLoad(20*time.Second, rate); result.refusedCount != 0 {
			t.Errorf("rate=%d: refusedCount=%d, expected 0", rate, result.refusedCount)
		}
	}
}

func TestShortStallIsAbsorbed(t *testing.T) {
	m := newModel(4, 35_000)
	m.runLoad(10*time.Second, 25_000)
	m.capacity = 0
	refusedCount := m.runLoad(2*time.Second, 25_000).refusedCount
	m.capacity = 35_000
	if refusedCount += m.runLoad(20*time.Second, 25_000).refusedCount; refusedCount != 0 {
		t.Fatalf("refusedCount=%d, expected 0", refusedCount)
	}
}

func TestStepThroughSlowPipelineIsAdmitted(t *testing.T) {
	for _, delayBeforeStep := range []time.Duration{pipelineDelay, 4 * time.Second} {
		m := newModel(4, 30_000)
		m.delay = delayBeforeStep
		m.runLoad(10*time.Second, 3000)
		m.delay = 4 * time.Second
		if result := m.runLoad(10*time.Second, 25_000); result.refusedCount != 0 {
			t.Errorf("delayBeforeStep=%s: refusedCount=%d, expected 0", delayBeforeStep, result.refusedCount)
		}
	}
}

func TestStallAtAnyTimeOfStepIsAbsorbed(t *testing.T) {
	for offset := time.Duration(0); offset < 3*time.Second; offset += 400 * time.Millisecond {
		for _, stalls := range [][]time.Duration{{2 * time.Second}, {time.Second}, {time.Second, time.Second}} {
			m := newModel(1, 28_000)
			m.sealInterval = 100 * time.Millisecond
			m.runLoad(5*time.Second, 3000)
			refusedCount := m.runLoad(offset, 25_000).refusedCount
			for _, stall := range stalls {
				m.capacity = 0
				refusedCount += m.runLoad(stall, 25_000).refusedCount
				m.capacity = 28_000
				refusedCount += m.runLoad(m.sealInterval, 25_000).refusedCount
			}
			if refusedCount += m.runLoad(5*time.Second, 25_000).refusedCount; refusedCount != 0 {
				t.Errorf("offset=%s stalls=%v: refusedCount=%d, expected 0", offset, stalls, refusedCount)
			}
		}
	}
}

func TestFailoverDuringStallIsAdmitted(t *testing.T) {
	m := newModel(1, 30_000)
	m.runLoad(10*time.Second, 8000)
	m.capacity = 0
	refusedCount := m.runLoad(2*time.Second, 8000, 17_000).refusedCount
	m.capacity = 30_000
	if refusedCount += m.runLoad(10*time.Second, 8000, 17_000).refusedCount; refusedCount != 0 {
		t.Fatalf("refusedCount=%d, expected 0", refusedCount)
	}
}

func TestLostTransactionDoesNotRefuseStep(t *testing.T) {
	m := newModel(1, 30_000)
	m.limiters[0].Admit(m.now, "lost", 1, 0)
	m.runLoad(10*time.Second, 3000)
	if result := m.runLoad(5*time.Second, 25_000); result.refusedCount != 0 {
		t.Fatalf("refusedCount=%d, expected 0", result.refusedCount)
	}
}

func TestOnsetOfOverloadIsBounded(t *testing.T) {
	const capacity = 11_000
	for _, test := range []struct {
		rate                  int
		sealInterval, maxWait time.Duration
	}{
		{24_000, 400 * time.Millisecond, 8 * time.Second},
		{44_000, 400 * time.Millisecond, 11 * time.Second},
		{44_000, time.Second, 14 * time.Second},
	} {
		m := newModel(1, capacity)
		m.delay, m.sealInterval = 500*time.Millisecond, 100*time.Millisecond
		m.runLoad(6*time.Second, 3000)
		m.sealInterval = test.sealInterval
		onset, steady := m.runLoad(30*time.Second, test.rate), m.runLoad(10*time.Second, test.rate)
		t.Logf("%+v: onset maxWait=%s, steady maxWait=%s sealedCount=%d", test, onset.maxWait, steady.maxWait, steady.sealedCount)
		if onset.maxWait > test.maxWait || steady.sealedCount < 9*capacity {
			t.Errorf("rate=%d: maxWait=%s sealedCount=%d, expected at most %s and 90%% of capacity", test.rate, onset.maxWait, steady.sealedCount, test.maxWait)
		}
	}
}

func TestIdleGatewayRefusesSpillover(t *testing.T) {
	for _, sealInterval := range []time.Duration{200 * time.Millisecond, 2 * time.Second} {
		m, idle := newModel(1, 10_000), newLimiter(10*window, 1)
		m.sealInterval, m.idleLimiters = sealInterval, []*Limiter{idle}
		for !m.limiters[0].IsOverloaded() {
			m.runLoad(tick, 40_000)
		}
		m.runLoad(500*time.Millisecond, 40_000)
		for range 100 {
			idle.Admit(m.now, "client", 100, uint64(len(m.queue)))
		}
		if idle.CountInFlight() > 2*baseLimit {
			t.Errorf("sealInterval=%s: CountInFlight()=%d, expected at most %d", sealInterval, idle.CountInFlight(), 2*baseLimit)
		}
	}
}

func TestLightlyUsedGatewaysKeepTargetWait(t *testing.T) {
	m := newModel(32, 3200)
	m.sealInterval = 500 * time.Millisecond
	m.runLoad(40*time.Second, 12_800)
	for index, limiter := range m.limiters {
		if wait := limiter.getTargetWait(); wait != minTargetWait {
			t.Fatalf("limiter %d: getTargetWait()=%s, expected %s", index, wait, minTargetWait)
		}
	}
}

func TestSlowPipelineRecoversFromLongStall(t *testing.T) {
	m := newModel(1, 15_000)
	m.runLoad(5*time.Second, 10_000)
	m.delay, m.capacity = 4*time.Second, 0
	m.runLoad(8*time.Second, 10_000)
	m.capacity = 15_000
	recovery := m.runLoad(80*time.Second, 10_000)
	if result := m.runLoad(5*time.Second, 10_000); recovery.refusedCount == 0 || result.refusedCount != 0 {
		t.Fatalf("refusedCount=%d and then %d, expected refusals and then 0", recovery.refusedCount, result.refusedCount)
	}
	t.Logf("refusedCount=%d", recovery.refusedCount)
}

func TestOverloadEndsAtAnyUnloadedWait(t *testing.T) {
	for delay := 1200 * time.Millisecond; delay <= 4*time.Second; delay += 200 * time.Millisecond {
		m := newModel(1, 6000)
		m.runLoad(5*time.Second, 3000)
		m.runLoad(15*time.Second, 24_000)
		m.delay = delay
		recovery := m.runLoad(80*time.Second, 5000)
		if result := m.runLoad(5*time.Second, 5000); result.refusedCount != 0 {
			t.Errorf("delay=%s: refusedCount=%d, expected 0", delay, result.refusedCount)
		}
		t.Logf("delay=%s: refusedCount=%d during the recovery", delay, recovery.refusedCount)
	}
}

func TestLateCopyDoesNotRaiseLimit(t *testing.T) {
	m := newModel(1, 10_000)
	m.sealInterval = time.Second
	m.runLoad(30*time.Second-tick, 40_000)
	limiter := m.limiters[0]
	_, ticket := limiter.Admit(m.now, "copy", 1, 0)
	m.runLoad(tick, 40_000)
	limit := limiter.GetLimit()
	if limiter.Complete(m.now, ticket); limiter.GetLimit() > limit {
		t.Fatalf("GetLimit()=%d, expected at most %d", limiter.GetLimit(), limit)
	}
}

func TestNewClientsDoNotExtendOverload(t *testing.T) {
	m := newModel(1, 2000)
	m.runLoad(20*time.Second, 8000)
	limiter := m.limiters[0]
	for client := range 50_000 {
		limiter.Admit(m.now, fmt.Sprint("new", client), 1, 0)
	}
	if limiter.CountInFlight() > 2*limiter.GetLimit() {
		t.Fatalf("CountInFlight()=%d, expected at most twice GetLimit()=%d", limiter.CountInFlight(), limiter.GetLimit())
	}
}

func TestOverloadKeepsThroughputAndRecovers(t *testing.T) {
	for _, capacity := range []int{2000, 30_000, 100_000} {
		t.Run(fmt.Sprintf("capacity=%d", capacity), func(t *testing.T) {
			m := newModel(4, capacity)
			m.runLoad(5*time.Second, capacity/2)
			onset, steady := m.runLoad(20*time.Second, 4*capacity), m.runLoad(20*time.Second, 4*capacity)
			t.Logf("onset %+v, steady %+v", onset, steady)
			if steady.sealedCount < 18*capacity || steady.maxWait > 4*time.Second {
				t.Errorf("sealedCount=%d maxWait=%s, expected 90%% of capacity within 4s", steady.sealedCount, steady.maxWait)
			}
			m.runLoad(10*time.Second, capacity/2)
			if after := m.runLoad(5*time.Second, capacity/2); after.refusedCount != 0 || after.maxWait > pipelineDelay+tick || m.limiters[0].IsOverloaded() {
				t.Errorf("after the overload: %+v, expected no refusal and no queueing", after)
			}
		})
	}
}

func TestHeavyClientDoesNotDisplaceLightClient(t *testing.T) {
	m := newModel(1, 10_000)
	m.runLoad(30*time.Second, 40_000, 1000)
	if count := m.runLoad(10*time.Second, 40_000, 1000).clientSealedCounts["1"]; count < 9500 {
		t.Fatalf("the light client had %d transactions sealed, expected about 10000", count)
	}
}

func TestWindowBoundsAllClients(t *testing.T) {
	limiter, now := newLimiter(1000, 0), time.Unix(1e9, 0)
	var tickets []*Ticket
	for client := range 2000 {
		admittedCount, ticket := limiter.Admit(now, fmt.Sprint(client), 100, 0)
		for range admittedCount {
			tickets = append(tickets, ticket)
		}
	}
	if limiter.CountInFlight() != 1000 {
		t.Fatalf("CountInFlight()=%d, expected 1000", limiter.CountInFlight())
	}
	for _, ticket := range tickets {
		limiter.Cancel(ticket)
	}
	if count := limiter.CountInFlight() + len(limiter.clients) + limiter.tickets.Len(); count != 0 {
		t.Fatalf("%d entries remain after all releases, expected 0", count)
	}
}
