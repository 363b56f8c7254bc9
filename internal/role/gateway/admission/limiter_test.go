package admission

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	ms              = time.Millisecond
	maxOverloadWait = 2 * time.Second
)

var delays = []time.Duration{localDelay, regionalDelay, globalDelay}

func TestStepWithinAssumedRateIsAdmittedAtOnce(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		for _, priorRate := range []int{0, 3000} {
			m := newModel(6, 32_000, delay)
			m.setAssumedRate(referenceRate)
			m.runLoad(10*time.Second, priorRate)
			result := m.runLoad(10*time.Second, 25_000)
			assert.Zero(t, result.refusedCount, "delay=%s", delay)
			assert.LessOrEqual(t, result.getWait(100), delay+2*blockInterval, "delay=%s", delay)
		}
	}
}

func TestStepToNearlyTheCapacityRefusesNothing(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		m := newModel(6, 47_000, delay)
		m.setAssumedRate(referenceRate)
		m.runLoad(10*time.Second, 3000)
		refusedCount := m.runLoad(3*time.Second, 45_000).refusedCount + m.runStall(time.Second, 45_000)
		assert.Zero(t, refusedCount+m.runLoad(15*time.Second, 45_000).refusedCount, "delay=%s", delay)
	}
}

func TestStepBeyondAssumedRateIsOnlyDelayed(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		for _, priorRate := range []int{0, 3000} {
			m := newModel(3, 32_000, delay)
			m.setAssumedRate(3000)
			m.runLoad(10*time.Second, priorRate)
			result := m.runLoad(20*time.Second, 25_000)
			assert.Zero(t, result.refusedCount, "delay=%s priorRate=%d", delay, priorRate)
			assert.LessOrEqual(t, result.getWait(50), delay+2*blockInterval, "delay=%s priorRate=%d", delay, priorRate)
		}
	}
}

func TestStepIntoColdPipelineIsAdmitted(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		m := newModel(4, 30_000, delay)
		m.runLoad(10*time.Second, 3000)
		m.capacity = 12_000
		refusedCount := m.runLoad(500*ms, 25_000).refusedCount
		m.capacity = 30_000
		assert.Zero(t, refusedCount+m.runLoad(10*time.Second, 25_000).refusedCount, "delay=%s", delay)
	}
}

func TestStallDuringStepIsAbsorbed(t *testing.T) {
	t.Parallel()
	for offset := time.Duration(0); offset < 3*time.Second; offset += 400 * ms {
		for _, stalls := range [][]time.Duration{
			{500 * ms}, {time.Second}, {2 * time.Second}, {time.Second, time.Second},
		} {
			m := newModel(1, 28_000, regionalDelay)
			m.runLoad(5*time.Second, 3000)
			refusedCount := m.runLoad(offset, 25_000).refusedCount
			for _, stall := range stalls {
				refusedCount += m.runStall(stall, 25_000) + m.runLoad(100*ms, 25_000).refusedCount
			}
			assert.Zero(t, refusedCount+m.runLoad(15*time.Second, 25_000).refusedCount,
				"offset=%s stalls=%v", offset, stalls)
		}
	}
}

// countRefusalsOfSmallNetwork steps from 100 tx/s to rate, and stalls after offset. A network with one verifier assumes
// a rate far below its capacity.
func countRefusalsOfSmallNetwork(delay, offset, stall time.Duration, rate int) int {
	m := newModel(1, 1100, delay)
	m.setAssumedRate(8)
	m.runLoad(10*time.Second, 100)
	return m.runLoad(offset, rate).refusedCount + m.runStall(stall, rate) + m.runLoad(30*time.Second, rate).refusedCount
}

func TestStallAtTheStepOfASmallNetworkIsAbsorbed(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		delay, maxStall time.Duration
		rate            int
	}{
		{localDelay, 4500 * ms, 500}, {regionalDelay, 4500 * ms, 500}, {globalDelay, 4500 * ms, 500},
		{localDelay, 4000 * ms, 900}, {regionalDelay, 4500 * ms, 900},
	} {
		for stall := 500 * ms; stall <= test.maxStall; stall += 500 * ms {
			for _, offset := range []time.Duration{0, 100 * ms, 500 * ms} {
				assert.Zero(t, countRefusalsOfSmallNetwork(test.delay, offset, stall, test.rate), "%+v stall=%s offset=%s", test, stall, offset)
			}
		}
	}
}

