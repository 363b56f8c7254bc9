package demotion

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

func newTracker(t *testing.T) (*Tracker, *simulation.World) {
	genesis, _ := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 4, Executors: 10, Verifiers: 76})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	world := simulation.NewWorld(1, simulation.Options{})
	return New(world.AddNode(peer.ID{Role: peer.Consensus}, nil).Env(), Config{Committee: committee, CanSign: func() bool { return false }}, &protocol.BlockHeader{}), world
}

func claimSilence(tracker *Tracker, executorCount int, verifiers ...int) {
	for _, id := range peer.ListIDs(peer.Executor, executorCount) {
		tracker.handleSilentVerifiers(id, &protocol.SilentVerifiers{Verifiers: bitmap.New(verifiers...)})
	}
}

func requireSilent(t *testing.T, tracker *Tracker, expected ...int) {
	t.Helper()
	if actual := slices.Collect(tracker.listSilent().All()); !slices.Equal(actual, expected) {
		t.Fatalf("silent=%v, expected %v", actual, expected)
	}
}

func TestOnlyRecentClaimsOfMostExecutorsCount(t *testing.T) {
	tracker, world := newTracker(t)
	claimSilence(tracker, 5, 3, 4000)
	requireSilent(t, tracker)
	claimSilence(tracker, 6, 3, 4000)
	requireSilent(t, tracker, 3)
	world.RunFor(6 * time.Second)
	requireSilent(t, tracker)
}

func TestOnePauseDemotesOnlyIfItIsWidespread(t *testing.T) {
	tracker, world := newTracker(t)
	for range 10 {
		tracker.RecordAnswers(nil, bitmap.New(1, 2), bitmap.New(1, 2))
	}
	requireSilent(t, tracker)
	world.RunFor(time.Second)
	tracker.RecordAnswers(bitmap.New(1), bitmap.New(2), nil)
	many := []int{5, 6, 7, 8, 9, 10, 11, 12, 13}
	tracker.RecordAnswers(nil, bitmap.New(many...), bitmap.New(many...))
	requireSilent(t, tracker, append([]int{2}, many...)...)
}

func TestManyReportingVerifiersReturnOneByOneUntilAnotherFails(t *testing.T) {
	tracker, world := newTracker(t)
	const demotedCount = maxHarmlessCount + 1
	demoted := bitmap.New(world.Random().Perm(demotedCount)...)
	for range 2 {
		tracker.adoptChainState(&protocol.ChainState{Demoted: demoted})
		world.RunFor(readmissionPause - time.Millisecond)
		require.Equal(t, demoted, tracker.listSilent())
		world.RunFor(time.Millisecond)
		require.Equal(t, demotedCount-1, tracker.listSilent().Count())
		tracker.adoptChainState(&protocol.ChainState{Demoted: tracker.listSilent()})
	}
}

func TestOnlyRepeatedDemotionsOfManyLastLonger(t *testing.T) {
	for count, expectedSeconds := range map[int][]time.Duration{maxHarmlessCount: {2, 2, 2}, maxHarmlessCount + 1: {2, 16, 128, 1024, 1024}} {
		tracker, world := newTracker(t)
		verifiers := slices.Sorted(slices.Values(world.Random().Perm(count)))
		// The second pass follows a long time without a demotion.
		for range 2 {
			for _, seconds := range expectedSeconds {
				claimSilence(tracker, 10, verifiers...)
				tracker.adoptChainState(&protocol.ChainState{Demoted: bitmap.New(verifiers...)})
				claimSilence(tracker, 10)
				world.RunFor(seconds*time.Second - time.Millisecond)
				requireSilent(t, tracker, verifiers...)
				world.RunFor(time.Millisecond)
				requireSilent(t, tracker)
				tracker.adoptChainState(&protocol.ChainState{})
			}
			world.RunFor(time.Hour)
		}
	}
}
