package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// Beyond the first minActiveAuthors, an author is used only if it costs at most maxExtraCost more
	// than the best, because the round trip adds to the wait of its transactions. That rule is
	// suspended for searchDuration after two failures in that time, to find working authors sooner.
	minActiveAuthors = 2
	maxActiveAuthors = 8
	maxExtraCost     = roundTripStep
	searchDuration   = 3 * time.Second
	probeInterval    = time.Second
	// Another member of the cluster replaces an author that has missed maxMissedProbes consecutive
	// probes, or has refused for maxRefusalDuration without getting a batch ordered.
	maxMissedProbes    = 2
	maxRefusalDuration = 3 * time.Second
	// A cluster is excluded for minPenalty, doubled for each earlier failure up to maxPenaltyShift.
	minPenalty      = time.Second
	maxPenaltyShift = 6
	// Each failure ranks a cluster as if its round trip were failureCost longer, until it is dropped
	// after failureMemory.
	failureCost   = 50 * time.Millisecond
	failureMemory = 5 * time.Minute
	// roundTripStep is the resolution of the ranking, so that jitter does not change it.
	roundTripStep = 20 * time.Millisecond
	// The bounds of the retry delay that a refusing author may ask for.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// maxWindow bounds an author's unanswered requests within their timeout: about 0.2 s of signature checks on one core.
	maxWindow = 32
)

// author is the gateway's view of one collector.
type author struct {
	id      peer.ID
	cluster *cluster
	// failureCount counts lost requests. absenceCount counts replacements that lost none, which do not
	// lower the cluster's rank: a start, an overload or the gateway's own outage causes them everywhere.
	failureCount, absenceCount int
	lastFailedAt               time.Time
	// hasReplied is false from the author's selection to its first reply.
	hasReplied       bool
	missedProbeCount int
	lastRepliedAt    time.Time
	// minRoundTrip is the least round trip ever measured, which load does not raise, or 0 if unknown.
	minRoundTrip time.Duration
	// refusingSince is the start of the current run of refusals, or zero.
	refusingSince, retryAt time.Time
	// lastLateAt is the last check that found a late request, which suspends new ones.
	lastLateAt time.Time
	// lastOrderedID is the highest ID among this author's requests that were ordered.
	lastOrderedID uint64
	// window bounds unansweredCount. A refusal sets it to 1 and each accepted request adds 1, so that
	// the end of a retry delay does not release the whole queue to an author that refuses again.
	window, unansweredCount int
}

func (a *author) canAcceptRequest(now time.Time) bool {
	return !now.Before(a.retryAt) && a.unansweredCount < a.window && now.Sub(a.lastLateAt).Abs() > 2*checkInterval
}

// revokeFailure turns a failure into an absence, because the request was only a little late.
func (a *author) revokeFailure() {
	a.failureCount, a.absenceCount = max(a.failureCount-1, 0), a.absenceCount+1
}

type cluster struct {
	members []*author
	// preferred is a member with the fewest failures and absences: the first, so that gateways tend to
	// share it, unless searchNearAuthor has replaced it.
	preferred    *author
	penaltyUntil time.Time
}

func (c *cluster) countFailures() (failureCount int) {
	for _, member := range c.members {
		failureCount += member.failureCount
	}
	return failureCount
}

// authorPool selects the authors of requests. It connects only to each cluster's preferred member.
type authorPool struct {
	env     node.Env
	authors []*author
	// homeCandidates holds the first member of each cluster, in the order of the registry.
	homeCandidates []*author
	// clusters is in a random order, which breaks ties differently on each gateway.
	clusters                  []*cluster
	active                    []*author
	nextIndex                 int
	lastFailedAt, searchUntil time.Time
}

func newAuthorPool(env node.Env, committee *protocol.Committee) *authorPool {
	p := &authorPool{env: env, authors: make([]*author, len(committee.Collectors))}
	for _, indexes := range committee.Clusters {
		c := &cluster{}
		for _, index := range indexes {
			p.authors[index] = &author{id: peer.ID{Role: peer.Collector, Index: index}, cluster: c, window: maxWindow}
			c.members = append(c.members, p.authors[index])
		}
		p.clusters, p.homeCandidates = append(p.clusters, c), append(p.homeCandidates, c.members[0])
	}
	env.Random().Shuffle(len(p.clusters), func(i, j int) { p.clusters[i], p.clusters[j] = p.clusters[j], p.clusters[i] })
	for _, c := range p.clusters {
		p.selectMember(c)
	}
	node.Repeat(env, probeInterval, p.probeAuthors)
	node.Repeat(env, probeInterval, p.probeHomes)
	node.Repeat(env, failureMemory, p.decayFailures)
	return p
}

func compareFaults(a, b *author) int {
	return cmp.Compare(a.failureCount+a.absenceCount, b.failureCount+b.absenceCount)
}

func (p *authorPool) selectMember(c *cluster) {
	p.setPreferred(slices.MinFunc(c.members, compareFaults))
}

func (p *authorPool) setPreferred(best *author) {
	if c := best.cluster; best != c.preferred {
		c.preferred, best.hasReplied, best.missedProbeCount, best.refusingSince = best, false, 0, time.Time{}
		p.env.Connect(best.id)
		p.env.Send(&protocol.SubmitRequest{}, best.id)
	}
}

// probeAuthors makes each preferred collector keep its connections open, and finds silent ones
// before they get transactions.
func (p *authorPool) probeAuthors() {
	recipients := make([]peer.ID, 0, len(p.clusters))
	for _, c := range p.clusters {
		if c.preferred.missedProbeCount >= maxMissedProbes {
			p.replaceAuthor(c.preferred)
		}
		c.preferred.missedProbeCount++
		recipients = append(recipients, c.preferred.id)
	}
	p.env.Send(&protocol.SubmitRequest{}, recipients...)
	p.searchNearAuthor()
	p.active = nil
}