func TestStepOfASmallNetworkToNearlyItsCapacityRefusesNothing(t *testing.T) {
	t.Parallel()
	assert.Zero(t, countRefusalsOfSmallNetwork(globalDelay, 0, 0, 900))
	assert.Zero(t, countRefusalsOfSmallNetwork(localDelay, 0, 4500*ms, 900))
}

func TestLongestStallIsAbsorbed(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		m := newModel(4, 3000, delay)
		m.runLoad(10*time.Second, 2500)
		assert.Zero(t, m.runStall(maxWait, 2500)+m.runLoad(35*time.Second, 2500).refusedCount, "delay=%s", delay)
	}
}

func TestFailoverDuringStallIsAdmitted(t *testing.T) {
	t.Parallel()
	m := newModel(1, 30_000, regionalDelay)
	m.runLoad(10*time.Second, 8000)
	assert.Zero(t, m.runStall(2*time.Second, 8000, 17_000)+m.runLoad(10*time.Second, 8000, 17_000).refusedCount)
}

// Lost machines stop sealing, and leave little spare capacity. The clients of lost gateways move to the rest.
func TestBacklogOfOutageDrainsWithoutRefusal(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		for _, stall := range []time.Duration{0, 400 * ms, time.Second, 2500*ms - delay} {
			for _, usedCount := range []int{6, 4, 3} {
				m := newModel(6, 32_000, delay)
				m.runLoad(10*time.Second, 25_000)
				m.usedCount = usedCount
				refusedCount := m.runStall(stall, 25_000)
				m.capacity = 15_000
				refusedCount += m.runLoad(2*time.Second, 25_000).refusedCount
				m.capacity = 27_000
				refusedCount += m.runLoad(30*time.Second, 25_000).refusedCount
				assert.Zero(t, refusedCount, "delay=%s stall=%s usedCount=%d", delay, stall, usedCount)
			}
		}
	}
}

func TestPartialStallSoonAfterStepIsAbsorbed(t *testing.T) {
	t.Parallel()
	m := newModel(4, 30_000, regionalDelay)
	m.runLoad(10*time.Second, 3000)
	m.runLoad(3*time.Second, 25_000)
	m.capacity = 6000
	refusedCount := m.runLoad(2*time.Second, 25_000).refusedCount
	m.capacity = 27_000
	require.Zero(t, refusedCount+m.runLoad(20*time.Second, 25_000).refusedCount)
}

func TestLightLoadIsAdmittedDuringStallAtHighLatency(t *testing.T) {
	t.Parallel()
	const rate = 30
	for _, stall := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second} {
		m := newModel(1, 10*rate, 2*time.Second)
		refusedCount := m.runLoad(4*time.Second, rate).refusedCount + m.runStall(stall, rate)
		assert.Zero(t, refusedCount+m.runLoad(20*time.Second, rate).refusedCount, "stall=%s", stall)
	}
}

func TestLongStallBoundsBacklogAndEnds(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		m := newModel(1, 15_000, delay)
		m.runLoad(5*time.Second, 10_000)
		assert.Positive(t, m.runStall(time.Minute, 10_000))
		assert.LessOrEqual(t, m.limiters[0].CountInFlight()+m.limiters[0].CountQueued(), 80_000)
		m.runLoad(20*time.Second, 10_000)
		assert.Zero(t, m.runLoad(5*time.Second, 10_000).refusedCount, "delay=%s", delay)
	}
}

func TestLastingLossOfCapacityIsOverload(t *testing.T) {
	t.Parallel()
	m := newModel(3, 12_000, regionalDelay)
	m.runLoad(20*time.Second, 10_000)
	m.capacity = 4000
	assert.LessOrEqual(t, m.runLoad(20*time.Second, 10_000).getWait(100), maxWait*10_000/4000)
	steady := m.runLoad(10*time.Second, 10_000)
	assert.GreaterOrEqual(t, steady.sealedCount, 38_000)
	assert.LessOrEqual(t, steady.getWait(99), maxOverloadWait)
}

