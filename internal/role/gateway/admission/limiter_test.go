package admission

import (
	"fmt"
	"strconv"
	"testing"
	"time"
)

const maxOverloadWait = 2 * time.Second

func requireNoRefusal(t *testing.T, refusedCount int, parameters ...any) {
	t.Helper()
	if refusedCount != 0 {
		t.Errorf("parameters=%v: refusedCount=%d, expected 0", parameters, refusedCount)
	}
}

func TestStepWithinCapacityIsAdmittedAtOnce(t *testing.T) {
	for _, rate := range []int{25_000, 100_000} {
		m := newExecutorModel(4, rate*11/10)
		m.runLoad(10*time.Second, 3000)
		result := m.runLoad(10*time.Second, rate)
		if requireNoRefusal(t, result.refusedCount, rate); result.getWait(100) > pipelineDelay+2*SignalInterval {
			t.Errorf("rate=%d: maximum wait=%s, expected no queueing", rate, result.getWait(100))
		}
	}
}

func TestStepIntoColdPipelineIsAdmitted(t *testing.T) {
	m := newExecutorModel(4, 12_000)
	m.runLoad(10*time.Second, 3000)
	refusedCount := m.runLoad(500*time.Millisecond, 25_000).refusedCount
	m.capacity = 30_000
	requireNoRefusal(t, refusedCount+m.runLoad(10*time.Second, 25_000).refusedCount)
}

func TestBriefQueueDuringStepOnlyDefers(t *testing.T) {
	for offset := time.Duration(0); offset < time.Second; offset += 100 * time.Millisecond {
		m := newExecutorModel(4, 30_000)
		m.runLoad(5*time.Second, 3000)
		m.runLoad(offset, 25_000)
		m.alterReport = func(time.Duration) time.Duration { return 600 * time.Millisecond }
		refusedCount := m.runLoad(200*time.Millisecond, 25_000).refusedCount
		m.alterReport = nil
		result := m.runLoad(10*time.Second, 25_000)
		requireNoRefusal(t, refusedCount+result.refusedCount, offset)
		t.Logf("offset=%s: maximum wait=%s", offset, result.getWait(100))
	}
}

func TestBurstOnIdleNetworkIsPacedWithoutRefusal(t *testing.T) {
	m := newExecutorModel(1, 2000)
	refusedCount := m.runLoad(200*time.Millisecond, 100_000).refusedCount
	result := m.runLoad(12 * time.Second)
	if requireNoRefusal(t, refusedCount+result.refusedCount); result.sealedCount != 20_000 {
		t.Errorf("sealedCount=%d, expected 20000", result.sealedCount)
	}
}

func TestStepThroughSlowPipelineIsAdmitted(t *testing.T) {
	for _, delayBeforeStep := range []time.Duration{pipelineDelay, 4 * time.Second} {
		m := newExecutorModel(4, 30_000)
		m.delay = delayBeforeStep
		m.runLoad(10*time.Second, 3000)
		m.delay = 4 * time.Second
		requireNoRefusal(t, m.runLoad(10*time.Second, 25_000).refusedCount, delayBeforeStep)
	}
}

func TestStallAtAnyTimeOfStepIsAbsorbed(t *testing.T) {
	for offset := time.Duration(0); offset < 3*time.Second; offset += 400 * time.Millisecond {
		for _, stalls := range [][]time.Duration{{2 * time.Second}, {time.Second}, {time.Second, time.Second}} {
			m := newExecutorModel(1, 28_000)
			m.runLoad(5*time.Second, 3000)
			refusedCount := m.runLoad(offset, 25_000).refusedCount
			for _, stall := range stalls {
				refusedCount += m.runStall(stall, 25_000) + m.runLoad(100*time.Millisecond, 25_000).refusedCount
			}
			requireNoRefusal(t, refusedCount+m.runLoad(15*time.Second, 25_000).refusedCount, offset, stalls)
		}
	}
}

func TestFailoverDuringStallIsAdmitted(t *testing.T) {
	m := newExecutorModel(1, 30_000)
	m.runLoad(10*time.Second, 8000)
	requireNoRefusal(t, m.runStall(2*time.Second, 8000, 17_000)+m.runLoad(10*time.Second, 8000, 17_000).refusedCount)
}

