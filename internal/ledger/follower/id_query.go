package follower

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// maxDeferredClaims bounds the deferred claims of one sender and kind. They expire after lagTicks, so
	// maxVerifiedClaims also bounds the rate of checks and queries that a sender can waste.
	maxDeferredClaims = 8
	maxVerifiedClaims = 4
	// maxGapHeights is the largest gap below a deferred claim that is filled by requests, before any idQuery.
	maxGapHeights = 16
)

// idQuery asks every consensus node for one height, until f+1 of them name the same ID. Each height has its own, so
// that a height which no honest node has delays no other.
type idQuery struct {
	request *protocol.IDRequest
	// namedIDs holds the answers, by the index of the consensus node.
	namedIDs    map[int]protocol.Hash
	cancelRetry func()
}

// deferClaim keeps c until it is admissible, and starts what can make it so.
func (f *Follower) deferClaim(c *claim) {
	l := &f.lineages[c.key.kind]
	var ownIndexes []int
	for index, other := range l.deferred {
		if other.sender == c.sender {
			ownIndexes = append(ownIndexes, index)
		}
	}
	if len(ownIndexes) >= maxDeferredClaims {
		// The oldest unverified claim is evicted, or else the oldest.
		index := ownIndexes[max(0, slices.IndexFunc(ownIndexes, func(index int) bool { return !l.deferred[index].isVerified }))]
		l.deferred = slices.Delete(l.deferred, index, index+1)
	}
	c.deferredTick, l.deferred = f.tickCount, append(l.deferred, c)
	f.startNeededQuery(c)
	f.recordNamedID(c.key.kind, c.sender, c.getLastLink())
}

// startNeededQuery starts the query for the deferred claim c, if that is verified and nothing else can make it admissible.
func (f *Follower) startNeededQuery(c *claim) {
	if c.isVerified && !f.isAboveShortGap(c) {
		f.startQuery(c.key.kind, c.key.height)
	}
}

// requestNames starts the query for c, unless a stream is about to reach it. It repeats one in progress,
// which a faulty node may have caused before any other had that height.
func (f *Follower) requestNames(c *claim) {
	if query := f.lineages[c.key.kind].queries[c.key.height]; query != nil {
		query.cancelRetry()
		f.sendQuery(query, 0)
	} else if !f.isAboveShortGap(c) {
		f.startQuery(c.key.kind, c.key.height)
	}
}

// isAboveShortGap reports whether c is live and a few heights above the tip or seal, so that it needs no query once a stream
// has reached it.
func (f *Follower) isAboveShortGap(c *claim) bool {
	height, isInWindow := f.getHeight(c.key.kind), f.blocks.isInWindow
	if c.key.kind == sealKind {
		isInWindow = f.seals.isInWindow
	}
	firstHeight := c.links[0].height
	return firstHeight > height+1 && firstHeight-height <= maxGapHeights && isInWindow(height+1) && f.isLive(c.links[0].timeMs)
}

// getRequestLimit returns the highest height of kind k that is worth a request.
func (f *Follower) getRequestLimit(k kind) uint64 {
	limit := f.getHeight(k)
	for _, c := range f.lineages[k].deferred {
		if c.isVerified && f.isAboveShortGap(c) {
			limit = max(limit, c.key.height)
		}
	}
	return limit
}

// retryDeferred submits the deferred claims that have become admissible or may be checked, drops the redundant ones,
// and starts the queries of those whose gap has closed.
func (f *Follower) retryDeferred(k kind) {
	l := &f.lineages[k]
	for {
		l.deferred = slices.DeleteFunc(l.deferred, func(c *claim) bool { return !f.isRelevant(c) })
		index := slices.IndexFunc(l.deferred, func(c *claim) bool { return f.isAdmissible(c) || !c.isVerified && f.mayCheckEarly(c) })
		if index < 0 {
			break
		}
		c := l.deferred[index]
		l.deferred = slices.Delete(l.deferred, index, index+1)
		f.submitClaim(c)
	}
	for _, c := range l.deferred {
		f.startNeededQuery(c)
	}
}

// startQuery does nothing if height is confirmed or has a query.
func (f *Follower) startQuery(k kind, height uint64) {
	l := &f.lineages[k]
	if l.isConfirmed(height) || l.queries[height] != nil {
		return
	}
	query := &idQuery{request: &protocol.IDRequest{IsResult: k == sealKind, Height: height}, namedIDs: map[int]protocol.Hash{}}
	for _, c := range l.deferred {
		if c.key.height == height && c.sender.Role == peer.Consensus {
			query.namedIDs[c.sender.Index] = c.getLastLink().id
		}
	}
	l.queries[height] = query
	f.sendQuery(query, 0)
}

// sendQuery asks the nodes that have not answered. A node serves only a requester's latest request, so the repeats have a random phase.
func (f *Follower) sendQuery(query *idQuery, attempt int) {
	f.requests.Inc()
	f.env.Send(query.request, slices.DeleteFunc(f.config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool {
		_, hasAnswered := query.namedIDs[id.Index]
		return hasAnswered
	})...)
	timeout := backoff.ComputeDelay(minRequestTimeout, attempt, protocol.StatusInterval) + time.Duration(f.env.Random().Int64N(int64(minRequestTimeout/2)))
	query.cancelRetry = f.env.After(timeout, func() { f.sendQuery(query, attempt+1) })
}

func (f *Follower) handleIDReply(sender peer.ID, reply *protocol.IDReply) {
	k := blockKind
	if reply.Request.IsResult {
		k = sealKind
	}
	f.recordNamedID(k, sender, link{height: reply.Request.Height, id: reply.ID})
}

// recordNamedID counts named as the answer of sender. It needs no signature, because one of f+1 nodes is honest.
func (f *Follower) recordNamedID(k kind, sender peer.ID, named link) {
	l := &f.lineages[k]
	query := l.queries[named.height]
	if query == nil || sender.Role != peer.Consensus {
		return
	}
	matchCount := 0
	query.namedIDs[sender.Index] = named.id
	for _, id := range query.namedIDs {
		if id == named.id {
			matchCount++
		}
	}
	if matchCount <= f.config.Committee.GetFaultBound(peer.Consensus) {
		return
	}
	query.cancelRetry()
	delete(l.queries, named.height)
	if adopted, exists := l.ids[named.height]; exists && adopted.id != named.id {
		f.abandonFork(k, adopted)
	}
	l.ids[named.height] = adoptedID{named.id, noSupplier, l.ids[named.height].timeMs}
	f.retryDeferred(k)
}

// renewQueries runs at each tick. It leaves one query for each height of a verified deferred claim, and one for
// stalledHeight, which is 0 or a delivered height.
func (f *Follower) renewQueries(k kind, nextHeight, stalledHeight uint64) {
	l := &f.lineages[k]
	l.pruneIDs(f.getHeight(k), nextHeight, f.runHeight)
	l.deferred = slices.DeleteFunc(l.deferred, func(c *claim) bool { return f.tickCount-c.deferredTick > lagTicks })
	f.retryDeferred(k)
	var heights []uint64
	if stalledHeight > 0 {
		heights = append(heights, stalledHeight)
	}
	for _, c := range l.deferred {
		if c.isVerified {
			heights = append(heights, c.key.height)
		}
	}
	maps.DeleteFunc(l.queries, func(height uint64, query *idQuery) bool {
		isObsolete := !slices.Contains(heights, height)
		if isObsolete {
			query.cancelRetry()
		}
		return isObsolete
	})
	for _, height := range heights {
		f.startQuery(k, height)
	}
}