func TestRiseOfLatencyRefusesNothing(t *testing.T) {
	t.Parallel()
	for delay := 600 * ms; delay <= 4*time.Second; delay += 400 * ms {
		m := newModel(3, 6000, regionalDelay)
		m.runLoad(5*time.Second, 5000)
		m.delay = delay
		assert.Zero(t, m.runLoad(30*time.Second, 5000).refusedCount, "delay=%s", delay)
	}
}

func TestOverloadEndsAfterLatencyHasRisenAboveTarget(t *testing.T) {
	t.Parallel()
	for delay := 2 * time.Second; delay <= 4*time.Second; delay += 500 * ms {
		m := newModel(3, 6000, regionalDelay)
		m.runLoad(5*time.Second, 24_000)
		m.delay = delay
		m.runLoad(15*delay, 5000)
		assert.Zero(t, m.runLoad(10*time.Second, 5000).refusedCount, "delay=%s", delay)
	}
}

func TestLostTransactionChangesNothing(t *testing.T) {
	t.Parallel()
	m := newModel(1, 30_000, regionalDelay)
	m.limiters[0].Submit(m.now, Request{Client: "lost", Count: 1, Admit: func(int, int) {}})
	m.runLoad(10*time.Second, 3000)
	assert.Zero(t, m.runLoad(5*time.Second, 25_000).refusedCount)
	assert.LessOrEqual(t, m.runLoad(10*time.Second, 60_000).getWait(99), maxOverloadWait)
}

func TestOverloadSealsCapacityWithBoundedWait(t *testing.T) {
	t.Parallel()
	const seconds = 30
	for _, delay := range delays {
		for _, test := range []struct{ gatewayCount, capacity int }{{1, 300}, {6, 30_000}, {10, 11_000}} {
			for _, percent := range []int{110, 150, 200, 300, 1000} {
				t.Run(fmt.Sprintf("delay=%s %+v percent=%d", delay, test, percent), func(t *testing.T) {
					m := newModel(test.gatewayCount, test.capacity, delay)
					m.runLoad(5*time.Second, test.capacity/8)
					result := m.runLoad(seconds*time.Second, test.capacity*percent/100)
					sealedPercent := int(
						100 * float64(result.sealedCount) / (seconds - delay.Seconds()) / float64(test.capacity),
					)
					assert.GreaterOrEqual(t, sealedPercent, 95)
					maxP99 := max(maxOverloadWait+blockInterval, 3*delay+congestionTime)
					assert.LessOrEqual(t, result.getWait(99), maxP99)
					if percent >= 150 {
						assert.Positive(t, result.refusedCount)
					}
					if percent >= 300 {
						assert.LessOrEqual(t, result.firstRefusal, 2*time.Second)
					}
					m.runLoad(3*time.Second, test.capacity/4)
					after := m.runLoad(2*time.Second, test.capacity/4)
					assert.Zero(t, after.refusedCount)
					assert.LessOrEqual(t, after.getWait(100), delay+2*blockInterval)
				})
			}
		}
	}
}

// Nodes that share processors have far less capacity than their number suggests.
func TestOverloadBelowAssumedRateIsLimited(t *testing.T) {
	t.Parallel()
	for _, percent := range []int{110, 200, 1000} {
		m := newModel(4, 3000, regionalDelay)
		m.setAssumedRate(referenceRate)
		m.runLoad(5*time.Second, 300)
		m.runLoad(20*time.Second, 30*percent)
		steady := m.runLoad(20*time.Second, 30*percent)
		assert.GreaterOrEqual(t, steady.sealedCount, 57_000)
		assert.LessOrEqual(t, steady.getWait(99), maxOverloadWait)
	}
}

func TestCancelledTransactionsTakeNoCapacity(t *testing.T) {
	t.Parallel()
	m := newModel(3, 10_000, regionalDelay)
	m.repeatedPercent = 66
	m.runLoad(10*time.Second, 90_000)
	assert.GreaterOrEqual(t, m.runLoad(10*time.Second, 90_000).sealedCount, 95_000)
}

