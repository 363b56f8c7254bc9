package admission

import (
	"testing"
	"time"
)

// lightRate fills one batch in 4 s, so its backlog exceeds a batch before its age reaches maxAllowedWait.
const lightRate = batchSize / 4

func TestLightLoadIsAdmittedDuringStallAtHighLatency(t *testing.T) {
	for _, queueTime := range []time.Duration{0, saturatedQueueTime / 2, 2 * saturatedQueueTime} {
		for _, stall := range []time.Duration{3 * time.Second, 4 * time.Second, 6 * time.Second} {
			m := newModel(1, 10*lightRate)
			m.delay, m.alterReport = 2*time.Second, func(time.Duration) time.Duration { return queueTime }
			refusedCount := m.runLoad(4*time.Second, lightRate).refusedCount + m.runStall(stall, lightRate)
			requireNoRefusal(t, refusedCount+m.runLoad(20*time.Second, lightRate).refusedCount, queueTime, stall)
		}
	}
}

func TestBacklogOfLightLoadIsBoundedDuringLongStall(t *testing.T) {
	m := newModel(1, 10*lightRate)
	m.runLoad(4*time.Second, lightRate)
	if refusedCount := m.runStall(time.Minute, lightRate); refusedCount == 0 || m.backlog > 4*batchSize {
		t.Errorf("refusedCount=%d backlog=%d, expected refusals and a backlog of at most %d", refusedCount, m.backlog, 4*batchSize)
	}
}
