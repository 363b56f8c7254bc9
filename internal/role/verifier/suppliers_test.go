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
	f.namedSuppliers = map[int]int{0: f.report.Routes[0].Executor}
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

func TestMissingPushesEjectTheBackupThatMostRequestersName(t *testing.T) {
	f := newFixture(t, widenableCount, simulation.Options{})
	first, backup := f.report.Routes[0].Executor, f.report.Routes[1].Executor
	f.namedSuppliers = map[int]int{0: first, 1: len(f.executors), 2: backup, 3: backup}
	for height := uint64(1); height <= 3; height++ {
		f.requestChunk(f.makePush(height, positionPlanned), 0, 0, 0, 1, 2, 3)
		f.runFor(300 * time.Millisecond)
	}
	require.Equal(t, first, f.report.Routes[0].Executor)
	require.Equal(t, backup, f.report.Routes[len(f.executors)-1].Executor)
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

func TestPullStartsAtTheLastPusherUnlessItsPushIsMissing(t *testing.T) {
	for _, position := range []samplePosition{positionPlanned, positionReserve} {
		f := newFixture(t, widenableCount, simulation.Options{})
		pusher, requester := f.getExecutor(2), f.getExecutor(5)
		pusher.Env().Send(f.makePush(1, positionPlanned), verifierID)
		f.runFor(50 * time.Millisecond)
		f.sent = nil
		f.repeatRequest(f.makePush(2, position), requester.ID().Index)
		f.runFor(50 * time.Millisecond)
		var sources []peer.ID
		for _, sent := range f.sent {
			if _, isPull := sent.message.(*protocol.ChunkRequest); isPull {
				sources = append(sources, sent.to)
			}
		}
		expected := map[samplePosition]peer.ID{positionPlanned: requester.ID(), positionReserve: pusher.ID()}[position]
		require.Equal(t, []peer.ID{expected}, sources)
	}
}