func TestOverloadWithRareSealsKeepsThroughput(t *testing.T) {
	t.Parallel()
	const capacity = 11_000
	for _, interval := range []time.Duration{400 * ms, time.Second} {
		m := newModel(1, capacity, regionalDelay)
		m.blockInterval = interval
		m.limiters[0] = NewLimiter(Config{Window: window, BatchSize: batchSize, BlockInterval: interval})
		m.runLoad(6*time.Second, 3000)
		assert.LessOrEqual(t, m.runLoad(30*time.Second, 4*capacity).getWait(100), maxOverloadWait+5*interval)
		steady := m.runLoad(30*time.Second, 4*capacity)
		assert.GreaterOrEqual(t, steady.sealedCount, 27*capacity, "interval=%s", interval)
	}
}

// The second gateway has seen no unloaded wait, so it allows for that of six regions.
func TestIdleGatewayGainsItsShareOfOverload(t *testing.T) {
	t.Parallel()
	m := newModel(2, 10_000, regionalDelay)
	m.setAssumedRate(100)
	m.usedCount = 1
	m.runLoad(10*time.Second, 40_000)
	m.usedCount = 2
	assert.LessOrEqual(t, m.runLoad(60*time.Second, 80_000).getWait(99), maxOverloadWait+regionalDelay)
	assert.Greater(t, 2*m.limiters[1].CountInFlight(), m.limiters[0].CountInFlight())
}

func TestHeavyClientDoesNotDisplaceLightClient(t *testing.T) {
	t.Parallel()
	m := newModel(1, 10_000, regionalDelay)
	m.runLoad(5*time.Second, 0, 1000)
	assert.GreaterOrEqual(t, m.runLoad(10*time.Second, 100_000, 1000).clientSealedCounts["1"], 8000)
	assert.GreaterOrEqual(t, m.runLoad(10*time.Second, 100_000, 1000).clientSealedCounts["1"], 9500)
}

// Transactions stay in flight for long if they lack credit, or wait for a contended key.
func TestClientWithSlowTransactionsDoesNotBlockOthers(t *testing.T) {
	t.Parallel()
	m := newModel(1, 10_000, regionalDelay)
	m.runLoad(5*time.Second, 500, 500)
	refusedCount := 0
	for range 30 {
		m.limiters[0].Submit(m.now, Request{
			Client: "slow", Count: 20_000, Admit: func(int, int) {}, Refuse: func(int, int, time.Duration) {},
		})
		refusedCount += m.runLoad(time.Second, 500, 500).refusedCount
	}
	assert.Zero(t, refusedCount)
	assert.GreaterOrEqual(t, m.totals.sealedCount, 950)
}

func TestWindowBoundsAllClients(t *testing.T) {
	t.Parallel()
	limiter, now := NewLimiter(Config{Window: 1000, BatchSize: batchSize, AssumedRate: 1e6}), time.Unix(1e9, 0)
	const clientCount, requestSize = 2000, 100
	decidedCount := 0
	for client := range clientCount {
		nextIndex := 0
		decide := func(start, end int) {
			require.Equal(t, nextIndex, start)
			require.Greater(t, end, start)
			nextIndex, decidedCount = end, decidedCount+end-start
		}
		limiter.Submit(now, Request{
			Client: strconv.Itoa(client), Count: requestSize,
			Admit: decide, Refuse: func(start, end int, _ time.Duration) { decide(start, end) },
		})
	}
	limiter.Update(now)
	require.Equal(t, 1000, limiter.CountInFlight())
	require.LessOrEqual(t, limiter.CountQueued(), 1000)
	limiter.Update(now.Add(time.Minute))
	for client, count := range limiter.clientCounts {
		for range count {
			limiter.Cancel(client)
		}
	}
	require.Equal(t, clientCount*requestSize, decidedCount)
	require.Zero(t, limiter.CountQueued()+len(limiter.queue.clients)+len(limiter.groups)+len(limiter.clientCounts))
}

