package replica

import (
	"time"

	"github.com/remint/remint/internal/runtime/node"
)

const (
	streamRenewalInterval = streamLease / 3
	// A source is replaced after maxMissCount consecutive heights were sealed before it pushed them,
	// but not within streamWarmUp of its lease, when it had executed those heights already.
	maxMissCount = 3
	streamWarmUp = time.Second
	// streamPenalty is the time for which a replaced source is only a last resort.
	streamPenalty = 20 * time.Second
	// streamJitter spreads the gateways of a region over its executors.
	streamJitter = 5 * time.Millisecond
)

// stream keeps a lease on one nearby executor, which pushes each block as it executes it. One is
// enough, because a missing part is pulled from another executor within a round trip of the seal.
type stream struct {
	env       node.Env
	window    *window
	leasedAt  time.Time
	renewedAt time.Time
	missCount int
	// isLeased is true from a renewal to the next cancellation for a saturated link.
	isLeased bool
	// replacedAt holds the time at which each executor was last replaced.
	replacedAt map[*source]time.Time
}

// maintainLease renews the lease, or takes one if there is no usable source. It cancels the lease on a saturated
// link, where pushes arrive after their seals and are pulled as well.
func (s *stream) maintainLease() {
	if s.window.hasBacklog && s.window.isLinkSaturated() {
		if s.isLeased {
			s.isLeased = false
			s.env.Send(&StreamRequest{Cancel: true}, s.window.streamSource.id)
		}
		return
	}
	now, current := s.env.Now(), s.window.streamSource
	if current == nil || !s.env.GetLink(current.id).Up || (s.missCount >= maxMissCount && now.Sub(s.leasedAt) >= streamWarmUp) {
		s.replaceSource(now)
	}
	if current = s.window.streamSource; current != nil && now.Sub(s.renewedAt) >= streamRenewalInterval {
		s.renewedAt, s.isLeased = now, true
		s.env.Send(&StreamRequest{}, current.id)
	}
}

func (s *stream) replaceSource(now time.Time) {
	previous := s.window.streamSource
	next := s.window.sources.selectSource(func(candidate *source, roundTrip time.Duration) (time.Duration, bool) {
		queue := &s.window.queues[candidate.id.Index]
		isEligible := candidate != previous && (!queue.isLate(now) || queue.isProbeDue(now))
		penalty := max(0, streamPenalty-now.Sub(s.replacedAt[candidate]))
		return roundTrip + penalty + time.Duration(s.env.Random().Int64N(int64(streamJitter))), isEligible
	})
	if next == nil {
		return
	}
	if previous != nil {
		s.replacedAt[previous] = now
		s.env.Send(&StreamRequest{Cancel: true}, previous.id)
	}
	s.window.streamSource, s.leasedAt, s.renewedAt, s.missCount = next, now, time.Time{}, 0
}

// recordSeal notes whether the source had pushed the height of sealed before its seal.
func (s *stream) recordSeal(sealed *slot) {
	if sealed.hasAllParts((*partState).isReceived) {
		s.missCount = 0
	} else {
		s.missCount++
	}
}
