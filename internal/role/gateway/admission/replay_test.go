package admission

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/knownissue"
)

// These tests replay the seal rates that the reference network showed on separate machines, with noise.

// kilo stands for 1,000 transactions per second. The replays run at a tenth of the real rates.
const kilo = 100

// runReplays calls replay with six new gateways of the reference network, for several seeds and unloaded waits.
func runReplays(t *testing.T, replay func(t *testing.T, m *model)) {
	for _, delay := range []time.Duration{regionalDelay, globalDelay, 1250 * ms} {
		for seed := range uint64(5) {
			t.Run(fmt.Sprintf("delay=%s seed=%d", delay, seed), func(t *testing.T) {
				m := newModel(6, 36*kilo, delay)
				m.batchSize = batchSize * kilo / 1000
				m.setAssumedRate(referenceRate * kilo / 1000)
				m.addNoise(seed)
				m.runLoad(3*time.Second, 3*kilo)
				replay(t, m)
			})
		}
	}
}

// replayColdStep offers rate to a pipeline that needs 2 s to reach capacity, and returns the number of refusals.
func (m *model) replayColdStep(rate, capacity int) int {
	return m.replayCapacities(rate, rate*45/100, rate*80/100, capacity)
}

// replayOutage stops the seals for 1 s, and returns the number of refusals until the backlog has drained.
func (m *model) replayOutage(usedCount int) int {
	m.usedCount = usedCount
	refusedCount := m.runStall(time.Second, 25*kilo) + m.replayCapacities(25*kilo, 9*kilo, 18*kilo, 23*kilo, 28*kilo)
	return refusedCount + m.runLoad(25*time.Second, 25*kilo).refusedCount
}

func TestColdStepAfterStartRefusesNothing(t *testing.T) {
	t.Parallel()
	for rate, capacity := range map[int]int{25 * kilo: 30 * kilo, 45 * kilo: 50 * kilo} {
		t.Run(fmt.Sprintf("rate=%d", rate), func(t *testing.T) {
			runReplays(t, func(t *testing.T, m *model) {
				assert.Zero(t, m.replayColdStep(rate, capacity)+m.runLoad(15*time.Second, rate).refusedCount)
			})
		})
	}
}

func TestOutageAtPeakRefusesNothing(t *testing.T) {
	t.Parallel()
	for _, usedCount := range []int{6, 4} {
		for _, offset := range []time.Duration{time.Second, 10 * time.Second} {
			t.Run(fmt.Sprintf("usedCount=%d offset=%s", usedCount, offset), func(t *testing.T) {
				runReplays(t, func(t *testing.T, m *model) {
					refusedCount := m.replayColdStep(25*kilo, 36*kilo) + m.runLoad(offset, 25*kilo).refusedCount
					assert.Zero(t, refusedCount+m.replayOutage(usedCount))
				})
			})
		}
	}
}

// A deficit of 10 s must be refused. The limit follows the seal rate down, and must follow it up again.
func TestRefusalsEndAfterLongOutage(t *testing.T) {
	t.Parallel()
	runReplays(t, func(t *testing.T, m *model) {
		m.runLoad(5*time.Second, 25*kilo)
		m.replayCapacities(25*kilo, 1*kilo, 4*kilo, 6*kilo)
		assert.Positive(t, m.runLoad(17*time.Second, 25*kilo).refusedCount)
		m.capacity = 36 * kilo
		assert.LessOrEqual(t, m.runLoad(20*time.Second, 25*kilo).lastRefusal, max(3*time.Second, 8*m.delay))
	})
}

// requireSealedRatio requires that ratio of the capacity is sealed in 40 s at rate. The probes of an unloaded wait
// above 1 s leave the pipeline idle for up to 3% more.
func (m *model) requireSealedRatio(t *testing.T, rate int, ratio float64) *totals {
	if m.delay > time.Second {
		ratio -= 0.03
	}
	result := m.runLoad(40*time.Second, rate)
	require.GreaterOrEqual(t, float64(result.sealedCount)/result.capacityCount, ratio)
	return result
}

func TestNoisyOverloadSealsCapacityWithBoundedWait(t *testing.T) {
	t.Parallel()
	for percent, onsetSeconds := range map[int]time.Duration{115: 30, 200: 10, 1000: 5} {
		t.Run(fmt.Sprintf("percent=%d", percent), func(t *testing.T) {
			runReplays(t, func(t *testing.T, m *model) {
				rate := m.capacity * percent / 100
				onset := m.runLoad(onsetSeconds*time.Second, rate)
				if percent == 1000 {
					assert.LessOrEqual(t, onset.firstRefusal, m.delay+650*ms)
				}
				steady := m.requireSealedRatio(t, rate, 0.95)
				assert.LessOrEqual(t, steady.getWait(50), m.delay+minTargetWait)
				assert.LessOrEqual(t, steady.getWait(99), 3500*ms)
				assert.LessOrEqual(t, m.runLoad(10*time.Second, 25*kilo).lastRefusal, max(3*time.Second, 4*m.delay))
			})
		})
	}
}

