package routing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// Beyond the first minActiveAuthors, an author is used only if it costs at most maxExtraCost more
	// than the best, because the round trip adds to the wait of its transactions.
	minActiveAuthors = 2
	maxActiveAuthors = 8
	maxExtraCost     = roundTripStep
	probeInterval    = time.Second
	// Another member of the cluster replaces an author that has missed maxMissedProbes consecutive
	// probes, or has refused for maxRefusalDuration without getting a batch ordered.
	maxMissedProbes    = 2
	maxRefusalDuration = 3 * time.Second
	// A cluster is excluded for minPenalty, doubled for each earlier failure up to maxPenalty.
	minPenalty = time.Second
	maxPenalty = 64 * time.Second
	// Each failure ranks an author as if its round trip were failureCost longer, until it is dropped after
	// failureMemory. Those of the rest of its cluster add failureCost at most, less than a distant region does.
	failureCost   = 50 * time.Millisecond
	failureMemory = 5 * time.Minute
	// excessDelayMemory is the number of probes, or of replies, over which an excessDelay decays.
	excessDelayMemory = 4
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
	key     eddsa.PublicKey
	cluster *cluster
	site    string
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
	// excessDelay is the recent time by which its replies took longer than those of other authors.
	excessDelay time.Duration
	// replyDuration is the moving average of the time to its replies, or 0 before the first.
	replyDuration time.Duration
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

func (a *author) hasRecentReply(now time.Time) bool {
	return now.Sub(a.lastRepliedAt).Abs() <= maxMissedProbes*probeInterval
}

type cluster struct {
	members []*author
	// preferred is the member that gets probes: at first the first, so that gateways tend to share it.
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
	clusters  []*cluster
	active    []*author
	nextIndex int
	// siteRoundTrips holds the median of the measured round trips to each labelled site.
	siteRoundTrips map[string]time.Duration
}

// newAuthorPool starts with the collectors that have preferredKeys, and ranks their clusters in that order.
func newAuthorPool(env node.Env, committee *protocol.Committee, preferredKeys []eddsa.PublicKey) *authorPool {
	p := &authorPool{env: env, authors: make([]*author, len(committee.Collectors))}
	for _, indexes := range committee.Clusters {
		c := &cluster{}
		for _, index := range indexes {
			member := &committee.Collectors[index]
			p.authors[index] = &author{id: peer.ID{Role: peer.Collector, Index: index}, key: member.NodeKey, cluster: c, site: member.Site, window: maxWindow}
			c.members = append(c.members, p.authors[index])
		}
		p.clusters, p.homeCandidates = append(p.clusters, c), append(p.homeCandidates, c.members[0])
	}
	env.Random().Shuffle(len(p.clusters), func(i, j int) { p.clusters[i], p.clusters[j] = p.clusters[j], p.clusters[i] })
	for _, c := range p.clusters {
		index := slices.IndexFunc(c.members, func(a *author) bool { return slices.Contains(preferredKeys, a.key) })
		p.preferMember(c.members[max(index, 0)])
	}
	slices.SortStableFunc(p.clusters, func(a, b *cluster) int {
		return slices.Index(preferredKeys, a.preferred.key) - slices.Index(preferredKeys, b.preferred.key)
	})
	node.Repeat(env, probeInterval, p.probeAuthors)
	node.Repeat(env, probeInterval, p.probeHomes)
	node.Repeat(env, failureMemory, p.decayFailures)
	return p
}

func (p *authorPool) selectMember(c *cluster) {
	if best := slices.MinFunc(c.members, p.compareMembers); best != c.preferred {
		p.preferMember(best)
	}
}

func (p *authorPool) preferMember(a *author) {
	a.cluster.preferred, a.hasReplied, a.missedProbeCount, a.refusingSince = a, false, 0, time.Time{}
	p.env.Connect(a.id)
	p.env.Send(&protocol.SubmitRequest{}, a.id)
}

// probeAuthors makes each preferred collector keep its connections open, and finds silent ones
// before they get transactions.
func (p *authorPool) probeAuthors() {
	p.decaySlowDurations()
	recipients := make([]peer.ID, 0, len(p.clusters))
	for _, c := range p.clusters {
		if c.preferred.missedProbeCount >= maxMissedProbes {
			p.replaceAuthor(c.preferred)
		}
		c.preferred.missedProbeCount++
		recipients = append(recipients, c.preferred.id)
	}
	p.env.Send(&protocol.SubmitRequest{}, recipients...)
	for _, a := range p.authors {
		a.excessDelay -= a.excessDelay / excessDelayMemory
	}
	p.updateDistances()
}

func (p *authorPool) decayFailures() {
	for _, a := range p.authors {
		a.failureCount, a.absenceCount = a.failureCount/2, a.absenceCount/2
	}
}

// recordReply notes that a is alive, and honours the retry delay of a whole or partial refusal.
func (p *authorPool) recordReply(a *author, reply *protocol.SubmitReply) {
	isFirstReply := !a.hasReplied
	if a.hasReplied, a.missedProbeCount, a.lastRepliedAt = true, 0, p.env.Now(); isFirstReply {
		p.updateDistances()
	}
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
	a.cluster.penaltyUntil = now.Add(backoff.ComputeDelay(minPenalty, a.cluster.countFailures(), maxPenalty))
	a.failureCount++
	a.lastFailedAt, a.missedProbeCount = now, 0
	p.selectMember(a.cluster)
	p.active = nil
}
