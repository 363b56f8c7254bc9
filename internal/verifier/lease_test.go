package verifier

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/simulation"
)

// dropMessagesFrom silences executors while their links stay up, as a power loss does at first.
func (f *fixture) dropMessagesFrom(executors ...*scriptedExecutor) {
	f.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool {
		return !slices.ContainsFunc(executors, func(e *scriptedExecutor) bool { return e.ID() == from })
	})
}

func TestIdleVerifierReplacesFailedSupplier(t *testing.T) {
	for name, fail := range map[string]func(*fixture, *scriptedExecutor){
		"crash":   func(_ *fixture, e *scriptedExecutor) { e.Crash() },
		"decline": func(_ *fixture, e *scriptedExecutor) { e.declines = true },
		"silence": func(f *fixture, e *scriptedExecutor) { f.dropMessagesFrom(e) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, simulation.Options{})
			failed := f.getSupplier()
			fail(f, failed)
			if f.runFor(protocol.SupplyLease); f.getSupplier() == failed {
				t.Fatal("the verifier kept its supplier")
			}
		})
	}
}

// All verifiers of two failed executors move before the transport reports the failure, and spread.
func TestBusyVerifiersFailOverByProbe(t *testing.T) {
	const verifierCount = 200
	f := newFixture(t, verifierCount, simulation.Options{})
	var leases []*lease
	for _, id := range f.committee.ListIDs(peer.Verifier)[1:] {
		leases = append(leases, startLease(f.world.AddNode(id, nil).Env(), f.committee, nil))
	}
	f.runFor(4 * time.Second)
	var affected []*lease
	for _, l := range leases {
		if l.recordPush(makeExecutorID(l.supplier), chunkKey{ChunkIndex: 1}); l.supplier < 2 {
			affected = append(affected, l)
		}
	}
	f.dropMessagesFrom(f.executors[:2]...)
	isDone := func() bool { return !slices.ContainsFunc(affected, func(l *lease) bool { return l.grantor < 2 }) }
	failedAt := f.world.Now()
	if !f.world.RunUntil(isDone, probeDelay+2*minProbeTimeout+50*time.Millisecond) {
		t.Fatal("a verifier has no supplier after two probe timeouts")
	}
	successors := map[int]bool{}
	for _, l := range affected {
		successors[l.grantor] = true
	}
	t.Logf("%d verifiers moved to %d executors within %s", len(affected), len(successors), f.world.Now().Sub(failedAt))
	if len(affected) < verifierCount/6 || len(successors) < 6 {
		t.Fatalf("%d verifiers moved to %d executors, expected a fifth of %d to spread over at least 6", len(affected), len(successors), verifierCount)
	}
}

// countExpiredProbes runs for duration and returns the number of penalties. Unlike the number of
// penalized executors, it grows if the verifier alternates among a few of them.
func (f *fixture) countExpiredProbes(duration time.Duration) (count int) {
	for range duration / (minProbeTimeout / 2) {
		previous := slices.Clone(f.verifier.lease.executors)
		f.runFor(minProbeTimeout / 2)
		for index, e := range f.verifier.lease.executors {
			if e.avoidedUntil != previous[index].avoidedUntil {
				count++
			}
		}
	}
	return count
}

func TestSlowExecutorsDoNotCauseEndlessMoves(t *testing.T) {
	// Two doublings of minProbeTimeout exceed delay.
	const delay, decayPeriod, decayCount = 400 * time.Millisecond, decayTicks * tickInterval, 6
	for name, getReplyDelay := range map[string]func(now time.Time) time.Duration{
		"constant delay": func(time.Time) time.Duration { return delay },
		// Pause would also take the links down, which leaves the verifier nowhere to move.
		"periodic stalls": func(now time.Time) time.Duration { return now.Truncate(delay).Add(delay).Sub(now) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, simulation.Options{})
			for _, e := range f.executors {
				node.Repeat(e.Env(), 10*time.Millisecond, func() { e.replyDelay = getReplyDelay(f.world.Now()) })
			}
			l := f.verifier.lease
			l.busyUntil = math.MaxInt
			l.postponeProbe()
			if count := f.countExpiredProbes(5 * time.Second); count < 1 || count > 4 || l.probeTimeout == minProbeTimeout {
				t.Fatalf("%d probes expired and probeTimeout=%s, expected 1 to 4 and a longer timeout", count, l.probeTimeout)
			}
			if count := f.countExpiredProbes(10 * time.Second); count > 0 {
				t.Fatalf("%d probes expired with the adapted probeTimeout=%s, expected 0", count, l.probeTimeout)
			}
			// Each decay halves the timeout once, and one late answer restores it.
			if count := f.countExpiredProbes(decayCount * decayPeriod); count > decayCount {
				t.Fatalf("%d probes expired in %d decay periods, expected at most one in each", count, decayCount)
			}
		})
	}
}

