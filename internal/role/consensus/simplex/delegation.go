package simplex

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A node decides about its view between lookahead and delegationDistance views before it, so that the
	// others know the leader before they may vote there.
	delegationDistance = 2 * lookahead
	// termViews consecutive views get the same delegate, which needs no handover.
	termViews = 8
	// A node keeps its views while a batch has waited maxWaitRoundTrips for its finalization, about twice as
	// long as usual. That bounds what central nodes can do by delaying or censoring.
	maxWaitRoundTrips = 4
	// One view in undelegatedInterval is never delegated, so that every honest node leads.
	undelegatedInterval = 1024
	// A node is central if its mean round trip exceeds the (f+1)th lowest by at most centralityMargin.
	centralityMargin = 15 * time.Millisecond
)

// delegator gives this node's views to central nodes, which are near to the authors, the quorums and each other.
// It affects only speed (I2): safety needs no agreement on the leader.
type delegator struct {
	*localNode
	views      *viewTable
	peers      *peerTable
	reputation *leaderReputation
	pacemaker  *pacemaker

	// decidedView is the last view that delegateViews has considered.
	decidedView protocol.View
	// pending holds the delegations of the views that the node has not left. Each Votes message repeats them.
	pending []Delegation
}

// delegateViews decides who leads this node's views up to delegationDistance ahead.
func (d *delegator) delegateViews() {
	current := d.views.current
	d.pending = slices.DeleteFunc(d.pending, func(delegation Delegation) bool { return delegation.View < current })
	for view := max(d.decidedView, current+lookahead) + 1; view <= current+delegationDistance; view++ {
		d.decidedView = view
		if d.views.schedule.GetLeader(view) != d.self || !d.shouldDelegate(view) {
			continue
		}
		delegation := Delegation{View: view, Leader: d.chooseLeader(view)}
		if delegation.Leader != d.self {
			d.pending = append(d.pending, delegation)
			d.views.addDelegation(d.self, delegation)
		}
	}
}

// shouldDelegate reports whether a handover to this node can take longer than a block interval, and the present
// leaders do their work. The f faulty nodes cannot raise roundTrips.quorum above that of an honest one.
func (d *delegator) shouldDelegate(view protocol.View) bool {
	roundTrip := d.pacemaker.roundTrips.quorum
	return view%undelegatedInterval != 0 && roundTrip/2 > d.pacemaker.blockInterval &&
		!d.reputation.isDelegationPenalized(d.self) && d.Application.GetLongestWait() <= maxWaitRoundTrips*roundTrip
}

// chooseLeader returns a random central node, or else this one. Nodes that find the same ones central choose
// the same for all views of a term.
func (d *delegator) chooseLeader(view protocol.View) int {
	central := d.findCentralNodes()
	for _, index := range d.views.schedule.shuffleLeaders(uint64(view / termViews)) {
		if central.Has(index) && (index == d.self || d.reputation.isTrustedDelegate(index)) {
			return index
		}
	}
	return d.self
}

// findCentralNodes returns the f+1 connected nodes that claim the lowest mean round trips, and those within
// centralityMargin of them. One of these is honest, and false claims displace no node that is as central as that.
func (d *delegator) findCentralNodes() (central bitmap.Bitmap) {
	claims := map[int]time.Duration{d.self: d.pacemaker.roundTrips.mean}
	for index, state := range d.peers.states {
		if state.meanRoundTrip > 0 && d.env.GetLink(peer.ID{Role: peer.Consensus, Index: index}).Up {
			claims[index] = state.meanRoundTrip
		}
	}
	if len(claims) < d.Committee.GetQuorum() {
		return nil
	}
	limit := slices.Sorted(maps.Values(claims))[d.getFaultBound()] + centralityMargin
	for index, claim := range claims {
		if claim <= limit {
			central.Set(index)
		}
	}
	return central
}
