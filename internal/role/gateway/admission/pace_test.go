package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// newLateSealModel returns an overloaded network that seals nothing in the first half of every period.
func newLateSealModel(period time.Duration) *model {
	m := newReferenceModel(57*kilo, 330*ms)
	m.runLoad(4*time.Second, 3*kilo)
	m.drawExtraDelay = func() time.Duration {
		return max(period/2-time.Duration(m.now.Add(m.delay).UnixNano())%period, 0)
	}
	m.runLoad(8*time.Second, 100*kilo)
	return m
}

// Uneven admissions leave the first stages of a real pipeline idle, and then overload the later ones.
func TestBurstsOfSealsCauseNoBurstsOfAdmissions(t *testing.T) {
	t.Parallel()
	const interval = 250 * ms
	for period := time.Second; period < 1400*ms; period += blockInterval {
		m := newLateSealModel(period)
		expected := float64(m.capacity) * interval.Seconds()
		for index := range 60 {
			assert.InEpsilon(t, expected, m.runLoad(interval, 100*kilo).admittedCount, 0.35, "period=%s index=%d", period, index)
		}
	}
}

func TestGapsBetweenSealsAreNoLatency(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		m := newBurstyModel(seed, 0)
		for range 40 {
			m.runLoad(time.Second, 100*kilo)
			assert.Less(t, m.limiters[0].estimator.latency, 2*m.delay, "seed=%d", seed)
		}
	}
}

// checkDrainRate offers rate for 2 s after a stall, and then expects 90% of the capacity in each second for duration.
// It returns the number of refusals.
func (m *model) checkDrainRate(t *testing.T, rate int, duration time.Duration) int {
	refusedCount := m.runLoad(m.delay+2*time.Second, rate).refusedCount
	for second := range int(duration / time.Second) {
		result := m.runLoad(time.Second, rate)
		assert.GreaterOrEqual(t, result.sealedCount, m.capacity*9/10, "second=%d", second)
		refusedCount += result.refusedCount
	}
	return refusedCount
}

// The gateways have lost their state, and the clients repeat the transactions of the outage until they are admitted.
func TestBacklogOfAPowerLossDrainsAtTheCapacity(t *testing.T) {
	t.Parallel()
	m := newReferenceModel(60*kilo, regionalDelay)
	m.runStall(7*time.Second, 150*kilo)
	m.checkDrainRate(t, 150*kilo, 8*time.Second)
}

func TestBacklogOfAPartitionDrainsAtTheCapacityWithoutRefusal(t *testing.T) {
	t.Parallel()
	m := newReferenceModel(60*kilo, regionalDelay)
	m.runLoad(5*time.Second, 25*kilo)
	assert.Zero(t, m.runStall(9*time.Second, 25*kilo))
	assert.Zero(t, m.checkDrainRate(t, 25*kilo, 3*time.Second)+m.runLoad(10*time.Second, 25*kilo).refusedCount)
}

func TestRefusalsOfALongStallEndWithIt(t *testing.T) {
	t.Parallel()
	m := newReferenceModel(60*kilo, regionalDelay)
	m.runLoad(5*time.Second, 25*kilo)
	assert.Positive(t, m.runStall(15*time.Second, 25*kilo))
	assert.LessOrEqual(t, m.runLoad(15*time.Second, 25*kilo).lastRefusal, m.delay)
}

// A client sends nothing more to a gateway that holds many of its requests.
func TestBacklogThatStopsGrowingIsRefusedIfItCannotDrain(t *testing.T) {
	t.Parallel()
	m := newModel(1, 250, regionalDelay)
	m.drawExtraDelay = func() time.Duration { return 500*ms - time.Duration(m.now.UnixNano())%(500*ms) }
	m.runLoad(3*time.Second, 25)
	m.runLoad(2*time.Second, 1500)
	result := m.runLoad(15 * time.Second)
	assert.Positive(t, result.refusedCount)
	assert.LessOrEqual(t, result.getWait(100), maxWait)
}
