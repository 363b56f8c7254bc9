package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// normalWait bounds the wait of a transaction that is sent once.
const normalWait = 50*time.Millisecond + 2*regionDelay + orderDelay + blockInterval + sealDelay

func TestBatchRateAndLocality(t *testing.T) {
	for _, gatewayCount := range []int{1, 4, 8, 16} {
		t.Run(fmt.Sprintf("gateways=%d", gatewayCount), func(t *testing.T) {
			const rate, seconds, targetBatchRate = 25_000, 4, 400
			n := newNetwork(t, gatewayCount, nil)
			n.runLoad(rate, 2*time.Second)
			p99 := n.runLoad(rate, seconds*time.Second)
			if limit := seconds * targetBatchRate * 5 / 4; n.batchCount > limit {
				t.Errorf("batchCount=%d, expected at most %d", n.batchCount, limit)
			}
			if p99 > normalWait || n.batchedCount != rate*seconds || n.remoteCount != 0 {
				t.Errorf("p99=%s batchedCount=%d remoteCount=%d, expected each transaction once, in its region", p99, n.batchedCount, n.remoteCount)
			}
		})
	}
}

func TestIdleRouterSendsAtOnce(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.submitTransaction(n.routers[0])
	n.world.RunFor(5 * time.Millisecond)
	if n.batchedCount != 1 {
		t.Fatalf("batchedCount=%d, expected 1", n.batchedCount)
	}
}

func TestSilentAuthorsCostOneTimeout(t *testing.T) {
	for _, silentCount := range []int{nearAuthorCount / 4, nearAuthorCount / 2, nearAuthorCount} {
		n := newNetwork(t, 1, nil)
		n.world.After(2*time.Second, func() {
			for _, a := range n.routers[0].pool.candidates[:silentCount] {
				n.behaviors[a.id.Index] = silent
			}
		})
		n.runLoad(3000, 8*time.Second)
		// If all near authors are silent, most hedges wait until a distant one has answered.
		maxWait := normalWait + time.Duration(1+silentCount/nearAuthorCount)*(certifyDelay+timeoutMargin)
		wait := slices.Max(n.waits)
		if wait > maxWait || n.batchedCount != len(n.waits) {
			t.Errorf("silentCount=%d: maximum wait=%s batchedCount=%d, expected at most %s and no copy",
				silentCount, wait, n.batchedCount, maxWait)
		}
		n.runLoad(3000, 2*time.Second)
		if n.remoteCount != 0 {
			t.Errorf("silentCount=%d: remoteCount=%d afterwards, expected 0", silentCount, n.remoteCount)
		}
	}
}

func TestReturningAuthorsDisplaceNone(t *testing.T) {
	n := newNetwork(t, 1, nil)
	pool := n.routers[0].pool
	stopped := slices.Clone(pool.preference[:len(pool.preference)/4])
	for _, a := range stopped {
		n.collectors[a.id.Index].CrashSilently(time.Second)
	}
	n.runLoad(3000, 5*time.Second)
	expected := slices.Clone(pool.candidates)
	for _, a := range stopped {
		n.collectors[a.id.Index].Restart()
	}
	n.runLoad(3000, 5*time.Second)
	require.ElementsMatch(t, expected, pool.candidates)
}

func TestOneLateRequestRevealsAllSilentAuthors(t *testing.T) {
	n := newNetwork(t, 1, nil)
	var failedAt, lastLostAt time.Time
	n.world.After(2*time.Second, func() {
		failedAt = n.world.Now()
		for _, a := range n.routers[0].pool.candidates[:nearAuthorCount-2] {
			n.behaviors[a.id.Index] = silent
		}
	})
	n.world.AddObserver(func(_, to peer.ID, message node.Message) {
		if request, isRequest := message.(*protocol.SubmitRequest); isRequest && len(request.Transactions) > 0 && n.behaviors[to.Index] == silent {
			lastLostAt = n.world.Now()
		}
	})
	n.runLoad(1000, 4*time.Second)
	require.Positive(t, lastLostAt.Sub(failedAt))
	require.LessOrEqual(t, lastLostAt.Sub(failedAt), certifyDelay+3*timeoutMargin/2)
}

func TestGeneralDelayCausesFewHedges(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.runLoad(10_000, 2*time.Second)
	n.world.SetLinkDelay(func(peer.ID, peer.ID) time.Duration { return 400 * time.Millisecond })
	n.runLoad(10_000, 4*time.Second)
	require.LessOrEqual(t, n.batchedCount, len(n.waits)*101/100)
}

