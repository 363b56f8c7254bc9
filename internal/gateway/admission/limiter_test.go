package admission

import (
	"fmt"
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
	limiters []*Limiter
	queue    []entry
}

// totals describes one call of runLoad.
type totals struct {
	refusedCount, sealedCount, maxQueueLength int
	maxWait                                   time.Duration
	clientSealedCounts                        map[string]int
}

func newModel(gatewayCount, capacity int) *model {
	m := &model{now: time.Unix(1e9, 0), capacity: capacity}
	for range gatewayCount {
		m.limiters = append(m.limiters, NewLimiter(window))
	}
	return m
}

// runLoad offers rates[client] transactions per second, spread over all gateways.
func (m *model) runLoad(duration time.Duration, rates ...int) totals {
	const ticksPerSecond = int(time.Second / tick)
	result := totals{clientSealedCounts: map[string]int{}}
	for range duration / tick {
		m.now = m.now.Add(tick)
		for range m.capacity / ticksPerSecond {
			if len(m.queue) == 0 || m.now.Sub(m.queue[0].ticket.admittedAt) < pipelineDelay {
				break
			}
			first := m.queue[0]
			first.limiter.Complete(m.now, first.ticket)
			m.queue = m.queue[1:]
			result.sealedCount++
			result.clientSealedCounts[first.ticket.client]++
			result.maxWait = max(result.maxWait, m.now.Sub(first.ticket.admittedAt))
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
	limiter, now := NewLimiter(1000), time.Unix(1e9, 0)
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
	if count := limiter.CountInFlight() + len(limiter.clientCounts) + limiter.tickets.Len(); count != 0 {
		t.Fatalf("%d entries remain after all releases, expected 0", count)
	}
}
