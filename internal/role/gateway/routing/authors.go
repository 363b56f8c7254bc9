package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// A gateway keeps nearAuthorCount authors ready, and a quarter as many in other places. Each opens connections
	// to all consensus nodes, so more would cost more than they gain.
	nearAuthorCount = 8
	// Round trips that differ by less than roundTripStep count as equal, so that jitter does not change the choice.
	roundTripStep = 20 * time.Millisecond
	// probeInterval is also the time for which an author may fail before its ejection, and the first ejection.
	probeInterval = time.Second
	maxEjection   = 16 * time.Second
	// timeoutMargin is the least time by which a late request exceeds its author's average.
	timeoutMargin = 100 * time.Millisecond
	// maxWindow bounds an author's unanswered requests.
	maxWindow = 32
	// A new author opens its connections within warmupRoundTrips.
	warmupRoundTrips = 4
)

// author is the gateway's view of one collector.
type author struct {
	id peer.ID
	// roundTrip is the least ever measured, which load does not raise. isMeasured is false before the first.
	roundTrip  time.Duration
	isMeasured bool
	// probedAt is the time of the latest probe, which isProbeOpen marks as unanswered. isAccepting is set if the
	// answers have been no refusal since acceptingSince.
	probedAt, acceptingSince time.Time
	isProbeOpen, isAccepting bool
	// lastCertifiedSentAt and lastOrderedSentAt are the times of the latest requests that got that far.
	lastCertifiedSentAt, lastOrderedSentAt time.Time
	// lateCount is the number of unanswered requests past their timeout.
	lateCount int
	// refusingSince is the first refusal since the last certificate, or zero, and retryAt ends the latest retry delay.
	refusingSince, retryAt time.Time
	// window bounds the unanswered requests. A refusal or a new epoch sets it to 1 and each certificate adds 1, so that the end
	// of a retry delay does not release the whole queue to an author that refuses again.
	window int
}

func (a *author) isResponsive() bool { return a.isAccepting && a.lateCount == 0 }

// authorPool selects the authors of requests by measured times. It uses no site label.
type authorPool struct {
	env       node.Env
	committee *protocol.Committee
	// authors is indexed by collector, and commonOrder is the same on all gateways. preference breaks ties in distance.
	// It starts as commonOrder, so that the gateways of one place share their authors.
	authors, commonOrder, preference []*author
	// candidates holds the authors that get probes, in order of rank.
	candidates      []*author
	medianRoundTrip time.Duration
	// certification times a request until its reply, and ordering until its block is finalized. Only ordering ranks and
	// ejects authors, because a reply proves nothing. The nil author stands for all, less their round trips.
	certification, ordering *selector.Selector[*author]
	// surveyIndex is that of the author whose round trip is measured again next.
	surveyIndex int
	lastBlockAt time.Time
}

func newAuthorPool(env node.Env, committee *protocol.Committee) *authorPool {
	p := &authorPool{env: env, committee: committee}
	for _, id := range committee.ListIDs(peer.Collector) {
		p.authors = append(p.authors, &author{id: id, window: maxWindow})
	}
	// Neighbours differ in their cluster and in their position in it, either of which may follow the site.
	for round := 0; len(p.commonOrder) < len(p.authors); round++ {
		for clusterIndex, members := range committee.Clusters {
			if round < len(members) {
				p.commonOrder = append(p.commonOrder, p.authors[members[(clusterIndex+round)%len(members)]])
			}
		}
	}
	p.preference = slices.Clone(p.commonOrder)
	p.certification, p.ordering = newSelector(env), newSelector(env)
	return p
}

// startProbes connects to all collectors, and keeps the candidates ready.
func (p *authorPool) startProbes() {
	p.env.Connect(p.committee.ListIDs(peer.Collector)...)
	p.refreshCandidates()
	node.Repeat(p.env, timeoutMargin, p.refreshCandidates)
}