// Lost machines stop sealing while the others have queues, and leave little spare capacity. The clients of
// one gateway move to the rest.
func TestBacklogOfOutageDrainsWithoutRefusal(t *testing.T) {
	for _, stall := range []time.Duration{400 * time.Millisecond, 700 * time.Millisecond, time.Second, 1600 * time.Millisecond, 2500 * time.Millisecond} {
		for _, capacity := range []int{25_500, 30_000} {
			m := newExecutorModel(4, 40_000)
			m.runLoad(30*time.Second, 25_000)
			m.usedCount, m.alterReport = 3, func(queueTime time.Duration) time.Duration { return queueTime + 500*time.Millisecond }
			refusedCount := m.runStall(stall, 25_000)
			m.capacity = 15_000
			refusedCount += m.runLoad(2*time.Second, 25_000).refusedCount
			m.capacity, m.alterReport = capacity, nil
			requireNoRefusal(t, refusedCount+m.runLoad(30*time.Second, 25_000).refusedCount, stall, capacity)
		}
	}
}

// The first gateway takes over the clients of the two others.
func TestQueueOfOutageDefersNoFailover(t *testing.T) {
	for _, stall := range []time.Duration{800 * time.Millisecond, 1600 * time.Millisecond} {
		m := newExecutorModel(3, 40_000)
		m.runLoad(30*time.Second, 25_000)
		m.usedCount, m.capacity = 1, 27_000
		// The median verifier has a shorter queue than those for which blocks wait.
		m.alterReport = func(queueTime time.Duration) time.Duration { return queueTime / 2 }
		m.runStall(stall, 25_000)
		for range 10 * time.Second / tick {
			if refusedCount := m.runLoad(tick, 25_000).refusedCount; refusedCount+m.limiters[0].deferredCount > 0 {
				t.Fatalf("stall=%s: refusedCount=%d deferredCount=%d, expected 0", stall, refusedCount, m.limiters[0].deferredCount)
			}
		}
	}
}

func TestShortStallBeforeSlowSealingIsAbsorbed(t *testing.T) {
	m := newExecutorModel(2, 40_000)
	m.runLoad(10*time.Second, 3000)
	m.runLoad(3*time.Second, 25_000)
	m.usedCount, m.alterReport = 1, func(time.Duration) time.Duration { return saturatedQueueTime / 2 }
	refusedCount := m.runStall(650*time.Millisecond, 25_000)
	m.capacity = 19_000
	refusedCount += m.runLoad(3*time.Second, 25_000).refusedCount
	m.capacity = 30_000
	requireNoRefusal(t, refusedCount+m.runLoad(10*time.Second, 25_000).refusedCount)
}

func TestPartialStallSoonAfterStepIsAbsorbed(t *testing.T) {
	m := newExecutorModel(4, 30_000)
	m.runLoad(10*time.Second, 3000)
	m.runLoad(3*time.Second, 25_000)
	m.capacity = 6000
	m.alterReport = func(time.Duration) time.Duration { return saturatedQueueTime }
	refusedCount := m.runLoad(2*time.Second, 25_000).refusedCount
	m.capacity, m.alterReport = 27_000, nil
	requireNoRefusal(t, refusedCount+m.runLoad(20*time.Second, 25_000).refusedCount)
}

func TestLatencyBeforeStepRaisesAllowedWait(t *testing.T) {
	m := newExecutorModel(4, 15_000)
	m.delay = 1100 * time.Millisecond
	m.runLoad(10*time.Second, 3000)
	m.alterReport = func(queueTime time.Duration) time.Duration { return min(queueTime, saturatedQueueTime/2) }
	refusedCount := m.runLoad(1500*time.Millisecond, 25_000).refusedCount
	m.capacity = 30_000
	requireNoRefusal(t, refusedCount+m.runLoad(10*time.Second, 25_000).refusedCount)
}

