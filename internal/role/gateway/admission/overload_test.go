package admission

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/knownissue"
)

// A gateway's part of the capacity rises when other gateways begin to refuse.
func TestOnsetOfOverloadAdmitsNoStaleRequest(t *testing.T) {
	t.Parallel()
	for onset := 2 * time.Second; onset <= 5*time.Second; onset += 200 * ms {
		m := newModel(1, 3000, 280*ms)
		m.runLoad(10*time.Second, 2800)
		assert.LessOrEqual(t, m.runLoad(onset, 4500).getWait(100), maxOverloadWait, "onset=%s", onset)
		m.capacity = 6000
		assert.LessOrEqual(t, m.runLoad(5*time.Second, 4500).getWait(100), maxOverloadWait, "onset=%s", onset)
	}
}

// The times are those of docs/api.md. An earlier refusal would also hit a step within the capacity.
func TestRefusalsBeginWhenTheManualSays(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		percent          int
		minTime, maxTime time.Duration
	}{
		{1000, 500 * ms, 2 * time.Second}, {200, 2 * time.Second, 4 * time.Second}, {115, 7500 * ms, 16_500 * ms},
	} {
		for _, delay := range delays {
			for _, priorRate := range []int{360, 2400} {
				m := newModel(4, 3000, delay)
				m.runLoad(10*time.Second, priorRate)
				result := m.runLoad(20*time.Second, 30*test.percent)
				label := fmt.Sprintf("percent=%d delay=%s priorRate=%d", test.percent, delay, priorRate)
				assert.GreaterOrEqual(t, result.firstRefusal, test.minTime, label)
				assert.LessOrEqual(t, result.firstRefusal, test.maxTime, label)
				assert.LessOrEqual(t, result.getWait(100), 3500*ms, label)
			}
		}
	}
}

func TestSteadyOverloadBoundsEveryWaitAndEnds(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ gatewayCount, capacity, rateFactor int }{
		{4, 2000, 4}, {4, 30_000, 4}, {4, 100_000, 4}, {3, 4200, 2}, {3, 4200, 4}, {3, 30_000, 2},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			m, rate := newModel(test.gatewayCount, test.capacity, regionalDelay), test.rateFactor*test.capacity
			m.runLoad(5*time.Second, test.capacity/2)
			m.runLoad(20*time.Second, rate)
			steady := m.runLoad(20*time.Second, rate)
			assert.GreaterOrEqual(t, steady.sealedCount, 18*test.capacity)
			assert.LessOrEqual(t, steady.getWait(100), maxOverloadWait)
			m.runLoad(10*time.Second, test.capacity/2)
			after := m.runLoad(5*time.Second, test.capacity/2)
			assert.Zero(t, after.refusedCount)
			assert.LessOrEqual(t, after.getWait(100), regionalDelay+blockInterval+tick)
			assert.False(t, m.limiters[0].estimator.isOverloaded)
		})
	}
}

func TestOverloadEndsAtAnyLatency(t *testing.T) {
	t.Parallel()
	for delay := 600 * ms; delay <= 4*time.Second; delay += 200 * ms {
		m := newModel(1, 6000, regionalDelay)
		m.runLoad(15*time.Second, 24_000)
		m.delay = delay
		m.runLoad(max(20*time.Second, 15*delay), 5000)
		assert.Zero(t, m.runLoad(5*time.Second, 5000).refusedCount, "delay=%s", delay)
	}
}

func TestAdmissionRecoversFromLongStall(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{regionalDelay, 4 * time.Second} {
		m := newModel(1, 15_000, regionalDelay)
		m.runLoad(5*time.Second, 10_000)
		m.delay = delay
		assert.Positive(t, m.runStall(12*time.Second, 10_000), "delay=%s", delay)
		m.runLoad(10*time.Second+10*delay, 10_000)
		assert.Zero(t, m.runLoad(5*time.Second, 10_000).refusedCount, "delay=%s", delay)
	}
}

func TestBacklogOfLightLoadIsBoundedDuringLongStall(t *testing.T) {
	t.Parallel()
	const rate = batchSize / 4
	m := newModel(1, 10*rate, regionalDelay)
	m.runLoad(4*time.Second, rate)
	assert.Positive(t, m.runStall(time.Minute, rate))
	assert.LessOrEqual(t, m.limiters[0].CountInFlight(), int(batchSize*maxWait/time.Second))
}

