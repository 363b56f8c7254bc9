package simplex

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// combinerTermViews consecutive views have the same order of candidates, so that faulty combiners are replaced.
	combinerTermViews = 512
	// maxRelayedPerBlock is twice the number of messages that a node relays for a block.
	maxRelayedPerBlock = 4
	// maxSilentViews keeps the requests away from a node that is only briefly paused.
	maxSilentViews = 4
)

func (e *Engine) startRelay() *relay.Relay {
	return relay.Start(e.env, relay.Config{
		NodeCount: len(e.Committee.Consensus), MessagesPerSecond: maxRelayedPerBlock / e.pacemaker.blockInterval.Seconds(),
		SelectCombiners: e.selectCombiners,
		OnMessage: func(sender peer.ID, payload []byte) {
			var message Votes
			if err := wire.Decode(payload, &message); err != nil {
				node.BlamePeer(e.env, sender, "malformed relayed votes")
				return
			}
			e.handleVotes(sender, &message)
		},
	})
}

// selectCombiners returns the healthiest nodes of this node's site, in the order of the term. The
// nodes of a site thus agree without a message. It returns none if this node is one of them, or is stalled or catching up. So
// progress never depends on a combiner.
func (e *Engine) selectCombiners() []int {
	isStalled := e.pacemaker.isStalled && e.env.Now().Sub(e.pacemaker.timedOutAt).Abs() >= resendInterval
	if e.phase != phaseReady || isStalled {
		return nil
	}
	ratings := e.health.rateNodes()
	candidates := slices.DeleteFunc(e.elector.schedule.ShuffleNodes(uint64(e.views.current/combinerTermViews)), func(index int) bool {
		return ratings[index] == healthAbsent || e.env.GetLink(peer.ID{Role: peer.Consensus, Index: index}).RoundTrip > protocol.MaxSiteRoundTrip
	})
	slices.SortStableFunc(candidates, func(a, b int) int { return cmp.Compare(ratings[b], ratings[a]) })
	if len(candidates) < relay.MinSiteSize || slices.Contains(candidates[:relay.MaxCombiners], e.self) {
		return nil
	}
	return candidates[:relay.MaxCombiners]
}

// watchVotes follows this node's Notarize vote in view, and calls requestOverdueVotes once the others are due.
func (e *Engine) watchVotes(view protocol.View) {
	if e.relay.HasCombiners() {
		new(timer).setAfterDrain(e.env, e.pacemaker.roundTrips.longest+relay.MaxDelay, func() { e.requestOverdueVotes(view) })
	}
}

// requestOverdueVotes asks for the missing votes if view lacks a quorum, and otherwise only for those of long silent nodes.
func (e *Engine) requestOverdueVotes(view protocol.View) {
	isUrgent := e.views.notarized.View < view && !e.views.isFailing(view)
	if !isUrgent {
		view -= min(view, maxSilentViews)
	}
	var overdue bitmap.Bitmap
	// Combiners must not make a node absent, however rare the views are.
	minHeardAt := e.env.Now().Add(-e.health.getMaxSilence() / 2)
	for _, id := range e.others {
		state := &e.peers.states[id.Index]
		if (state.latestVotes[Notarize].View < view || state.heardAt.Before(minHeardAt)) && e.env.GetLink(id).Up {
			overdue.Set(id.Index)
		}
	}
	e.relay.RequestMissing(overdue, isUrgent)
}