// searchNearAuthor tries another member of one distant cluster while fewer than minActiveAuthors are
// near, which is common with few clusters. Unmeasured members come first, so the search ends by itself.
func (p *authorPool) searchNearAuthor() {
	var distant []*cluster
	nearCount := 0
	for _, c := range p.clusters {
		a := c.preferred
		link := p.env.GetLink(a.id)
		if !link.Up || !a.hasReplied {
			continue
		}
		if a.minRoundTrip = min(cmp.Or(a.minRoundTrip, link.RoundTrip), link.RoundTrip); a.minRoundTrip < roundTripStep {
			nearCount++
		} else {
			distant = append(distant, c)
		}
	}
	// The next member may be down, so another cluster must be able to take the requests.
	if nearCount >= minActiveAuthors || nearCount+len(distant) < 2 {
		return
	}
	compare := func(a, b *author) int {
		return cmp.Or(compareFaults(a, b), cmp.Compare(a.minRoundTrip/roundTripStep, b.minRoundTrip/roundTripStep))
	}
	for _, c := range distant {
		if best := slices.MinFunc(c.members, compare); compare(best, c.preferred) < 0 {
			p.setPreferred(best)
			return
		}
	}
}

func (p *authorPool) decayFailures() {
	for _, a := range p.authors {
		a.failureCount, a.absenceCount = a.failureCount/2, a.absenceCount/2
	}
}

// recordReply notes that a is alive, and honours the retry delay of a whole or partial refusal.
func (p *authorPool) recordReply(a *author, reply *protocol.SubmitReply) {
	if !a.hasReplied {
		p.active = nil
	}
	a.hasReplied, a.missedProbeCount, a.lastRepliedAt = true, 0, p.env.Now()
	if !reply.Refused && reply.ExcessCount == 0 {
		return
	}
	now := p.env.Now()
	if a.refusingSince.IsZero() || now.Sub(a.retryAt) > 2*probeInterval {
		a.refusingSince = now
	}
	delay := time.Duration(min(reply.RetryDelayMs, uint64(maxRetryDelay.Milliseconds()))) * time.Millisecond
	a.retryAt, a.window = now.Add(max(delay, minRetryDelay)), 1
	if now.Sub(a.refusingSince) >= maxRefusalDuration {
		p.replaceAuthor(a)
	}
}

// replaceAuthor makes the cluster of a prefer another member, without a penalty.
func (p *authorPool) replaceAuthor(a *author) {
	a.absenceCount++
	a.hasReplied, a.missedProbeCount, a.refusingSince = false, 0, time.Time{}
	p.selectMember(a.cluster)
	p.active = nil
}

// penalize excludes the cluster of a for a time, because the fault may be the cluster's.
func (p *authorPool) penalize(a *author) {
	now := p.env.Now()
	a.cluster.penaltyUntil = now.Add(minPenalty << min(a.cluster.countFailures(), maxPenaltyShift))
	a.failureCount++
	if now.Sub(p.lastFailedAt) < searchDuration {
		p.searchUntil = now.Add(searchDuration)
	}
	p.lastFailedAt = now
	a.lastFailedAt, a.missedProbeCount = now, 0
	p.selectMember(a.cluster)
	p.active = nil
}

// pickAuthor returns the next active author in turn, or nil while none can accept a request.
func (p *authorPool) pickAuthor() *author {
	if a := p.pickActive(); a != nil {
		return a
	}
	if p.active = p.rankAuthors(); len(p.active) == 0 {
		return nil
	}
	return cmp.Or(p.pickActive(), p.active[0])
}

func (p *authorPool) pickActive() *author {
	for range p.active {
		p.nextIndex = (p.nextIndex + 1) % len(p.active)
		if a := p.active[p.nextIndex]; a.canAcceptRequest(p.env.Now()) && p.env.GetLink(a.id).Up {
			return a
		}
	}
	return nil
}

// rankAuthors returns the nearest authors that reply and are not penalized or, if there is
// none, the one whose penalty ends first.
func (p *authorPool) rankAuthors() []*author {
	now := p.env.Now()
	var usable []*author
	var fallback *author
	costs := map[*author]time.Duration{}
	for _, c := range p.clusters {
		a := c.preferred
		if !a.canAcceptRequest(now) {
			continue
		}
		if link := p.env.GetLink(a.id); link.Up && a.hasReplied && !now.Before(c.penaltyUntil) {
			usable = append(usable, a)
			costs[a] = link.RoundTrip.Truncate(roundTripStep) + failureCost*time.Duration(c.countFailures())
		} else if fallback == nil || p.isBetterFallback(a, fallback) {
			fallback = a
		}
	}
	if len(usable) == 0 && fallback != nil {
		return []*author{fallback}
	}
	slices.SortStableFunc(usable, func(a, b *author) int { return cmp.Compare(costs[a], costs[b]) })
	activeCount := min(len(usable), maxActiveAuthors)
	for now.After(p.searchUntil) && activeCount > minActiveAuthors && costs[usable[activeCount-1]] > costs[usable[0]]+maxExtraCost {
		activeCount--
	}
	return usable[:activeCount]
}

func (p *authorPool) isBetterFallback(a, b *author) bool {
	if isUp := p.env.GetLink(a.id).Up; isUp != p.env.GetLink(b.id).Up {
		return isUp
	}
	if a.hasReplied != b.hasReplied {
		return a.hasReplied
	}
	return a.cluster.penaltyUntil.Before(b.cluster.penaltyUntil)
}