func TestNewClientsDoNotExtendOverload(t *testing.T) {
	t.Parallel()
	m := newModel(1, 2000, regionalDelay)
	m.runLoad(25*time.Second, 8000)
	limiter := m.limiters[0]
	for client := range 50_000 {
		m.submitRequest(limiter, "new"+strconv.Itoa(client), 1)
	}
	m.runStall(2 * UpdateInterval)
	require.LessOrEqual(t, limiter.CountInFlight(), 2*limiter.GetLimit(m.now))
}

func TestIdleGatewayDecidesOnBurstDuringOverload(t *testing.T) {
	t.Parallel()
	m := newModel(2, 10_000, regionalDelay)
	m.usedCount = 1
	m.runLoad(20*time.Second, 40_000)
	for range 1000 {
		m.submitRequest(m.limiters[1], "burst", 100)
	}
	m.runLoad(maxWait+UpdateInterval, 40_000)
	require.Zero(t, m.limiters[1].CountQueued())
}

func TestStallSoonAfterOverloadIsAbsorbed(t *testing.T) {
	t.Parallel()
	for _, delay := range delays {
		m := newModel(6, 3600, delay)
		m.runLoad(5*time.Second, 300)
		require.Positive(t, m.runLoad(15*time.Second, 7200).refusedCount)
		m.runLoad(4*time.Second, 1800)
		assert.Zero(t, m.runStall(2*time.Second, 1800)+m.runLoad(5*time.Second, 1800).refusedCount, "delay=%s", delay)
	}
}

// Each gateway assumes the rate of one in six, and one batch per second from each is twice the capacity.
func TestHundredsOfGatewaysShareTheCapacity(t *testing.T) {
	t.Parallel()
	const gatewayCount, capacity = 600, 36_000
	for _, percent := range []int{115, 200, 1000} {
		t.Run(fmt.Sprintf("percent=%d", percent), func(t *testing.T) {
			t.Parallel()
			m, rate := newModel(gatewayCount, capacity, regionalDelay), capacity*percent/100
			m.setAssumedRate(referenceRate)
			m.runLoad(3*time.Second, 3000)
			assert.Zero(t, m.runLoad(3*time.Second, 25_000).refusedCount+m.runStall(2*time.Second, 25_000)+m.runLoad(7*time.Second, 25_000).refusedCount)
			onset := m.runLoad(15*time.Second, rate)
			assert.LessOrEqual(t, onset.getWait(100), maxWait)
			steady := m.runLoad(10*time.Second, rate)
			assert.GreaterOrEqual(t, steady.sealedCount, 10*capacity*95/100)
			assert.LessOrEqual(t, steady.getWait(99), maxOverloadWait)
		})
	}
}

func TestOverloadCountsWeights(t *testing.T) {
	t.Parallel()
	m := newModel(1, 3200, regionalDelay)
	m.weight = 16
	m.runLoad(5*time.Second, 100)
	result := m.runLoad(20*time.Second, 400)
	assert.GreaterOrEqual(t, result.sealedCount, 19*3200)
	assert.LessOrEqual(t, result.getWait(99), maxOverloadWait)
}

// The gaps between such seals grow with the backlog. Counted as stalls, they would raise the limit and the backlog further.
func TestOverloadWithBlocksSealedTogetherIsNoStall(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		gatewayCount, capacity, rate int
		assumedRate                  float64
		delay, warmup                time.Duration
	}{{2, 1100, 2000, 32, localDelay, 2 * time.Second}, {1, 380, 660, 640, 600 * ms, 0}} {
		for seed := range uint64(10) {
			m := newModel(test.gatewayCount, test.capacity, test.delay)
			m.setAssumedRate(test.assumedRate)
			m.addNoise(seed)
			m.isMergingBlocks = true
			m.runLoad(test.warmup, 100)
			result := m.runLoad(15*time.Second, test.rate)
			assert.Positive(t, result.refusedCount, "%+v seed=%d", test, seed)
			assert.LessOrEqual(t, result.getWait(99), 4*time.Second, "%+v seed=%d", test, seed)
		}
	}
}

func TestOnsetWithBlocksSealedTogetherMeetsTheWait(t *testing.T) {
	t.Parallel()
	var err error
	for seed := range uint64(10) {
		m := newModel(2, 1100, localDelay)
		m.setAssumedRate(32)
		m.addNoise(seed)
		m.isMergingBlocks = true
		m.runLoad(2*time.Second, 100)
		if wait := m.runLoad(10*time.Second, 2000).getWait(99); wait > maxOverloadWait {
			err = fmt.Errorf("seed %d has an admitted p99 of %s, expected at most %s", seed, wait, maxOverloadWait)
		}
	}
	knownissue.ExpectFailure(t, err)
}
