package demotion

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

var manyDecliners = bitmap.New(31, 32, 33, 34, 35, 36, 37, 38, 39)

// demoteFaultBound demotes the f verifiers with the lowest indexes, and returns them.
func demoteFaultBound(tracker *Tracker) bitmap.Bitmap {
	demoted := bitmap.New(tracker.env.Random().Perm(tracker.config.Committee.GetFaultBound(peer.Verifier))...)
	tracker.adoptChainState(&protocol.ChainState{Demoted: demoted})
	return demoted
}

func TestOnlySustainedDeclinesAreReported(t *testing.T) {
	for load, expectedCount := range map[Load]int{LightLoad: 3, NormalLoad: 3, Overload: 6} {
		tracker, world := newTracker(t)
		for count := 1; count <= 20; count++ {
			// Verifier 1 declines everything, and verifiers 2 and 3 each decline half of their chunks.
			tracker.RecordDeclines(Declines{Approvers: bitmap.New(2 + count%2), Decliners: bitmap.New(3 - count%2), Load: load})
			for range 10 {
				tracker.RecordDeclines(Declines{Decliners: bitmap.New(1), Slow: bitmap.New(4), Load: load})
			}
			if world.RunFor(sampleInterval); count < expectedCount {
				requireSilent(t, tracker)
			} else {
				requireSilent(t, tracker, 1)
			}
		}
	}
}

func TestWidespreadDeclinesAreConclusiveIfTheyLastOrTheLoadIsLight(t *testing.T) {
	for _, load := range []Load{LightLoad, NormalLoad, Overload} {
		tracker, world := newTracker(t)
		declines := Declines{Decliners: manyDecliners, Slow: bitmap.New(40), Load: load}
		tracker.RecordDeclines(declines)
		require.Equal(t, load == LightLoad, tracker.listSilent() != nil)
		world.RunFor(sampleInterval)
		tracker.RecordDeclines(declines)
		require.Equal(t, manyDecliners, tracker.listSilent())
		tracker.RecordDeclines(Declines{Approvers: manyDecliners, Decliners: bitmap.New(40, 41), Load: load})
		requireSilent(t, tracker, 40)
	}
}

func TestExcessOfDeclinesAfterAnOutageIsNotConclusive(t *testing.T) {
	tracker, world := newTracker(t)
	demoteFaultBound(tracker)
	for range 3 {
		require.False(t, tracker.trackExcess(nil, manyDecliners))
		world.RunFor(sampleInterval)
	}
}

func TestDeclinersDisplaceNoDemotedVerifier(t *testing.T) {
	tracker, _ := newTracker(t)
	demoted := demoteFaultBound(tracker)
	tracker.RecordDeclines(Declines{Decliners: manyDecliners, Load: LightLoad})
	require.Equal(t, demoted, tracker.listSilent())
}

func TestNobodyIsSuspectedWhileFAreDemoted(t *testing.T) {
	tracker, _ := newTracker(t)
	tracker.RecordAnswers(nil, manyDecliners, manyDecliners)
	require.Equal(t, manyDecliners, tracker.ListSuspected())
	demoteFaultBound(tracker)
	require.Empty(t, tracker.ListSuspected())
}