func TestFaultyThirdIsAvoided(t *testing.T) {
	names := []string{
		silent: "silent", dropping: "dropping", substituting: "substituting", ignoring: "ignoring",
		refusing: "refusing", lackingCredit: "lacking credit", delaying: "delaying",
	}
	for b := silent; b <= delaying; b++ {
		t.Run(names[b], func(t *testing.T) {
			// A third of all collectors, and of those that gateways try first.
			n := newNetwork(t, 3, func(index int) behavior {
				if index/clusterSize/regionCount%3 == 0 {
					return b
				}
				return honest
			})
			if p99 := n.runLoad(3000, 10*time.Second); p99 > 4*time.Second {
				t.Errorf("initial p99=%s, expected at most 4s", p99)
			}
			if p99 := n.runLoad(3000, 10*time.Second); p99 > normalWait {
				t.Errorf("later p99=%s, expected at most %s", p99, normalWait)
			}
		})
	}
}

func TestAuthorsBeyondAFaultyFirstThirdAreTried(t *testing.T) {
	for b := silent; b <= lackingCredit; b++ {
		n := newNetwork(t, 1, nil)
		for _, a := range n.routers[0].pool.preference[:len(n.behaviors)/3] {
			n.behaviors[a.id.Index] = b
		}
		n.runLoad(1000, 2*time.Second)
	}
}

func TestStallCausesFewRetries(t *testing.T) {
	n := newNetwork(t, 3, nil)
	n.world.After(time.Second, func() { n.isStalled = true })
	n.world.After(4*time.Second, func() { n.isStalled = false })
	if n.runLoad(3000, 6*time.Second); n.batchedCount > len(n.waits)*105/100 {
		t.Fatalf("batchedCount=%d for %d transactions, expected at most 5%% more", n.batchedCount, len(n.waits))
	}
}

func TestJitterCausesFewRetries(t *testing.T) {
	n := newNetwork(t, 3, nil)
	n.world.SetNetwork(simulation.Network{Delay: time.Millisecond, Jitter: 500 * time.Millisecond})
	if n.runLoad(3000, 20*time.Second); n.batchedCount > len(n.waits)*102/100 || n.remoteCount > n.batchedCount/10 {
		t.Fatalf("batchedCount=%d remoteCount=%d for %d transactions, expected 2%% retries and 10%% remote at most", n.batchedCount, n.remoteCount, len(n.waits))
	}
}

func TestStallingAuthorsCauseFewDuplicates(t *testing.T) {
	n := newNetwork(t, 3, func(int) behavior { return stalling })
	n.runLoad(50_000, 10*time.Second)
	if n.batchedCount >= len(n.waits)*120/100 {
		t.Fatalf("batchedCount=%d for %d transactions, expected under 20%% copies",
			n.batchedCount, len(n.waits))
	}
}

func TestRefusalsDoNotMultiplyTraffic(t *testing.T) {
	n := newNetwork(t, 1, func(int) behavior { return refusing })
	n.world.After(4*time.Second, func() { clear(n.behaviors) })
	n.runLoad(30_000, 5*time.Second)
	if t.Logf("refusedCount=%d", n.refusedCount); n.refusedCount > 2*len(n.waits) {
		t.Fatalf("refusedCount=%d for %d transactions, expected at most twice as many", n.refusedCount, len(n.waits))
	}
	for _, a := range n.routers[0].pool.authors {
		count := n.routers[0].pool.certification.CountOutstanding(a) + n.routers[0].pool.ordering.CountOutstanding(a)
		if count != 0 {
			t.Fatalf("%s has %d outstanding requests after the load, expected 0", a.id, count)
		}
	}
}

func TestLocalityReturnsAfterBackpressure(t *testing.T) {
	n := newNetwork(t, 3, func(int) behavior { return refusing })
	n.world.After(20*time.Second, func() { clear(n.behaviors) })
	n.runLoad(1000, 22*time.Second)
	if p99 := n.runLoad(3000, 2*time.Second); p99 > normalWait || n.remoteCount != 0 {
		t.Fatalf("p99=%s remoteCount=%d, expected normal waits in the gateways' regions", p99, n.remoteCount)
	}
}

func TestLocalityReturnsAfterIsolation(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.gateways[0].Isolate()
	n.world.RunFor(30 * time.Second)
	n.world.Heal()
	n.world.RunFor(2 * probeInterval)
	p99 := n.runLoad(3000, 2*time.Second)
	if p99 > normalWait || n.remoteCount != 0 {
		t.Fatalf("p99=%s remoteCount=%d, expected normal waits in the gateway's region", p99, n.remoteCount)
	}
}

