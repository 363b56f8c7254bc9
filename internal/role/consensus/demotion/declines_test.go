package demotion

import (
	"testing"

	"github.com/remint/remint/internal/protocol/bitmap"
)

func TestOnlySustainedDeclinesAreReported(t *testing.T) {
	tracker, world := newTracker(t)
	for range 2 {
		for range 10 {
			tracker.RecordDeclines(nil, bitmap.New(1), true)
		}
		requireSilent(t, tracker)
		world.RunFor(sampleInterval)
	}
	// Verifiers 2 and 3 each decline half of their chunks.
	for index := range 20 {
		tracker.RecordDeclines(bitmap.New(2+index%2), bitmap.New(1, 3-index%2), true)
		requireSilent(t, tracker, 1)
		world.RunFor(sampleInterval)
	}
	for range 2 {
		tracker.RecordDeclines(bitmap.New(1), nil, true)
	}
	requireSilent(t, tracker)
}

func TestWidespreadDeclinesAreConclusiveOnlyInLightResult(t *testing.T) {
	tracker, _ := newTracker(t)
	decliners := []int{5, 6, 7, 8, 9, 10, 11, 12, 13}
	tracker.RecordDeclines(nil, bitmap.New(decliners...), false)
	requireSilent(t, tracker)
	tracker.RecordDeclines(nil, bitmap.New(decliners...), true)
	requireSilent(t, tracker, decliners...)
}