// The load raises the latency to about the target wait or above it, but leaves the capacity.
func TestLimitFollowsLatencyInOverload(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{1300 * ms, 2 * time.Second} {
		t.Run(fmt.Sprintf("loadedDelay=%s", delay), func(t *testing.T) {
			runReplays(t, func(t *testing.T, m *model) {
				m.runLoad(5*time.Second, 75*kilo)
				m.delay = delay
				m.runLoad(2*probeInterval, 75*kilo)
				m.requireSealedRatio(t, 75*kilo, 0.95)
			})
		})
	}
}

// newBurstyModel returns a network that seals 57,000 tx/s. In a backlog, a quarter of its blocks wait for a late verifier.
// One block in the first second of the next load is sealed gap late.
func newBurstyModel(seed uint64, gap time.Duration) *model {
	m := newModel(6, 57*kilo, 330*ms)
	m.batchSize, m.orderDelay = batchSize*kilo/1000, 200*ms
	m.setAssumedRate(referenceRate * kilo / 1000)
	m.addNoise(seed)
	m.runLoad(4*time.Second, 3*kilo)
	gapAt := m.now.Add(500 * ms)
	m.drawExtraDelay = func() (delay time.Duration) {
		if gap > 0 && m.now.After(gapAt) {
			delay, gap = gap, 0
		} else if len(m.queued) > 1 && m.random.IntN(4) == 0 {
			delay = time.Duration(m.random.Int64N(int64(550 * ms)))
		}
		return delay
	}
	return m
}

// Each gap between the bursts looks like the start of a stall, after which the capacity might be higher.
func TestSlightOverloadWithBurstsOfSealsIsRecognized(t *testing.T) {
	t.Parallel()
	var err error
	for _, gap := range []time.Duration{0, 1300 * ms} {
		var waits []time.Duration
		for seed := range uint64(15) {
			waits = append(waits, newBurstyModel(seed, gap).runLoad(13*time.Second, 70*kilo).getWait(99))
			assert.Zero(t, newBurstyModel(seed, gap).runLoad(13*time.Second, 48*kilo).refusedCount, "gap=%s seed=%d", gap, seed)
		}
		slices.Sort(waits)
		if limit := maxOverloadWait + congestionTime; waits[len(waits)/2] > limit {
			err = errors.Join(err, fmt.Errorf("gap=%s has waits=%v, expected a median of at most %s", gap, waits, limit))
		}
	}
	knownissue.ExpectFailure(t, err)
}

// measureTakeover raises the latency by an outage, in which the clients of a failed gateway move to one other after 0.65 s.
// It returns the longest time in the queue of that gateway.
func measureTakeover(outageDelay time.Duration) (queueTime time.Duration) {
	const gatewayRate = 4 * kilo
	m := newModel(6, 36*kilo, regionalDelay)
	m.batchSize, m.orderDelay = batchSize*kilo/1000, 200*ms
	m.setAssumedRate(referenceRate * kilo / 1000)
	m.runLoad(10*time.Second, 6*gatewayRate)
	m.delay, m.usedCount = outageDelay, 5
	m.runLoad(650*ms, 5*gatewayRate)
	m.submitRequest(m.limiters[0], "moved", gatewayRate*65/100)
	for range 3 * time.Second / tick {
		m.submitRequest(m.limiters[0], "moved", gatewayRate/int(time.Second/tick))
		m.runLoad(tick, 5*gatewayRate)
		queueTime = max(queueTime, m.limiters[0].queueAge)
	}
	return queueTime
}

func TestTakeoverInAnOutageIsHardlyQueued(t *testing.T) {
	t.Parallel()
	var err error
	for _, delay := range []time.Duration{regionalDelay, 800 * ms, time.Second} {
		if queueTime := measureTakeover(delay); queueTime > 2*UpdateInterval {
			err = errors.Join(err, fmt.Errorf("delay=%s has queueTime=%s, expected at most %s", delay, queueTime, 2*UpdateInterval))
		}
	}
	knownissue.ExpectFailure(t, err)
}

// checkStallInASurge raises the load to 84% of the capacity, stalls the network 1 to 3 s later, and returns an error for a refusal.
func checkStallInASurge(stallTime time.Duration) (err error) {
	const rate = 48 * kilo
	for seed := range uint64(20) {
		m := newBurstyModel(seed, 0)
		refusedCount := m.runLoad(time.Duration(1+seed%3)*time.Second, rate).refusedCount
		m.isStalled = true
		refusedCount += m.runLoad(stallTime, rate).refusedCount
		m.isStalled = false
		if refusedCount += m.runLoad(7*time.Second, rate).refusedCount; refusedCount > 0 {
			err = errors.Join(err, fmt.Errorf("seed %d has refusedCount=%d, expected 0", seed, refusedCount))
		}
	}
	return err
}

func TestShortStallInASurgeCausesNoRefusal(t *testing.T) {
	t.Parallel()
	assert.NoError(t, checkStallInASurge(time.Second))
}

func TestLongStallInASurgeCausesNoRefusal(t *testing.T) {
	t.Parallel()
	knownissue.ExpectFailure(t, checkStallInASurge(2*time.Second))
}