// Receipts precede RecordSeal, so a sample may have no seal of the network, and clocks jump.
func TestLimitStaysValidUnderRandomCalls(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1e9, 0)
		limiter := NewLimiter(Config{Window: 1000, BatchSize: 8, BlockInterval: blockInterval})
		var openClients []string
		for range 500 {
			now = now.Add([]time.Duration{0, ms, 100 * ms, 3 * time.Second, -time.Second}[random.IntN(5)])
			client := strconv.Itoa(random.IntN(3))
			limiter.Submit(now, Request{
				Client: client, Count: random.IntN(30), RetryAge: time.Duration(random.IntN(3)) * time.Second,
				Admit: func(start, end int) {
					openClients = append(openClients, slices.Repeat([]string{client}, end-start)...)
				},
				Refuse: func(_, _ int, retryDelay time.Duration) {
					require.GreaterOrEqual(t, retryDelay, time.Duration(0))
				},
			})
			for range random.IntN(len(openClients) + 1) {
				[]func(string){limiter.Complete, limiter.Cancel}[random.IntN(2)](openClients[0])
				openClients = openClients[1:]
			}
			limiter.RecordSeal(random.IntN(2) * random.IntN(100))
			limiter.Update(now)
			require.Positive(t, limiter.GetLimit(now), "seed=%d", seed)
			require.Len(t, openClients, limiter.CountInFlight(), "seed=%d", seed)
		}
	}
}

func TestWindowCountsWeights(t *testing.T) {
	t.Parallel()
	limiter, admittedCount := NewLimiter(Config{Window: 160, BatchSize: batchSize, AssumedRate: 1e6}), 0
	limiter.Submit(time.Unix(1e9, 0), Request{
		Count: 100, GetWeight: func(int) int { return 16 },
		Admit: func(start, end int) { admittedCount += end - start },
	})
	require.Equal(t, 10, admittedCount)
	require.Equal(t, 160, limiter.CountInFlight())
}

// New requests alone exceed the capacity, so the newest-first order would never reach the retries.
func TestRetriesPrecedeNewRequestsOfTheirClientOnly(t *testing.T) {
	t.Parallel()
	const capacity, retrySize = 1000, 20
	m := newModel(1, capacity, localDelay)
	require.Positive(t, m.runLoad(25*time.Second, 4*capacity, 4*capacity).refusedCount)
	limiter := m.limiters[0]
	var admittedAges []time.Duration
	for _, age := range []time.Duration{time.Minute, time.Hour, time.Second} {
		limiter.Submit(m.now, Request{
			Client: "0", Count: retrySize, RetryAge: age,
			Admit: func(start, end int) {
				admittedAges = append(admittedAges, slices.Repeat([]time.Duration{age}, end-start)...)
				m.open.entries = append(m.open.entries, entry{limiter, "0", end - start, m.now})
				m.open.count += end - start
			},
			Refuse: func(int, int, time.Duration) {},
		})
	}
	sealedCounts := m.runLoad(2*time.Second, 4*capacity, 4*capacity).clientSealedCounts
	require.Len(t, admittedAges, 3*retrySize)
	require.Equal(t, []time.Duration{time.Hour, time.Minute, time.Second}, slices.Compact(admittedAges))
	require.InDelta(t, sealedCounts["0"], sealedCounts["1"], 2)
}

// Several clients can share an address, and nothing proves a RetryAge.
func TestFalseRetryAgeDoesNotStarveItsAddress(t *testing.T) {
	t.Parallel()
	const capacity = 1000
	for _, honestAge := range []time.Duration{0, time.Second} {
		m := newModel(1, capacity, localDelay)
		require.Positive(t, m.runLoad(25*time.Second, 4*capacity).refusedCount)
		limiter, admittedCounts := m.limiters[0], map[time.Duration]int{}
		ages := []time.Duration{time.Hour, honestAge}
		for range 10 * time.Second / tick {
			slices.Reverse(ages)
			for _, age := range ages {
				limiter.Submit(m.now, Request{
					Client: "0", Count: 2 * capacity / int(time.Second/tick), RetryAge: age,
					Admit: func(start, end int) {
						admittedCounts[age] += end - start
						m.open.entries = append(m.open.entries, entry{limiter, "0", end - start, m.now})
						m.open.count += end - start
					},
					Refuse: func(int, int, time.Duration) {},
				})
			}
			m.runLoad(tick)
		}
		assert.Greater(t, admittedCounts[honestAge], admittedCounts[time.Hour]/10, "honestAge=%s", honestAge)
	}
}