func TestLastingLossOfCapacityIsOverload(t *testing.T) {
	m := newModel(3, 12_000)
	m.runLoad(20*time.Second, 10_000)
	m.capacity = 4000
	if wait := m.runLoad(30*time.Second, 10_000).getWait(100); wait > 2*maxAllowedWait {
		t.Errorf("maximum wait=%s after the loss, expected at most %s", wait, 2*maxAllowedWait)
	}
	if steady := m.runLoad(10*time.Second, 10_000); steady.sealedCount < 38_000 || steady.getWait(100) > maxOverloadWait {
		t.Errorf("sealedCount=%d, maximum wait=%s, expected 95%% of capacity within %s", steady.sealedCount, steady.getWait(100), maxOverloadWait)
	}
}

func TestLostTransactionChangesNothing(t *testing.T) {
	m := newModel(1, 30_000)
	m.limiters[0].Admit(m.now, "lost", 1, func(Ticket) {})
	m.runLoad(10*time.Second, 3000)
	requireNoRefusal(t, m.runLoad(5*time.Second, 25_000).refusedCount)
	if wait := m.runLoad(10*time.Second, 60_000).getWait(99); wait > maxOverloadWait {
		t.Errorf("p99=%s in overload, expected at most %s", wait, maxOverloadWait)
	}
}

func TestOverloadSealsCapacityWithBoundedWait(t *testing.T) {
	const seconds = 30
	for _, test := range []struct{ gatewayCount, capacity int }{{1, 300}, {3, 300}, {1, 11_000}, {6, 30_000}, {16, 11_000}} {
		for _, percent := range []int{110, 150, 200, 300, 400, 1000} {
			t.Run(fmt.Sprintf("%+v percent=%d", test, percent), func(t *testing.T) {
				m := newModel(test.gatewayCount, test.capacity)
				m.runLoad(5*time.Second, test.capacity/8)
				result := m.runLoad(seconds*time.Second, test.capacity*percent/100)
				sealedPercent := 100 * result.sealedCount / (seconds * test.capacity)
				t.Logf("sealedPercent=%d p50=%s p99=%s max=%s firstRefusal=%s", sealedPercent, result.getWait(50), result.getWait(99), result.getWait(100), result.firstRefusal)
				if sealedPercent < 95 || result.getWait(99) > maxOverloadWait ||
					percent == 200 && result.firstRefusal > time.Second+SignalInterval || percent > 200 && result.firstRefusal > time.Second {
					t.Errorf("expected 95%% sealed, a p99 of at most %s and an early refusal", maxOverloadWait)
				}
				m.runLoad(3*time.Second, test.capacity/2)
				if after := m.runLoad(2*time.Second, test.capacity/2); after.refusedCount != 0 || after.getWait(100) > pipelineDelay+2*SignalInterval {
					t.Errorf("3 s after the overload: refusedCount=%d, maximum wait=%s, expected no refusal and no queueing", after.refusedCount, after.getWait(100))
				}
			})
		}
	}
}

// The first blocks of a steep overload are large, and nothing seals until the slowest verifier has finished them.
func TestSealGapAtOnsetOfOverloadIsNoStall(t *testing.T) {
	m := newModel(2, 1400)
	m.runLoad(5*time.Second, 100)
	m.alterReport = func(time.Duration) time.Duration { return saturatedQueueTime }
	m.runStall(300*time.Millisecond, 7000)
	m.alterReport = func(time.Duration) time.Duration { return saturatedQueueTime / 2 }
	if m.runStall(1300*time.Millisecond, 7000) == 0 {
		t.Error("no refusal within 1.6 s at 5 times the capacity")
	}
}

func TestOverloadWithRareSealsKeepsThroughput(t *testing.T) {
	const capacity = 11_000
	for _, blockInterval := range []time.Duration{400 * time.Millisecond, time.Second} {
		m := newModel(1, capacity)
		m.setBlockInterval(blockInterval)
		m.runLoad(6*time.Second, 3000)
		onset, steady := m.runLoad(30*time.Second, 4*capacity), m.runLoad(10*time.Second, 4*capacity)
		if maxWait := maxOverloadWait + 5*blockInterval; onset.getWait(100) > maxWait || steady.sealedCount < 9*capacity {
			t.Errorf("blockInterval=%s: maximum wait=%s sealedCount=%d, expected at most %s and 90%% of capacity", blockInterval, onset.getWait(100), steady.sealedCount, maxWait)
		}
	}
}

