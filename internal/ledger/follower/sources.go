package follower

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	feedSourceCount   = 4
	statusSourceCount = 2

	renewalTicks = 2
	// A source is replaced after silenceTicks without a status, or if it lacks the tip of lagTicks ago.
	silenceTicks = 3
	lagTicks     = 3
	// contactTicks is how long a follower stays current without a message. It covers two replacements.
	contactTicks = 8

	rotationTicks = 5
	// Each new source costs a connection, and status-only followers are many. They rotate at
	// rotationTicks only while the tip is older than suspectTipAge, which reveals an eclipse.
	statusRotationTicks = 300
	suspectTipAge       = 5 * time.Second

	// roundTripTolerance is the difference in round trip within which load is spread at random.
	roundTripTolerance = 10 * time.Millisecond
	// siteRoundTrip is the difference in round trip within which nodes count as one site.
	siteRoundTrip = 20 * time.Millisecond
	// downPenalty ranks a node whose link is down after all others.
	downPenalty = time.Hour
)

// source is a subscription to one consensus node.
type source struct {
	id                   peer.ID
	startTick, heardTick int
	// status is the latest status, which may be unverified, or nil.
	status *protocol.ChainStatus
	// links is the unverified chain that ends at the tip of status.
	links []link
	// height is the highest block that the source sent or, if blocks are not subscribed, claimed.
	height uint64
}

// addSources fills the free slots with random nodes, because no round trip is known yet.
func (f *Follower) addSources() {
	count, candidates := statusSourceCount, f.listCandidates()
	if !f.isStatusOnly() {
		count = feedSourceCount
		f.env.Connect(candidates...)
	}
	f.rotationCount = 0
	for _, index := range f.env.Random().Perm(len(candidates)) {
		if id := candidates[index]; len(f.sources) < count && !f.IsSource(id) {
			s := &source{id: id, startTick: f.tickCount, heardTick: f.tickCount}
			f.sources = append(f.sources, s)
			f.sendSubscribe(s)
		}
	}
}

func (f *Follower) sendSubscribe(s *source) {
	f.env.Send(&protocol.Subscribe{Blocks: f.config.OnBlock != nil, Seals: f.config.OnSeal != nil, Status: true}, s.id)
}

// subscribeToCombiners asks the near nodes that are not sources for the seals that they combine. A source
// has a seal one hop and one pairing later than the combiners of its site.
func (f *Follower) subscribeToCombiners() {
	candidates, minRoundTrip := f.config.Committee.ListIDs(peer.Consensus), downPenalty
	candidates = slices.DeleteFunc(candidates, func(id peer.ID) bool { return !f.env.GetLink(id).Up || f.isBanned(id) })
	for _, id := range candidates {
		minRoundTrip = min(minRoundTrip, f.env.GetLink(id).RoundTrip)
	}
	f.env.Send(&protocol.Subscribe{CombinedSeals: true}, slices.DeleteFunc(candidates, func(id peer.ID) bool {
		return f.IsSource(id) || f.env.GetLink(id).RoundTrip > minRoundTrip+siteRoundTrip
	})...)
}

func (f *Follower) findSource(id peer.ID) int {
	return slices.IndexFunc(f.sources, func(s *source) bool { return s.id == id })
}

func (f *Follower) handleTick() {
	f.tickCount++
	if f.isStatusOnly() {
		f.renewQueries(blockKind, 0, 0)
		f.verifyHighestStatus()
	} else {
		f.blocks.handleTick()
		f.seals.handleTick()
	}
	hasFailure := false
	for index, s := range f.sources {
		if f.hasFailed(s) {
			hasFailure = true
			f.replaceSource(index, false)
		}
	}
	if !hasFailure && f.isRotationDue() {
		f.replaceSource(f.rotationCount%len(f.sources), true)
		f.rotationCount++
	}
	for _, s := range f.sources {
		if age := f.tickCount - s.startTick; age > 0 && (age%renewalTicks == 0 || s.status == nil || f.tickCount-s.heardTick > 1) {
			f.sendSubscribe(s)
		}
	}
	if f.config.OnSeal != nil && f.env.Self().Role == peer.Gateway && len(f.upstreams) == 0 && f.tickCount%renewalTicks == 0 {
		f.subscribeToCombiners()
	}
	copy(f.recentTipHeights[:], f.recentTipHeights[1:])
	f.recentTipHeights[lagTicks-1] = f.tip.Height
	if f.poll != nil {
		f.poll.handleTick()
	}
}

func (f *Follower) isSilent(s *source) bool { return f.tickCount-s.heardTick > silenceTicks }

func (f *Follower) hasFailed(s *source) bool {
	isBehind := f.tickCount-s.startTick > lagTicks && s.height < f.recentTipHeights[0]
	return isBehind || f.isSilent(s) || f.isBanned(s.id) || !f.isStatusOnly() && !f.env.GetLink(s.id).Up
}

func (f *Follower) isRotationDue() bool {
	if f.isStatusOnly() {
		return f.tickCount%statusRotationTicks == 0 || f.tickCount%rotationTicks == 0 && f.getTipAge() > suspectTipAge
	}
	// The first rotations replace the random initial sources with near ones.
	return f.rotationCount < len(f.sources) || f.tickCount%rotationTicks == 0
}

// replaceSource gives the slot with index to the best node that is not a source, if there is one.
// Slot 0 ignores round trips, so that faulty nodes nearby cannot hold every slot. In the other
// slots, a healthy source competes with its replacements.
func (f *Follower) replaceSource(index int, isHealthy bool) {
	current := f.sources[index].id
	best, bestCost := current, 2*downPenalty
	for _, id := range f.listCandidates() {
		mayStay := id == current && isHealthy && index > 0 && !f.isStatusOnly()
		if f.isBanned(id) || f.findSource(id) >= 0 && !mayStay {
			continue
		}
		if cost := f.drawCost(id, index > 0); cost < bestCost {
			best, bestCost = id, cost
		}
	}
	// While links are down, as at the start of a network, a change would only discard a subscription.
	if best == current || bestCost >= downPenalty {
		return
	}
	f.replacements.Inc()
	f.env.Send(&protocol.Subscribe{}, current)
	f.sources[index] = &source{id: best, startTick: f.tickCount, heardTick: f.tickCount}
	f.sendSubscribe(f.sources[index])
}

func (f *Follower) drawCost(id peer.ID, preferNear bool) time.Duration {
	cost := time.Duration(f.env.Random().Int64N(int64(roundTripTolerance)))
	if f.isStatusOnly() {
		return cost
	}
	switch link := f.env.GetLink(id); {
	case !link.Up:
		return cost + downPenalty
	case preferNear:
		return cost + link.RoundTrip
	}
	return cost
}

// selectRequestPeer returns the responsive sources in turn, so that one which answers slowly cannot
// set the pace of a catch-up, and random nodes once all of them have been tried.
func (f *Follower) selectRequestPeer(attempt int) peer.ID {
	if attempt < len(f.sources) {
		for range f.sources {
			f.requestCount++
			if s := f.sources[f.requestCount%len(f.sources)]; s.status != nil && !f.isSilent(s) {
				return s.id
			}
		}
	}
	return f.SelectRandomSource()
}