func TestVerifierPrefersNearExecutor(t *testing.T) {
	f := newFixture(t, 4, simulation.Options{})
	near := f.executors[7]
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from == near.ID() || to == near.ID() {
			return 0
		}
		return 40 * time.Millisecond
	})
	if f.runFor((reviewTicks + 1) * tickInterval); f.getSupplier() != near {
		t.Fatalf("supplier %s, expected %s", f.getSupplier().ID(), near.ID())
	}
}

func TestSupplierThatWithholdsPushesIsReplaced(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	withholder := f.getSupplier()
	f.requestChunk(0, f.makePush(1, true))
	f.runFor(minPushTimeout + 100*time.Millisecond)
	if f.requireVerified(1); f.getSupplier() == withholder {
		t.Fatal("the verifier kept its supplier")
	}
	if f.runFor(faultPenaltyTicks * tickInterval / 2); f.getSupplier() == withholder {
		t.Fatal("the verifier returned during the penalty")
	}
}

func TestRequestForPushedChunkDoesNotBlameSupplier(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	supplier, dropped, next := f.getSupplier(), f.makePush(1, true), f.makePush(2, true)
	release := f.holdVerification()
	f.pushChunk(dropped)
	f.runFor(50 * time.Millisecond)
	next.Seal = f.makeSeal(1)
	f.pushChunk(next)
	f.runFor(50 * time.Millisecond)
	release()
	f.requestChunk(0, dropped)
	if f.runFor(time.Second); f.getSupplier() != supplier {
		t.Fatal("the verifier left a supplier that had pushed the chunk")
	}
}

func TestOnlyWidenedChunkIsPulledFromSupplierFirst(t *testing.T) {
	for _, isFirstStage := range []bool{true, false} {
		f := newFixture(t, widenableCount, simulation.Options{})
		supplier := f.getSupplier().ID()
		f.sent = nil
		f.requestChunk(0, f.makePush(1, isFirstStage))
		f.runFor(minPullTimeout / 2)
		index := slices.IndexFunc(f.sent, func(sent sentMessage) bool { _, isPull := sent.message.(*protocol.ChunkRequest); return isPull })
		if f.requireVerified(1); (f.sent[index].to == supplier) == isFirstStage {
			t.Errorf("isFirstStage=%t: the first pull went to %s, and the supplier is %s", isFirstStage, f.sent[index].to, supplier)
		}
	}
}

func TestLongBlockIntervalToleratesSlowSupplier(t *testing.T) {
	const blockInterval = 400 * time.Millisecond
	f := newFixture(t, 4, simulation.Options{})
	f.committee.Parameters.BlockIntervalMs = uint64(blockInterval.Milliseconds())
	l := startLease(f.world.AddNode(peer.ID{Role: peer.Verifier, Index: 1}, nil).Env(), f.committee, nil)
	f.runFor(4 * time.Second)
	supplier := l.supplier
	f.executors[supplier].replyDelay = blockInterval
	l.recordPush(makeExecutorID(supplier), chunkKey{ChunkIndex: 1})
	if f.runFor(3 * time.Second); l.supplier != supplier {
		t.Fatalf("supplier=%d after replies within %s, expected %d", l.supplier, blockInterval, supplier)
	}
	l.recordPush(makeExecutorID(supplier), chunkKey{ChunkIndex: 2})
	f.dropMessagesFrom(f.executors[supplier])
	if f.runFor(2*floorBlockIntervals*blockInterval + 50*time.Millisecond); l.supplier == supplier {
		t.Fatalf("supplier=%d after a probe delay and a probe timeout of silence, expected another", l.supplier)
	}
}
