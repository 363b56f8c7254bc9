package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/knownissue"
)

// newSmallModel returns one gateway whose assumed rate is that of 4 verifiers, so it must measure any higher one.
func newSmallModel(capacity int, delay time.Duration) *model {
	m := newModel(1, capacity, delay)
	m.setAssumedRate(4 * batchSize * batchRatePerVerifier)
	return m
}

// The failure of a site raises the latency of a pipeline that has no backlog.
func TestStepAfterRiseOfLatencyUnderLightLoadRefusesNothing(t *testing.T) {
	t.Parallel()
	for _, duration := range []time.Duration{3 * time.Second, 10 * time.Second, 2 * time.Minute} {
		for _, rate := range []int{600, 1500} {
			m := newSmallModel(8000, 100*ms)
			m.runLoad(10*time.Second, 50)
			m.delay = 450 * ms
			m.runLoad(duration, 50)
			assert.Zero(t, m.runLoad(20*time.Second, rate).refusedCount, "duration=%s rate=%d", duration, rate)
		}
	}
}

func TestStepAfterLargeRiseOfLatencyRefusesNothing(t *testing.T) {
	t.Parallel()
	var err error
	for _, rate := range []int{600, 1500} {
		m := newSmallModel(8000, 100*ms)
		m.runLoad(10*time.Second, 50)
		m.delay = 700 * ms
		m.runLoad(10*time.Second, 50)
		if refusedCount := m.runLoad(20*time.Second, rate).refusedCount; refusedCount > 0 {
			err = fmt.Errorf("rate=%d has refusedCount=%d, expected 0", rate, refusedCount)
		}
	}
	knownissue.ExpectFailure(t, err)
}

// The seal rate before the stall shows only what the gateway had admitted, and must not limit the rate after it.
func TestBacklogOfEarlyStallDrainsAtOnce(t *testing.T) {
	t.Parallel()
	const rate, delay, stallDuration = 600, 700 * ms, 2 * time.Second
	for _, offset := range []time.Duration{0, 500 * ms, time.Second} {
		m := newSmallModel(4000, delay)
		m.runLoad(5*time.Second, 20)
		refusedCount := m.runLoad(offset, rate).refusedCount + m.runStall(stallDuration, rate)
		result := m.runLoad(14*time.Second, rate)
		assert.Zero(t, refusedCount+result.refusedCount, "offset=%s", offset)
		assert.LessOrEqual(t, result.getWait(100), stallDuration+3*delay, "offset=%s", offset)
	}
}

func TestBurstsOfLightClientAreAdmittedDuringFlood(t *testing.T) {
	t.Parallel()
	const burstSize, floodRate = 256, 3000
	m := newSmallModel(1000, 700*ms)
	m.runLoad(10*time.Second, floodRate)
	for index := range 30 {
		m.submitRequest(m.limiters[0], "light", burstSize)
		assert.Equal(t, burstSize, m.runLoad(3030*ms, floodRate).clientSealedCounts["light"], "index=%d", index)
	}
}

func TestBurstAtIdleGatewayAfterOverloadRefusesNothing(t *testing.T) {
	t.Parallel()
	m := newSmallModel(1000, 100*ms)
	require.Positive(t, m.runLoad(10*time.Second, 3000).refusedCount)
	m.runLoad(6 * time.Second)
	m.submitRequest(m.limiters[0], "burst", 800)
	assert.Equal(t, 800, m.runLoad(6*time.Second).sealedCount)
}
