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
	// A node whose votes take at most 1/fastVoteDivisor of the block interval is never slow.
	fastVoteDivisor = 6
)

// delegator gives this node's views to better leaders. In a wide network those are the central nodes, which are near to
// the authors, the quorums and each other. In any other, only a slow node delegates, and to one that is not slow.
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

// isNetworkWide reports whether a handover to this node can take longer than a block interval. The f faulty nodes
// cannot raise roundTrips.quorum above that of an honest one.
func (d *delegator) isNetworkWide() bool {
	return d.pacemaker.roundTrips.quorum/2 > d.pacemaker.blockInterval
}

// shouldDelegate reports whether another node would lead view better, and the present leaders do their work. A slow
// node would otherwise be skipped, so it delegates for as long as its peers would skip it.
func (d *delegator) shouldDelegate(view protocol.View) bool {
	if view%undelegatedInterval == 0 || d.reputation.isDelegationPenalized(d.self) {
		return false
	}
	if d.isNetworkWide() {
		return d.Application.GetLongestWait() <= maxWaitRoundTrips*d.pacemaker.roundTrips.quorum
	}
	return !d.findFastNodes().Has(d.self) && d.Application.GetLongestWait() <= d.reputation.getMaxWait()
}

// chooseLeader returns a random central or fast node, or else this one. Nodes that find the same candidates choose
// the same for all views of a term.
func (d *delegator) chooseLeader(view protocol.View) int {
	candidates := d.findFastNodes()
	if d.isNetworkWide() {
		candidates = d.findCentralNodes()
	}
	for _, index := range d.views.schedule.shuffleLeaders(uint64(view / termViews)) {
		if candidates.Has(index) && (index == d.self || d.reputation.isTrustedDelegate(index)) {
			return index
		}
	}
	return d.self
}

// findCentralNodes returns the f+1 connected nodes that claim the lowest mean round trips, and those within
// centralityMargin of them. One of these is honest, and false claims displace no node that is as central as that.
func (d *delegator) findCentralNodes() bitmap.Bitmap {
	claims := map[int]time.Duration{d.self: d.pacemaker.roundTrips.mean}
	for index, state := range d.peers.states {
		if state.meanRoundTrip > 0 && d.env.GetLink(peer.ID{Role: peer.Consensus, Index: index}).Up {
			claims[index] = state.meanRoundTrip
		}
	}
	if len(claims) < d.Committee.GetQuorum() {
		return nil
	}
	return selectClaimants(claims, slices.Sorted(maps.Values(claims))[d.getFaultBound()]+centralityMargin)
}

// findFastNodes returns the quorum of present nodes that claim the lowest vote delays, and all others whose delay is
// negligible. So at most f nodes are slow or absent, as at most f are skipped, and most of the fast ones are honest.
func (d *delegator) findFastNodes() bitmap.Bitmap {
	claims, absent := map[int]time.Duration{d.self: d.pacemaker.voteDelay}, d.reputation.findAbsentPeers()
	for _, id := range d.others {
		if !absent.Has(id.Index) {
			claims[id.Index] = d.peers.states[id.Index].voteDelay
		}
	}
	quorumDelay := slices.Sorted(maps.Values(claims))[min(d.Committee.GetQuorum(), len(claims))-1]
	return selectClaimants(claims, max(quorumDelay, d.pacemaker.blockInterval/fastVoteDivisor))
}

// selectClaimants returns the indexes of the nodes whose claim is at most limit.
func selectClaimants(claims map[int]time.Duration, limit time.Duration) (selected bitmap.Bitmap) {
	for index, claim := range claims {
		if claim <= limit {
			selected.Set(index)
		}
	}
	return selected
}
