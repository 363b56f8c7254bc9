package replica

import (
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// The times for which an executor is not asked after each kind of failure.
const (
	refusalPenalty = 100 * time.Millisecond
	timeoutPenalty = time.Second
	invalidPenalty = 30 * time.Second
)

// firstHeightLifetime is the time for which a refusal's FirstHeight is used. A backfill lowers it.
const firstHeightLifetime = 5 * time.Second

// maxSourceRequests bounds the unanswered requests to one executor.
const maxSourceRequests = 32

// source is another executor, as a supplier of parts or pages.
type source struct {
	id            peer.ID
	requestCount  int
	excludedUntil time.Time
	// firstHeight is the FirstHeight of its last refusal, which arrived at refusedAt.
	firstHeight uint64
	refusedAt   time.Time
}

func listSources(committee *protocol.Committee) (sources []*source) {
	for _, id := range committee.ListIDs(peer.Executor) {
		sources = append(sources, &source{id: id})
	}
	return sources
}

// lacksHeight reports whether s has recently said that its archive starts above height.
func (s *source) lacksHeight(height uint64, now time.Time) bool {
	return height < s.firstHeight && now.Sub(s.refusedAt) < firstHeightLifetime
}

// estimateWait returns the time that a further request would take.
func (s *source) estimateWait(roundTrip time.Duration) time.Duration {
	return roundTrip + time.Duration(s.requestCount)*partServiceTime
}

// reportInvalid excludes s for sending data that failed its check with err.
func (s *source) reportInvalid(env node.Env, err error) {
	node.BlamePeer(env, s.id, err)
	s.exclude(env.Now().Add(invalidPenalty))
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
