package sealing

import (
	"testing"
	"time"
)

// replacementCase gives behavior to the first faultyPercent of each chunk's first sample.
type replacementCase struct {
	name                      string
	behavior                  verifierBehavior
	chunkCount, faultyPercent int
	expectedTimeout           time.Duration
}

// requireReplacement requires the first widening soon after c.expectedTimeout, and then a seal.
func requireReplacement(t *testing.T, blockIntervalMs uint64, c replacementCase) {
	// maxReminderDelay covers the time from the draw to the reminder, and one review interval.
	const maxReminderDelay = 1100 * time.Millisecond
	t.Parallel()
	n := newTestNetwork(t, networkOptions{verifierCount: 546, blockIntervalMs: blockIntervalMs})
	n.finalizeBlock(c.chunkCount)
	r := n.executors.getCorrect(1)
	n.world.RunUntil(func() bool { return r.draw != nil }, testTimeout)
	assignment := n.committee.AssignVerifiers(&r.result.Header, *r.draw)
	for chunkIndex := range c.chunkCount {
		sample := assignment.GetSample(chunkIndex, 0)
		n.verifiers.setBehavior(c.behavior, sample[:len(sample)*c.faultyPercent/100]...)
	}
	n.world.RunFor(c.expectedTimeout)
	if count := n.sumCounter("widened_chunks"); count > 0 {
		t.Errorf("widened_chunks=%d after %s, expected 0", count, c.expectedTimeout)
	}
	if n.world.RunFor(maxReminderDelay); n.sumCounter("widened_chunks") == 0 {
		t.Errorf("widened_chunks=0 after %s, expected a replacement", c.expectedTimeout+maxReminderDelay)
	}
	n.waitUntilSealed()
}

func TestRequestTimeoutsFollowLongBlockInterval(t *testing.T) {
	t.Parallel()
	const interval = 400 * time.Millisecond
	for _, c := range []replacementCase{
		{"acknowledgement", silentVerifier, 1, 33, 3 * interval},
		{"work", stallingVerifier, 1, 33, 15 * interval},
		{"outage", silentVerifier, 1, 100, 30 * interval},
	} {
		t.Run(c.name, func(t *testing.T) { requireReplacement(t, uint64(interval.Milliseconds()), c) })
	}
}

// A faulty third holds the majority of a small sample by chance, but not that of a large one.
func TestFaultyMajorityOfSmallSampleIsNoOutage(t *testing.T) {
	t.Parallel()
	for _, c := range []replacementCase{
		{"silent majority of 1 chunk", silentVerifier, 1, 66, acknowledgementMargin},
		{"stalling majority of 1 chunk", stallingVerifier, 1, 66, minWorkTimeout},
		{"outage of 1 chunk", silentVerifier, 1, 85, minOutageTimeout},
		{"outage of 5 chunks", silentVerifier, 5, 60, minOutageTimeout},
	} {
		t.Run(c.name, func(t *testing.T) { requireReplacement(t, 50, c) })
	}
}
