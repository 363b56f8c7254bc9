package replica

import (
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
)

// The times for which an executor is not asked after each kind of failure.
const (
	refusalPenalty = 100 * time.Millisecond
	timeoutPenalty = time.Second
	invalidPenalty = 30 * time.Second
)

// maxSourceRequests bounds the unanswered requests to one executor.
const maxSourceRequests = 32

// source is another executor, as a supplier of parts.
type source struct {
	id            peer.ID
	requestCount  int
	excludedUntil time.Time
}

func (s *source) exclude(until time.Time) {
	if until.After(s.excludedUntil) {
		s.excludedUntil = until
	}
}

// selectSource returns the reachable, unpenalised source with the lowest cost, or nil. getCost
// returns false for a source that is not eligible.
func selectSource(env node.Env, sources []*source, getCost func(s *source, roundTrip time.Duration) (time.Duration, bool)) *source {
	var best *source
	var bestCost time.Duration
	now := env.Now()
	for _, candidate := range sources {
		if candidate.id == env.Self() || now.Before(candidate.excludedUntil) {
			continue
		}
		link := env.GetLink(candidate.id)
		if cost, eligible := getCost(candidate, link.RoundTrip); link.Up && eligible && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	return best
}