func TestOverloadWithCopiesSealsCapacity(t *testing.T) {
	for _, test := range []struct{ capacity, rateFactor int }{{4200, 2}, {4200, 4}, {30_000, 2}} {
		m := newModel(3, test.capacity)
		m.runLoad(10*time.Second, test.capacity/2)
		m.copyCount = 2
		if result := m.runLoad(40*time.Second, test.rateFactor*test.capacity); result.sealedCount < 36*test.capacity || result.getWait(99) > maxOverloadWait {
			t.Errorf("%+v: sealedCount=%d p99=%s, expected 90%% of capacity within %s", test, result.sealedCount, result.getWait(99), maxOverloadWait)
		}
	}
}

func TestSteadyOverloadBoundsEveryWaitAndEnds(t *testing.T) {
	for _, test := range []struct{ gatewayCount, capacity, rateFactor, copyCount int }{
		{4, 2000, 4, 1}, {4, 30_000, 4, 1}, {4, 100_000, 4, 1}, {3, 4200, 2, 2}, {3, 4200, 4, 2}, {3, 30_000, 2, 2},
	} {
		m, rate := newModel(test.gatewayCount, test.capacity), test.rateFactor*test.capacity
		m.runLoad(5*time.Second, test.capacity/2)
		m.copyCount = test.copyCount
		m.runLoad(20*time.Second, rate)
		if steady := m.runLoad(20*time.Second, rate); steady.sealedCount < 18*test.capacity || steady.getWait(100) > maxOverloadWait || steady.maxBacklog > 4*test.capacity {
			t.Errorf("%+v: sealedCount=%d, maximum wait=%s, maxBacklog=%d, expected 90%% of capacity within %s and a backlog of at most 4s",
				test, steady.sealedCount, steady.getWait(100), steady.maxBacklog, maxOverloadWait)
		}
		m.copyCount = 1
		m.runLoad(10*time.Second, test.capacity/2)
		if after := m.runLoad(5*time.Second, test.capacity/2); after.refusedCount != 0 || after.getWait(100) > pipelineDelay+m.blockInterval+tick || m.limiters[0].IsOverloaded() {
			t.Errorf("%+v: refusedCount=%d, maximum wait=%s afterwards, expected no refusal, queueing or overload", test, after.refusedCount, after.getWait(100))
		}
	}
}

func TestUnreportedBottleneckIsLimited(t *testing.T) {
	m := newModel(3, 5000)
	m.alterReport = func(time.Duration) time.Duration { return 0 }
	m.runLoad(5*time.Second, 1000)
	m.runLoad(10*time.Second, 10_000)
	if steady := m.runLoad(10*time.Second, 10_000); steady.sealedCount < 47_500 || steady.getWait(100) > maxOverloadWait {
		t.Errorf("sealedCount=%d, maximum wait=%s, expected 95%% of capacity within %s", steady.sealedCount, steady.getWait(100), maxOverloadWait)
	}
}

func TestFalseReportsRefuseNoSteadyLoad(t *testing.T) {
	m := newModel(3, 30_000)
	m.runLoad(5*time.Second, 25_000)
	m.alterReport = func(time.Duration) time.Duration { return time.Minute }
	requireNoRefusal(t, m.runLoad(20*time.Second, 25_000).refusedCount)
}

func TestIdleGatewayRefusesSpillover(t *testing.T) {
	m := newModel(2, 10_000)
	m.usedCount = 1
	m.runLoad(5*time.Second, 40_000)
	m.usedCount = 2
	if wait := m.runLoad(10*time.Second, 80_000).getWait(99); wait > maxOverloadWait {
		t.Errorf("p99=%s, expected at most %s", wait, maxOverloadWait)
	}
}