// newSelector returns a selector that expects of an unused author what all others achieve.
func newSelector(env node.Env) (s *selector.Selector[*author]) {
	s = selector.New(selector.Config[*author]{
		MinEjection: probeInterval, MaxEjection: maxEjection, LatencyLifetime: maxEjection / 4,
		EstimateLatency: func(a *author) time.Duration {
			if a == nil {
				return probeInterval / 2
			}
			return s.GetLatency(env.Now(), nil) + a.roundTrip
		},
	})
	return s
}

func (p *authorPool) recordLatency(s *selector.Selector[*author], a *author, latency time.Duration) {
	s.RecordLatency(p.env.Now(), a, latency)
	s.RecordLatency(p.env.Now(), nil, latency-a.roundTrip)
}

// getTimeout returns the time after which a request to a is late. A delay of all authors lengthens it at once.
func (p *authorPool) getTimeout(s *selector.Selector[*author], a *author) time.Duration {
	return max(s.GetTimeout(p.env.Now(), a, timeoutMargin), p.getCommonTimeout(s)+a.roundTrip)
}

func (p *authorPool) getCommonTimeout(s *selector.Selector[*author]) time.Duration {
	return s.GetTimeout(p.env.Now(), nil, timeoutMargin)
}

// isConnected also measures the round trip to a.
func (p *authorPool) isConnected(a *author) bool {
	link := p.env.GetLink(a.id)
	if link.Up && (!a.isMeasured || link.RoundTrip < a.roundTrip) {
		a.roundTrip, a.isMeasured = link.RoundTrip, true
	}
	return link.Up
}

func (p *authorPool) isEjected(a *author) bool { return p.ordering.IsEjected(p.env.Now(), a) }

// compareRanks puts ejected authors last, and orders the others by distance.
func (p *authorPool) compareRanks(a, b *author) int {
	now := p.env.Now()
	return cmp.Or(
		cmp.Compare(p.ordering.GetRemainingEjection(now, a), p.ordering.GetRemainingEjection(now, b)),
		cmp.Compare(a.roundTrip/roundTripStep, b.roundTrip/roundTripStep),
	)
}

// refreshCandidates selects the authors that must be ready, and probes them. It reads few links, because each
// reading causes a ping.
func (p *authorPool) refreshCandidates() {
	p.surveyIndex = (p.surveyIndex + 1) % len(p.authors)
	ranked := slices.DeleteFunc(slices.Clone(p.preference), func(a *author) bool {
		return (!a.isMeasured || a.id.Index == p.surveyIndex) && !p.isConnected(a)
	})
	slices.SortStableFunc(ranked, p.compareRanks)
	if len(ranked) > 0 {
		p.medianRoundTrip = ranked[len(ranked)/2].roundTrip
	}
	p.candidates = p.candidates[:0]
	nearCount, distantCount := 0, 0
	for _, a := range ranked {
		isNear := len(p.candidates) == 0 || p.compareRanks(a, p.candidates[0]) == 0
		switch {
		case isNear && nearCount == nearAuthorCount || !isNear && distantCount == nearAuthorCount/4:
		case !p.isConnected(a):
			// On its return, a must not displace an author that works.
			p.preference = append(slices.DeleteFunc(p.preference, func(other *author) bool { return other == a }), a)
		case isNear:
			p.candidates, nearCount = append(p.candidates, a), nearCount+1
		default:
			p.candidates, distantCount = append(p.candidates, a), distantCount+1
		}
	}
	for _, a := range p.candidates {
		p.probeAuthor(a)
	}
}