func TestAbandonedTransactionIsDropped(t *testing.T) {
	n := newNetwork(t, 1, func(int) behavior { return dropping })
	router := n.routers[0]
	n.submitTransaction(router).ShouldRetry = func() bool { return false }
	n.world.RunFor(10 * time.Second)
	if n.batchedCount != 1 || len(router.queue)+len(router.unordered)+len(router.ordered) != 0 {
		t.Fatalf("batchedCount=%d with %d open requests, expected 1 and 0", n.batchedCount, len(router.unordered))
	}
}

func TestGatewayFindsNearMembersWhenEveryFirstMemberIsDistant(t *testing.T) {
	// Of each cluster's members, the first two are distant, and the third is near but silent.
	getBehavior := func(index int) behavior {
		if index%clusterSize == 2 {
			return silent
		}
		return honest
	}
	n := newNetworkInRegions(t, 1, getBehavior, func(id peer.ID) int {
		if id.Role == peer.Collector && id.Index%clusterSize < 2 {
			return 1
		}
		return 0
	})
	if p99 := n.runLoad(1000, 20*time.Second); p99 > orderDelay+sealDelay+250*time.Millisecond || n.batchedCount != 20_000 {
		t.Errorf("p99=%s and batchedCount=%d during the search, expected no retry", p99, n.batchedCount)
	}
	if n.runLoad(1000, 5*time.Second); n.remoteCount != 0 {
		t.Errorf("%d transactions went to another region, expected 0", n.remoteCount)
	}
}

func TestLostRequestsDoNotHoldTheWindowsOfWorkingAuthors(t *testing.T) {
	n := newNetwork(t, 1, nil)
	router := n.routers[0]
	for index := range n.behaviors {
		n.behaviors[index] = silent
	}
	for _, a := range router.pool.candidates {
		router.sendRequest(a, []*Transaction{n.makeTransaction()})
		router.pool.recordRefusal(a, 0)
	}
	n.world.RunFor(200 * time.Millisecond)
	clear(n.behaviors)
	if !n.world.RunUntil(func() bool { return len(n.waits) == len(n.transactions) }, 4*probeInterval) {
		t.Errorf("%d of %d transactions are sealed after %s, expected all",
			len(n.waits), len(n.transactions), 4*probeInterval)
	}
}

func TestNearAuthorsAreUsedFromTheStart(t *testing.T) {
	n := newNetworkInRegions(t, 3, nil, func(id peer.ID) int { return id.Index % clusterSize % regionCount })
	if n.runLoad(3000, time.Second); n.remoteCount != 0 {
		t.Errorf("remoteCount=%d, expected 0", n.remoteCount)
	}
}

func TestBurstThroughUnequalAuthorsMakesNoCopies(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.getServiceTime = func(index int) time.Duration { return time.Duration(20+index/clusterSize%2*80) * time.Millisecond }
	if n.runLoad(10_000_000, submitInterval); n.batchedCount != len(n.waits) {
		t.Errorf("batchedCount=%d, expected %d", n.batchedCount, len(n.waits))
	}
}

func TestSlowAuthorsAreAvoided(t *testing.T) {
	n := newNetwork(t, 1, nil)
	n.getServiceTime = func(index int) time.Duration {
		if index/clusterSize%4 == 0 {
			return 140 * time.Millisecond
		}
		return 0
	}
	n.runLoad(4000, 20*time.Second)
	p95 := n.waits[len(n.waits)*95/100]
	if p95 > normalWait-2*regionDelay || n.batchedCount > len(n.waits)*102/100 {
		t.Errorf("p95=%s batchedCount=%d, expected the wait of a fast author and few copies", p95, n.batchedCount)
	}
}

func TestNearestAuthorsAreFoundInAnyGeography(t *testing.T) {
	for _, siteCount := range []int{1, 2, 12, clusterCount * clusterSize} {
		n := newNetworkInRegions(t, 2, nil, func(id peer.ID) int { return id.Index % siteCount })
		p99 := n.runLoad(3000, 3*time.Second)
		if p99 > normalWait || n.remoteCount != 0 || n.batchedCount != len(n.waits) {
			t.Errorf("siteCount=%d: p99=%s remoteCount=%d, expected each transaction once, in its site",
				siteCount, p99, n.remoteCount)
		}
	}
}