// After an outage, a client repeats its transactions in doubt in requests that are longer than the queue of an overload.
func TestLargeRetryKeepsItsPriorityUntilTheTimeout(t *testing.T) {
	t.Parallel()
	const capacity, retrySize = 200, 1024
	m := newModel(1, capacity, localDelay)
	require.Positive(t, m.runLoad(25*time.Second, 4*capacity).refusedCount)
	limiter, admittedCount := m.limiters[0], 0
	var retryDelays []time.Duration
	limiter.Submit(m.now, Request{
		Client: "0", Count: retrySize, RetryAge: time.Minute,
		Admit: func(start, end int) {
			admittedCount += end - start
			m.open.entries = append(m.open.entries, entry{limiter, "0", end - start, m.now})
			m.open.count += end - start
		},
		Refuse: func(_, _ int, retryDelay time.Duration) { retryDelays = append(retryDelays, retryDelay) },
	})
	m.runLoad(congestionTime, 4*capacity)
	assert.Empty(t, retryDelays)
	assert.Greater(t, admittedCount, int(capacity*congestionTime.Seconds())/2)
	m.runLoad(UpdateInterval, 4*capacity)
	assert.Len(t, retryDelays, 1)
}

func TestLargeRetryDoesNotDisplaceOrPostponeOtherRequests(t *testing.T) {
	t.Parallel()
	measureRetryDelay := func(retrySize int) (retryDelay time.Duration) {
		limiter, now := NewLimiter(Config{Window: window, BatchSize: batchSize}), time.Unix(1e9, 0)
		submit := func(count int, retryAge time.Duration) {
			limiter.Submit(now, Request{
				Count: count, RetryAge: retryAge, Admit: func(int, int) {},
				Refuse: func(_, _ int, delay time.Duration) { retryDelay = delay },
			})
		}
		submit(100*batchSize, 0)
		now = now.Add(2 * maxWait)
		limiter.Update(now)
		require.True(t, limiter.estimator.isOverloaded)

		submit(batchSize, 0)
		now = now.Add(UpdateInterval)
		submit(retrySize, time.Minute)
		limiter.Update(now)
		require.Equal(t, batchSize+retrySize, limiter.CountQueued())
		retryDelay = 0
		limiter.Update(now.Add(congestionTime))
		require.Equal(t, retrySize, limiter.CountQueued())
		return retryDelay
	}
	for _, retrySize := range []int{1, 20 * batchSize} {
		require.Equal(t, maxNetworkLatency+queueingTarget, measureRetryDelay(retrySize), "retrySize=%d", retrySize)
	}
}

func TestWindowBoundsTheRetriesOfAllClients(t *testing.T) {
	t.Parallel()
	limiter, now := NewLimiter(Config{Window: 1000, BatchSize: batchSize}), time.Unix(1e9, 0)
	for client := range 100 {
		limiter.Submit(now, Request{
			Client: strconv.Itoa(client), Count: 1000, RetryAge: time.Minute,
			Admit: func(int, int) {}, Refuse: func(int, int, time.Duration) {},
		})
	}
	require.Greater(t, limiter.CountQueued(), 1000)
	limiter.Update(now)
	require.LessOrEqual(t, limiter.CountQueued(), 1000)
}

func TestBurstThatDrainsRefusesNothing(t *testing.T) {
	t.Parallel()
	const capacity, burstTime = 3000, 300 * ms
	for _, delay := range delays {
		m := newModel(3, capacity, delay)
		m.runLoad(5*time.Second, capacity*19/20)
		assert.Zero(t, m.runLoad(burstTime, 10*capacity).refusedCount+m.runLoad(10*time.Second, capacity/2).refusedCount, "delay=%s", delay)
	}
}