// probeAuthor makes a keep its connections open, and shows whether it would accept a request.
func (p *authorPool) probeAuthor(a *author) {
	now := p.env.Now()
	sinceProbe := now.Sub(a.probedAt).Abs()
	switch {
	case sinceProbe >= 2*probeInterval:
		a.isAccepting = false
	case a.isProbeOpen && sinceProbe >= probeInterval+a.roundTrip/2:
		p.ejectAuthor(a)
	case a.isProbeOpen || a.isAccepting && sinceProbe < probeInterval || now.Before(a.retryAt):
		return
	}
	a.probedAt, a.isProbeOpen = now, true
	p.env.Send(&protocol.SubmitRequest{}, a.id)
}

// ejectAuthor replaces a by a random author, which it does not displace on its readmission. It spares a while no
// block arrives, because the fault is then the network's or the gateway's own.
func (p *authorPool) ejectAuthor(a *author) {
	a.isAccepting, a.refusingSince = false, time.Time{}
	if p.isEjected(a) || p.env.Now().Sub(p.lastBlockAt).Abs() >= probeInterval {
		return
	}
	p.ordering.Eject(p.env.Now(), a)
	kept := slices.DeleteFunc(slices.Clone(p.candidates), p.isEjected)
	others := slices.DeleteFunc(p.preference, func(other *author) bool {
		return other == a || slices.Contains(kept, other)
	})
	p.env.Random().Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	p.preference = slices.Concat(kept, others, []*author{a})
}

// recordRefusal honours the retry delay of a whole or partial refusal, and ejects an author that keeps refusing.
func (p *authorPool) recordRefusal(a *author, retryDelayMs uint64) {
	now := p.env.Now()
	if a.refusingSince.IsZero() || now.Sub(a.retryAt) > probeInterval {
		a.refusingSince = now
	}
	retryDelay := time.Duration(min(retryDelayMs, uint64(probeInterval.Milliseconds()))) * time.Millisecond
	a.retryAt, a.window = now.Add(max(retryDelay, protocol.MinRetryDelay)), 1
	if now.Sub(a.refusingSince) >= probeInterval {
		p.ejectAuthor(a)
	}
}

func (p *authorPool) recordAcceptance(a *author) {
	if !a.isAccepting {
		a.acceptingSince = p.env.Now()
	}
	a.isProbeOpen, a.isAccepting = false, true
}

func (p *authorPool) recordCertificate(a *author, sentAt time.Time) {
	a.refusingSince, a.window, a.lastCertifiedSentAt = time.Time{}, min(a.window+1, maxWindow), sentAt
	p.recordLatency(p.certification, a, p.env.Now().Sub(sentAt))
}

func (p *authorPool) recordOrdering(a *author, sentAt time.Time) {
	a.lastOrderedSentAt = sentAt
	p.recordLatency(p.ordering, a, p.env.Now().Sub(sentAt))
}

// pickAuthor returns the best of the authors that can take a request, by evidence and then by distance, or nil. It
// passes over those that are slower than the average, or still connecting.
func (p *authorPool) pickAuthor(cause suspicion) *author {
	now := p.env.Now()
	compareAuthors := func(a, b *author) int {
		return cmp.Or(cmp.Compare(p.getEvidence(a, cause), p.getEvidence(b, cause)), p.compareRanks(a, b))
	}
	var usable []*author
	for _, a := range p.candidates {
		switch {
		case !a.isResponsive() || now.Before(a.retryAt) || p.certification.CountOutstanding(a) >= a.window:
		case len(usable) == 0 || compareAuthors(a, usable[0]) < 0:
			usable = append(usable[:0], a)
		case compareAuthors(a, usable[0]) == 0:
			usable = append(usable, a)
		}
	}
	fast := slices.DeleteFunc(slices.Clone(usable), func(a *author) bool {
		return p.ordering.GetLatency(now, a) > p.ordering.GetLatency(now, nil)+a.roundTrip+roundTripStep ||
			now.Sub(a.acceptingSince).Abs() < warmupRoundTrips*p.medianRoundTrip
	})
	if len(fast) > 0 {
		usable = fast
	}
	best, _ := p.ordering.Pick(now, usable)
	return best
}
