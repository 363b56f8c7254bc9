package routing

import (
	"cmp"
	"slices"
	"time"
)

// estimateRoundTrip uses the site label of a only until it has a measurement. Without either, a counts as
// near, so that it is tried.
func (p *authorPool) estimateRoundTrip(a *author) time.Duration {
	return cmp.Or(a.minRoundTrip, p.siteRoundTrips[a.site]).Truncate(roundTripStep)
}

// compareMembers orders the members of a cluster.
func (p *authorPool) compareMembers(a, b *author) int {
	return cmp.Or(cmp.Compare(a.failureCount+a.absenceCount, b.failureCount+b.absenceCount), cmp.Compare(p.estimateRoundTrip(a), p.estimateRoundTrip(b)))
}

// updateDistances measures the round trips, and moves clusters to nearer members until maxActiveAuthors
// are near. Each further author would open connections to all consensus nodes, for no gain.
func (p *authorPool) updateDistances() {
	p.measureRoundTrips()
	p.active = nil
	isNear := func(c *cluster) bool { return p.estimateRoundTrip(c.preferred) == 0 }
	distant := slices.DeleteFunc(slices.Clone(p.clusters), isNear)
	nearCount := len(p.clusters) - len(distant)
	for _, c := range distant {
		if nearCount >= maxActiveAuthors {
			return
		}
		if p.selectMember(c); isNear(c) {
			nearCount++
		}
	}
}

func (p *authorPool) measureRoundTrips() {
	samples := map[string][]time.Duration{}
	for _, a := range p.authors {
		if link := p.env.GetLink(a.id); a.hasReplied && link.Up {
			a.minRoundTrip = min(cmp.Or(a.minRoundTrip, link.RoundTrip), link.RoundTrip)
		}
		if a.minRoundTrip > 0 && a.site != "" {
			samples[a.site] = append(samples[a.site], a.minRoundTrip)
		}
	}
	p.siteRoundTrips = map[string]time.Duration{}
	for site, roundTrips := range samples {
		slices.Sort(roundTrips)
		p.siteRoundTrips[site] = roundTrips[(len(roundTrips)-1)/2]
	}
}

// recordExcessDelay notes that a reply of a took excess longer than is usual, apart from the round trip.
func (p *authorPool) recordExcessDelay(a *author, excess time.Duration) {
	previous := a.excessDelay
	if a.excessDelay += (max(excess-a.minRoundTrip, 0) - a.excessDelay) / excessDelayMemory; a.excessDelay/roundTripStep > previous/roundTripStep {
		p.active = nil
	}
}

// getCost returns the time that a is expected to add to the wait of a transaction.
func (p *authorPool) getCost(a *author) time.Duration {
	clusterCost := min(maxExtraCost*time.Duration(a.cluster.countFailures()-a.failureCount), failureCost)
	return p.estimateRoundTrip(a) + a.excessDelay.Truncate(roundTripStep) + failureCost*time.Duration(a.failureCount) + clusterCost
}

// pickAuthor returns the author of the next request, or nil while none can accept one.
func (p *authorPool) pickAuthor() *author {
	if a := p.pickActive(); a != nil {
		return a
	}
	if p.active = p.rankAuthors(); len(p.active) == 0 {
		return nil
	}
	return cmp.Or(p.pickActive(), p.active[0])
}

// pickActive returns the next of the active authors with the fewest unanswered requests. One that stops
// replying thus gets nothing more, long before any timeout. Among equals, it passes over the slow ones.
func (p *authorPool) pickActive() (best *author) {
	firstIndex, slowDuration := p.nextIndex, p.computeSlowDuration()
	isBetter := func(a *author) bool {
		return best == nil || a.unansweredCount < best.unansweredCount ||
			a.unansweredCount == best.unansweredCount && best.replyDuration > slowDuration && a.replyDuration <= slowDuration
	}
	for offset := range p.active {
		index := (firstIndex + offset) % len(p.active)
		if a := p.active[index]; isBetter(a) && a.canAcceptRequest(p.env.Now()) && p.env.GetLink(a.id).Up {
			best, p.nextIndex = a, index+1
		}
	}
	return best
}

// findUsable returns the best member of c that replies, or nil. A previous choice thus serves until the next replies.
func (p *authorPool) findUsable(c *cluster, now time.Time) (best *author) {
	for _, a := range c.members {
		if a.hasReplied && a.hasRecentReply(now) && p.env.GetLink(a.id).Up && (best == nil || p.compareMembers(a, best) < 0) {
			best = a
		}
	}
	if best == nil || !best.canAcceptRequest(now) || now.Before(c.penaltyUntil) {
		return nil
	}
	return best
}

// rankAuthors returns the cheapest usable authors or, if there is none, the one whose penalty ends first.
func (p *authorPool) rankAuthors() []*author {
	now := p.env.Now()
	var usable []*author
	var fallback *author
	for _, c := range p.clusters {
		if a := p.findUsable(c, now); a != nil {
			usable = append(usable, a)
		} else if c.preferred.canAcceptRequest(now) && (fallback == nil || p.isBetterFallback(c.preferred, fallback)) {
			fallback = c.preferred
		}
	}
	if len(usable) == 0 && fallback != nil {
		return []*author{fallback}
	}
	slices.SortStableFunc(usable, func(a, b *author) int { return cmp.Compare(p.getCost(a), p.getCost(b)) })
	activeCount := min(len(usable), maxActiveAuthors)
	for activeCount > minActiveAuthors && p.getCost(usable[activeCount-1]) > p.getCost(usable[0])+maxExtraCost {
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
