package routing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// A connection carries its first message after handshakeRoundTrips, for TCP and TLS.
const handshakeRoundTrips = 2

// EnterEpoch returns a router for committee, without the transactions of r, whose Env must have stopped. It keeps the authors
// of r, because only those have connections to the executors and the consensus nodes, and credit for the backlog.
func (r *Router) EnterEpoch(env node.Env, committee *protocol.Committee) *Router {
	pool := newAuthorPool(env, committee)
	pool.inheritAuthors(r.pool)
	pool.startProbes()
	pool.paceBacklog()
	next := newRouter(env, committee, pool)
	if next.claims.hold.step == r.claims.hold.step {
		// Each gateway routes its copies of the backlog at the same moment.
		next.claims.hold = r.claims.hold
	}
	return next
}

// inheritAuthors takes the round trips of previous, and prefers its candidates. It omits the collectors that have left or moved.
func (p *authorPool) inheritAuthors(previous *authorPool) {
	successors := map[*author]*author{}
	for index, a := range p.authors {
		member := p.committee.Collectors[index]
		previousIndex := protocol.FindKey(previous.committee.Collectors, member.NodeKey)
		if previousIndex >= 0 && previous.committee.Collectors[previousIndex].Address == member.Address {
			predecessor := previous.authors[previousIndex]
			a.roundTrip, a.isMeasured, successors[predecessor] = predecessor.roundTrip, predecessor.isMeasured, a
		}
	}
	var kept []*author
	for _, candidate := range previous.candidates {
		if a := successors[candidate]; a != nil && !previous.isEjected(candidate) {
			kept = append(kept, a)
		}
	}
	p.preference = append(kept, slices.DeleteFunc(p.preference, func(a *author) bool { return slices.Contains(kept, a) })...)
}

// paceBacklog keeps the backlog of an epoch change in the order of its arrival. Leaders give each author an equal share, so the first
// candidate to answer its probe must not take more than one request. Those with a near quorum, if there are any, begin. The others
// certify nothing until their probes have opened connections to the distant members of their new clusters.
func (p *authorPool) paceBacklog() {
	hasReadyAuthor := slices.ContainsFunc(p.candidates, p.hasNearQuorum)
	for _, a := range p.candidates {
		if a.window = 1; hasReadyAuthor && !p.hasNearQuorum(a) {
			a.retryAt = p.env.Now().Add(handshakeRoundTrips * p.medianRoundTrip)
		}
	}
}

// hasNearQuorum reports whether a, and enough members of its cluster for a certificate, are as near as the nearest candidate.
func (p *authorPool) hasNearQuorum(a *author) bool {
	cluster, nearCount := p.committee.GetCluster(a.id.Index), 0
	for _, index := range cluster {
		if member := p.authors[index]; member.isMeasured && !p.isDistant(member) {
			nearCount++
		}
	}
	return !p.isDistant(a) && nearCount >= protocol.GetClusterQuorum(cluster)
}
