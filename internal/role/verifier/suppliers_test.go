package verifier

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/stretchr/testify/require"
)

func TestNearestExecutorsAreTheSuppliers(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	distances := []time.Duration{90, 60, 1, 120, 2, 30, 150, 150, 150, 150}
	f.world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		return distances[max(from.Index, to.Index)] * time.Millisecond
	})
	f.executors[5].Crash()
	f.runFor(time.Second)
	var order []int
	for _, route := range f.report.Routes {
		order = append(order, route.Executor)
	}
	require.ElementsMatch(t, []int{2, 4}, order[:2])
	require.Equal(t, []int{1, 0, 3}, order[2:5])
	require.Equal(t, 5, order[9])
	require.InDelta(t, 120, f.report.Routes[2].RoundTripMs, 10)
}

func TestThreeMissingPushesEjectTheSupplierForAGrowingTime(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	first, height := f.getSupplier(), uint64(0)
	missPushes := func(count int) {
		for range count {
			height++
			f.requestChunk(f.makePush(height, positionPlanned), 0)
			f.runFor(20 * time.Millisecond)
		}
		f.runFor(300 * time.Millisecond)
	}
	for _, ejection := range []time.Duration{minEjection, ejectionFactor * minEjection} {
		missPushes(2)
		require.Equal(t, first, f.getSupplier())
		missPushes(1)
		second := f.getSupplier()
		require.NotEqual(t, first, second)
		missPushes(3) // These blocks were in flight.
		f.runFor(ejection - 2*time.Second)
		require.Equal(t, second, f.getSupplier())
		f.runFor(2 * time.Second)
		require.Equal(t, first, f.getSupplier())
	}
}

func TestMissingPushesEjectABackupOnlyIfAnHonestRequesterNamesIt(t *testing.T) {
	for ejectedRank, requesters := range [][]int{{0, 0, 1, 2, 4}, {4, 0, 1, 2, 3}} {
		f := newFixture(t, widenableCount, simulation.Options{})
		routes := f.report.Routes
		backup := routes[1].Executor
		f.namedSuppliers = map[int]int{0: backup, 1: backup, 2: backup, 3: backup, 4: len(routes)}
		for height := uint64(1); height <= 3; height++ {
			f.requestChunk(f.makePush(height, positionPlanned), requesters...)
			f.runFor(300 * time.Millisecond)
		}
		require.Equal(t, routes[ejectedRank].Executor, f.report.Routes[len(routes)-1].Executor)
	}
}

func TestUnknownSupplierDoesNotTakeTheBlame(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	first, unknown := f.getSupplier(), len(f.executors)
	f.namedSuppliers = map[int]int{0: unknown, 1: unknown, 2: unknown, 3: unknown}
	for height := uint64(1); height <= 3; height++ {
		f.requestChunk(f.makePush(height, positionPlanned), 0, 1, 2, 3)
		f.runFor(300 * time.Millisecond)
	}
	require.NotEqual(t, first, f.getSupplier())
}

// The requests of one executor precede every push, so the verifier ejects its suppliers one after the other.
func TestEjectionOfEverySupplierDelaysNoApproval(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	height := uint64(1)
	for ; height <= uint64(6*len(f.executors)); height++ {
		f.requestChunk(f.makePush(height, positionPlanned), 0)
		f.runFor(20 * time.Millisecond)
	}
	for _, executor := range f.executors {
		require.True(t, f.verifier.suppliers.selector.IsEjected(f.world.Now(), executor.ID()))
	}
	f.executors[0].withholds = true
	pushed, pulled := f.makePush(height, positionPlanned), f.makePush(height+1, positionPlanned)
	f.executors[1].Env().Send(pushed, verifierID)
	f.requestChunk(pulled, 0)
	f.runFor(300 * time.Millisecond)
	require.Len(t, f.listApprovalRecipients(pushed), len(f.executors))
	require.Len(t, f.listApprovalRecipients(pulled), len(f.executors))
}

func TestRareMissesAndRequestsBeyondTheFirstStageKeepTheSupplier(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	first := f.getSupplier()
	for height := uint64(1); height <= 30; height++ {
		push := f.makePush(height, positionPlanned)
		if height%10 != 0 {
			f.pushChunk(push)
			f.runFor(10 * time.Millisecond)
		}
		f.requestChunk(push, 0)
		f.requestChunk(f.makePush(height, positionSpare), 0, 1, 2, 3)
		f.runFor(20 * time.Millisecond)
	}
	f.runFor(time.Second)
	require.Len(t, f.verifiedHeights, 60)
	require.Equal(t, first, f.getSupplier())
}

func TestPullStartsAtARequesterUnlessItHasFailedToReply(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	nearest, requester := f.getSupplier(), f.getExecutor(5)
	requester.withholds = true
	for height, expected := range [][]peer.ID{{requester.ID(), nearest.ID()}, {nearest.ID()}} {
		f.sent = nil
		f.repeatRequest(f.makePush(uint64(height+1), positionReserve), requester.ID().Index)
		f.runFor(500 * time.Millisecond)
		var sources []peer.ID
		for _, sent := range f.sent {
			if _, isPull := sent.message.(*protocol.ChunkRequest); isPull {
				sources = append(sources, sent.to)
			}
		}
		require.Equal(t, expected, sources)
	}
}

func TestRestartedExecutorIsTheLastChoiceForSomeTime(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	first := f.getSupplier()
	first.Crash()
	f.runFor(20 * time.Second)
	first.Restart()
	f.runFor(minEjection - time.Second)
	require.Equal(t, first, f.getExecutor(len(f.executors)-1))
	f.runFor(2 * time.Second)
	require.Equal(t, first, f.getSupplier())
}
