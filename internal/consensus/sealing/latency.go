package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/peer"
)

const (
	latencySampleCount = 512
	initialTimeout     = 500 * time.Millisecond
	minTimeout         = 150 * time.Millisecond
	maxTimeout         = 10 * time.Second
)

// latencyWindow holds the latest times from a draw to a first-stage approval, late ones included.
type latencyWindow struct {
	samples   []time.Duration
	nextIndex int
	timeout   time.Duration // Zero if samples changed.
}

func (w *latencyWindow) addSample(latency time.Duration) {
	if len(w.samples) < latencySampleCount {
		w.samples = append(w.samples, latency)
	} else {
		w.samples[w.nextIndex] = latency
	}
	w.nextIndex, w.timeout = (w.nextIndex+1)%latencySampleCount, 0
}

// getTimeout returns the time after which an approval is overdue. It follows the 60th percentile,
// because a third of the verifiers could raise a higher one by answering just in time.
func (w *latencyWindow) getTimeout() time.Duration {
	if len(w.samples) == 0 {
		return initialTimeout
	}
	if w.timeout == 0 {
		sorted := slices.Clone(w.samples)
		slices.Sort(sorted)
		w.timeout = min(max(2*sorted[len(sorted)*6/10]+minTimeout/3, minTimeout), maxTimeout)
	}
	return w.timeout
}

// estimateRoundTrip returns the 60th percentile of the round trips to the other consensus nodes.
func (s *Sealer) estimateRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for _, id := range s.committee.ListIDs(peer.Consensus) {
		if link := s.env.GetLink(id); link.Up && id != s.env.Self() {
			roundTrips = append(roundTrips, link.RoundTrip)
		}
	}
	if len(roundTrips) == 0 {
		return 0
	}
	slices.Sort(roundTrips)
	return roundTrips[len(roundTrips)*6/10]
}
