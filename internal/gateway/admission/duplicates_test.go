package admission

import (
	"fmt"
	"testing"
	"time"
)

const (
	limiterCount = 3
	// A block reaches the verifiers after orderDelay, and its receipts take sealDelay after them.
	orderDelay = 400 * time.Millisecond
	sealDelay  = 200 * time.Millisecond
	// skipCost is the verifiers' work for a duplicate, relative to an executed transaction.
	skipCost = 0.2
)

// block holds the copies that were admitted in one blockInterval.
type block struct {
	entries       []entry
	distinctCount int
	orderedAt     time.Time
	sealedAt      time.Time
}

// blockModel is a pipeline that is bound by its verifiers. Each client sends its requests to several
// gateways.
type blockModel struct {
	now      time.Time
	capacity int
	// blockInterval is the time over which admitted copies form one block, which seals as a whole.
	blockInterval time.Duration
	limiters      []*Limiter
	open          block
	unsealed      []block
	// busyUntil is when the verifiers finish the last block, and backlog the copies in unsealed.
	busyUntil time.Time
	backlog   int
}

// blockTotals describes one call of blockModel.runLoad.
type blockTotals struct {
	refusedCount, distinctCount, copyCount, maxBacklog int
	maxWait                                            time.Duration
}

func newBlockModel(seed, capacity int) *blockModel {
	m := &blockModel{now: time.Unix(1e9, 0), capacity: capacity, blockInterval: 50 * time.Millisecond}
	for index := range limiterCount {
		m.limiters = append(m.limiters, newLimiter(window, seed*limiterCount+index))
	}
	return m
}

// runLoad offers rate distinct transactions per second, each to copyCount gateways.
func (m *blockModel) runLoad(duration time.Duration, rate, copyCount int) (result blockTotals) {
	for range duration / tick {
		m.now = m.now.Add(tick)
		for len(m.unsealed) > 0 && !m.unsealed[0].sealedAt.After(m.now) {
			m.sealBlock(&result)
		}
		for client := range limiterCount {
			result.refusedCount += m.submitRequest(client, rate/limiterCount/int(time.Second/tick), copyCount)
		}
		if m.now.UnixNano()%int64(m.blockInterval) == 0 {
			m.orderBlock()
		}
		result.maxBacklog = max(result.maxBacklog, m.backlog)
	}
	return result
}

// submitRequest returns the number of transactions of which no copy was admitted.
func (m *blockModel) submitRequest(client, count, copyCount int) (refusedCount int) {
	admittedIndexes := map[int]bool{}
	for copyIndex := range copyCount {
		limiter := m.limiters[(client+copyIndex)%limiterCount]
		admittedCount, ticket := limiter.Admit(m.now, fmt.Sprint(client), count, uint64(m.backlog))
		for offset := range admittedCount {
			admittedIndexes[(ticket.FirstIndex+offset)%count] = true
			m.open.entries = append(m.open.entries, entry{limiter, ticket})
		}
	}
	m.open.distinctCount += len(admittedIndexes)
	return count - len(admittedIndexes)
}

func (m *blockModel) orderBlock() {
	work := float64(m.open.distinctCount) + skipCost*float64(len(m.open.entries)-m.open.distinctCount)
	m.open.orderedAt = m.now.Add(orderDelay)
	if m.busyUntil.Before(m.open.orderedAt) {
		m.busyUntil = m.open.orderedAt
	}
	m.busyUntil = m.busyUntil.Add(time.Duration(work / float64(m.capacity) * float64(time.Second)))
	m.open.sealedAt = m.busyUntil.Add(sealDelay)
	m.backlog += len(m.open.entries)
	m.unsealed, m.open = append(m.unsealed, m.open), block{}
}

func (m *blockModel) sealBlock(result *blockTotals) {
	sealed := m.unsealed[0]
	m.unsealed, m.backlog = m.unsealed[1:], m.backlog-len(sealed.entries)
	for _, e := range sealed.entries {
		e.limiter.Complete(m.now, e.ticket)
		result.maxWait = max(result.maxWait, m.now.Sub(e.ticket.admittedAt))
	}
	for _, limiter := range m.limiters {
		limiter.RecordSeal(m.now, m.now.Sub(sealed.orderedAt), len(sealed.entries))
	}
	result.distinctCount += sealed.distinctCount
	result.copyCount += len(sealed.entries)
}

func TestOverloadWithDuplicatesSealsCapacity(t *testing.T) {
	const onsetSeconds, steadySeconds, maxSteadyWait = 30, 10, 3500 * time.Millisecond
	for seed, test := range []struct{ capacity, rateFactor int }{{4200, 2}, {4200, 4}, {30_000, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m, capacity := newBlockModel(seed, test.capacity), test.capacity
			m.runLoad(10*time.Second, capacity/2, 1)
			onset := m.runLoad(onsetSeconds*time.Second, test.rateFactor*capacity, 2)
			steady := m.runLoad(steadySeconds*time.Second, test.rateFactor*capacity, 2)
			sealedShare := float64(onset.distinctCount+steady.distinctCount) / float64((onsetSeconds+steadySeconds)*capacity)
			t.Logf("sealedShare=%.3f, onset %+v, steady %+v", sealedShare, onset, steady)
			if sealedShare < 0.9 {
				t.Errorf("sealedShare=%.3f, expected at least 0.9", sealedShare)
			}
			if maxBacklog := 4 * capacity; steady.maxWait > maxSteadyWait || steady.maxBacklog > maxBacklog {
				t.Errorf("maxWait=%s maxBacklog=%d, expected at most %s and %d", steady.maxWait, steady.maxBacklog, maxSteadyWait, maxBacklog)
			}
			m.runLoad(10*time.Second, capacity/2, 1)
			if after := m.runLoad(5*time.Second, capacity/2, 1); after.refusedCount != 0 || after.maxWait > time.Second {
				t.Errorf("10 s after the overload: %+v, expected no refusal and no queueing", after)
			}
		})
	}
}

func TestOnsetDoesNotRaiseTargetWait(t *testing.T) {
	const capacity = 4200
	m := newBlockModel(0, capacity)
	m.blockInterval = 200 * time.Millisecond
	m.runLoad(10*time.Second, capacity, 1)
	m.runLoad(10*time.Second, capacity/2, 1)
	for range 50 {
		m.runLoad(100*time.Millisecond, 4*capacity, 2)
		if wait := m.limiters[0].getTargetWait(); wait != minTargetWait {
			t.Fatalf("getTargetWait()=%s, expected %s", wait, minTargetWait)
		}
	}
}