func TestIdleGatewayRefusesBurstDuringOverload(t *testing.T) {
	const requestCount, requestSize = 100, 100
	for _, blockInterval := range []time.Duration{SignalInterval, 200 * time.Millisecond, 2 * time.Second} {
		for _, delay := range []time.Duration{500 * time.Millisecond, 20 * time.Second} {
			m := newModel(2, 10_000)
			m.setBlockInterval(blockInterval)
			for m.usedCount = 1; !m.limiters[0].IsOverloaded(); {
				m.runLoad(tick, 40_000)
			}
			m.runLoad(delay, 40_000)
			decidedCount, admittedCount := 0, 0
			for range requestCount {
				m.limiters[1].Admit(m.now, "client", requestSize, func(ticket Ticket) {
					decidedCount, admittedCount = decidedCount+1, admittedCount+ticket.Count
				})
			}
			if m.runLoad(time.Second, 40_000); decidedCount != requestCount || admittedCount > 2*batchSize {
				t.Errorf("blockInterval=%s delay=%s: decidedCount=%d admittedCount=%d after 1s, expected %d and at most %d",
					blockInterval, delay, decidedCount, admittedCount, requestCount, 2*batchSize)
			}
		}
	}
}

func TestAdmissionRecoversFromLongStall(t *testing.T) {
	for _, delay := range []time.Duration{pipelineDelay, 4 * time.Second} {
		m := newModel(1, 15_000)
		m.runLoad(5*time.Second, 10_000)
		if m.delay = delay; m.runStall(12*time.Second, 10_000) == 0 {
			t.Errorf("delay=%s: no refusal in a long stall", delay)
		}
		m.runLoad(10*time.Second+10*delay, 10_000)
		requireNoRefusal(t, m.runLoad(5*time.Second, 10_000).refusedCount, delay)
	}
}

func TestOverloadEndsAtAnyLatency(t *testing.T) {
	for delay := 600 * time.Millisecond; delay <= 4*time.Second; delay += 200 * time.Millisecond {
		m := newModel(1, 6000)
		m.runLoad(15*time.Second, 24_000)
		m.delay = delay
		m.runLoad(20*time.Second, 5000)
		requireNoRefusal(t, m.runLoad(5*time.Second, 5000).refusedCount, delay)
	}
}

func TestNewClientsDoNotExtendOverload(t *testing.T) {
	m := newModel(1, 2000)
	m.runLoad(20*time.Second, 8000)
	limiter := m.limiters[0]
	for client := range 50_000 {
		limiter.Admit(m.now, fmt.Sprint("new", client), 1, func(Ticket) {})
	}
	if limiter.CountInFlight() > 2*limiter.GetLimit() {
		t.Fatalf("CountInFlight()=%d, expected at most twice GetLimit()=%d", limiter.CountInFlight(), limiter.GetLimit())
	}
}

func TestHeavyClientDoesNotDisplaceLightClient(t *testing.T) {
	m := newModel(1, 10_000)
	m.runLoad(5*time.Second, 0, 1000)
	if onset := m.runLoad(10*time.Second, 100_000, 1000).clientSealedCounts["1"]; onset < 8000 {
		t.Errorf("at the onset, the light client had %d transactions sealed, expected at least 8000", onset)
	}
	if steady := m.runLoad(10*time.Second, 100_000, 1000).clientSealedCounts["1"]; steady < 9500 {
		t.Errorf("the light client had %d transactions sealed, expected about 10000", steady)
	}
}

func TestWindowBoundsAllClients(t *testing.T) {
	limiter, now := newLimiter(1000, 0), time.Unix(1e9, 0)
	limiter.ApplySignal(now, Signal{QueueTime: saturatedQueueTime})
	var tickets []Ticket
	for client := range 2000 {
		limiter.Admit(now, strconv.Itoa(client), 100, func(ticket Ticket) { tickets = append(tickets, ticket) })
	}
	if limiter.CountInFlight() != 1000 || len(tickets) != 2000 {
		t.Fatalf("CountInFlight()=%d after %d decisions, expected 1000 and 2000", limiter.CountInFlight(), len(tickets))
	}
	for _, ticket := range tickets {
		for range ticket.Count {
			limiter.Cancel(ticket)
		}
	}
	if count := limiter.CountInFlight() + len(limiter.clients) + len(limiter.inFlight.arrivals); count != 0 {
		t.Fatalf("%d entries remain after all releases, expected 0", count)
	}
}
