package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// The times for which an executor is not asked after a failure that an honest one may have too.
const (
	refusalPenalty = 100 * time.Millisecond
	timeoutPenalty = time.Second
)

// firstHeightLifetime is the time for which a refusal's FirstHeight is used. A backfill lowers it.
const firstHeightLifetime = 5 * time.Second

// maxSourceRequests bounds the unanswered requests to one executor.
const maxSourceRequests = 32

// source is another executor, as a supplier of parts or pages.
type source struct {
	id           peer.ID
	requestCount int
	// timeoutCount counts the page requests that have timed out since its last page.
	timeoutCount int
	// pageTimes holds the arrival times of its last page and of those within pageRateInterval before it.
	pageTimes []time.Time
	// firstHeight is the FirstHeight of its last refusal, which arrived at refusedAt.
	firstHeight uint64
	refusedAt   time.Time
}

// lacksHeight reports whether s has recently said that its archive starts above height.
func (s *source) lacksHeight(height uint64, now time.Time) bool {
	return height < s.firstHeight && now.Sub(s.refusedAt) < firstHeightLifetime
}

// recordPage notes that a page has arrived from s at now.
func (s *source) recordPage(now time.Time) {
	s.pageTimes = slices.DeleteFunc(s.pageTimes, func(arrivedAt time.Time) bool { return now.Sub(arrivedAt) > pageRateInterval })
	s.pageTimes = append(s.pageTimes, now)
}

// getPageLimit returns the number of page requests that s may have open: twice what it has delivered in pageRateInterval.
// Its replies then queue for about two such intervals on a slow link. An executor that answers late but all at once gets more.
func (s *source) getPageLimit() int { return min(2*max(len(s.pageTimes), 1), maxSourcePageRequests) }

// estimateWait returns the time that a further request would take.
func (s *source) estimateWait(roundTrip time.Duration) time.Duration {
	return roundTrip + time.Duration(s.requestCount)*partServiceTime
}

// sourceSet holds the executors that one kind of request goes to.
type sourceSet struct {
	env node.Env
	// members is indexed by executor.
	members []*source
	bans    node.BanList
}

func newSourceSet(env node.Env, committee *protocol.Committee) *sourceSet {
	s := &sourceSet{env: env}
	for _, id := range committee.ListIDs(peer.Executor) {
		s.members = append(s.members, &source{id: id})
	}
	return s
}

// reportInvalid bans id for sending data that failed its check with err.
func (s *sourceSet) reportInvalid(id peer.ID, err error) {
	s.bans.BanPeer(s.env, id, node.TemporaryBan, err)
}

// reportFailure bans id for penalty, after a timeout or a refusal.
func (s *sourceSet) reportFailure(id peer.ID, penalty time.Duration) {
	s.bans.BanWithoutBlame(s.env, id, penalty)
}

// selectSource returns the reachable source without a ban that has the lowest cost, or nil. getCost
// returns false for a source that is not eligible.
func (s *sourceSet) selectSource(getCost func(candidate *source, roundTrip time.Duration) (time.Duration, bool)) *source {
	var best *source
	var bestCost time.Duration
	for _, candidate := range s.members {
		if candidate.id == s.env.Self() || s.bans.IsBanned(s.env, candidate.id) {
			continue
		}
		link := s.env.GetLink(candidate.id)
		if cost, eligible := getCost(candidate, link.RoundTrip); link.Up && eligible && (best == nil || cost < bestCost) {
			best, bestCost = candidate, cost
		}
	}
	return best
}
