package admission

import (
	"testing"
	"time"
)

func TestExcessOverServiceRateIsRefusedWithinASecond(t *testing.T) {
	const capacity, seconds = 30_000, 20
	for _, percent := range []int{110, 116, 130, 150, 200, 400, 1000} {
		for _, initialPercent := range []int{10, 90} {
			m := newExecutorModel(6, capacity)
			m.runLoad(5*time.Second, capacity*initialPercent/100)
			result := m.runLoad(seconds*time.Second, capacity*percent/100)
			sealedPercent := 100 * result.sealedCount / (seconds * capacity)
			t.Logf("percent=%d initialPercent=%d: sealedPercent=%d p99=%s firstRefusal=%s", percent, initialPercent, sealedPercent, result.getWait(99), result.firstRefusal)
			if sealedPercent < 95 || result.getWait(99) > maxOverloadWait || result.refusedCount == 0 || result.firstRefusal > time.Second {
				t.Errorf("expected 95%% sealed, a p99 of at most %s and a refusal within 1s", maxOverloadWait)
			}
			m.runLoad(3*time.Second, capacity/2)
			requireNoRefusal(t, m.runLoad(2*time.Second, capacity/2).refusedCount, percent, initialPercent)
		}
	}
}

func TestBriefLossOfServiceRateShedsNothing(t *testing.T) {
	m := newExecutorModel(4, 30_000)
	m.runLoad(10*time.Second, 25_000)
	m.capacity = 20_000
	refusedCount := m.runLoad(3*time.Second, 25_000).refusedCount
	m.capacity = 30_000
	requireNoRefusal(t, refusedCount+m.runLoad(10*time.Second, 25_000).refusedCount)
}

func TestSheddingSparesLightClient(t *testing.T) {
	m := newExecutorModel(1, 10_000)
	m.runLoad(5*time.Second, 1000)
	during, after := m.runLoad(10*time.Second, 11_000, 500), m.runLoad(3*time.Second)
	if sealedCount := during.clientSealedCounts["1"] + after.clientSealedCounts["1"]; during.refusedCount == 0 || sealedCount != 5000 {
		t.Errorf("refusedCount=%d and %d of the light client sealed, expected refusals and 5000", during.refusedCount, sealedCount)
	}
}

func TestBurstThatHasEndedIsNotShed(t *testing.T) {
	for _, factor := range []int{2, 3, 5} {
		m := newExecutorModel(1, 10_000)
		m.runLoad(5*time.Second, 1000)
		requireNoRefusal(t, m.runLoad(maxBurstTime-SignalInterval, factor*10_000).refusedCount+m.runLoad(10*time.Second).refusedCount, factor)
	}
}

func TestBacklogBelowABatchIsNotShed(t *testing.T) {
	m := newExecutorModel(1, 120)
	requireNoRefusal(t, m.runLoad(2*time.Second, 150).refusedCount)
}
