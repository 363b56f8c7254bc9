package follower

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// maxDeferredClaims bounds the deferred claims of one sender and kind.
	maxDeferredClaims = 4
	// maxGapHeights is the largest gap below a deferred claim that is filled by requests, before any idQuery.
	maxGapHeights = 16
)

// idQuery asks every consensus node for one height, until f+1 of them name the same ID. At most one starts per tick.
type idQuery struct {
	// height is 0 unless a query is in progress.
	height uint64
	// namedIDs holds the answers, by the index of the consensus node.
	namedIDs map[int]protocol.Hash
	// nextTick is the first tick at which another query may start, and turn selects its source.
	nextTick, turn int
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
	if c.isVerified && l.query.height == 0 && !f.isAboveShortGap(c) {
		f.startQuery(c.key.kind, c.key.height)
	}
}

// isAboveShortGap reports whether c is a few heights above the tip or seal, which a stream is about to reach.
func (f *Follower) isAboveShortGap(c *claim) bool {
	height, isInWindow := f.getHeight(c.key.kind), f.blocks.isInWindow
	if c.key.kind == sealKind {
		isInWindow = f.seals.isInWindow
	}
	firstHeight := c.links[0].height
	return firstHeight > height+1 && firstHeight-height <= maxGapHeights && isInWindow(height+1)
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

// retryDeferred submits the deferred claims that have become admissible, and drops the redundant ones.
func (f *Follower) retryDeferred(k kind) {
	l := &f.lineages[k]
	for {
		l.deferred = slices.DeleteFunc(l.deferred, func(c *claim) bool { return !f.isRelevant(c) })
		index := slices.IndexFunc(l.deferred, f.isAdmissible)
		if index < 0 {
			return
		}
		c := l.deferred[index]
		l.deferred = slices.Delete(l.deferred, index, index+1)
		f.submitClaim(c)
	}
}

func (f *Follower) startQuery(k kind, height uint64) {
	query := &f.lineages[k].query
	if f.tickCount < query.nextTick {
		return
	}
	if query.nextTick = f.tickCount + 1; height != query.height {
		query.height, query.namedIDs = height, map[int]protocol.Hash{}
	}
	f.requests.Inc()
	f.env.Send(&protocol.IDRequest{IsResult: k == sealKind, Height: height}, slices.DeleteFunc(f.config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool {
		_, hasAnswered := query.namedIDs[id.Index]
		return hasAnswered
	})...)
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
	if l.query.height == 0 || named.height != l.query.height {
		return
	}
	matchCount := 0
	l.query.namedIDs[sender.Index] = named.id
	for _, id := range l.query.namedIDs {
		if id == named.id {
			matchCount++
		}
	}
	if matchCount <= f.config.Committee.GetFaultBound(peer.Consensus) {
		return
	}
	if adopted, exists := l.ids[named.height]; exists && adopted.id != named.id {
		f.abandonFork(k, adopted)
	}
	l.ids[named.height], l.confirmed, l.query.height = adoptedID{named.id, noSupplier}, named, 0
	// A refuted claim must not start another query.
	l.deferred = slices.DeleteFunc(l.deferred, func(c *claim) bool {
		return c.key.height == named.height && c.links[len(c.links)-1].id != named.id
	})
	f.retryDeferred(k)
}

// renewQuery runs at each tick. It repeats a query for lagTicks, and then takes the sources with deferred claims in turn,
// so that a height which no honest node has cannot keep the query. stalledHeight is 0, or a delivered height to confirm.
func (f *Follower) renewQuery(k kind, nextHeight, stalledHeight uint64) {
	l := &f.lineages[k]
	l.pruneIDs(f.getHeight(k), nextHeight, f.runHeight)
	l.deferred = slices.DeleteFunc(l.deferred, func(c *claim) bool { return f.tickCount-c.deferredTick > lagTicks })
	f.retryDeferred(k)
	if l.query.height > 0 && f.tickCount%lagTicks != 0 {
		f.startQuery(k, l.query.height)
		return
	}
	if stalledHeight > 0 && l.ids[stalledHeight].supplier != noSupplier && l.query.height != stalledHeight {
		f.startQuery(k, stalledHeight)
		return
	}
	for range f.sources {
		l.query.turn++
		sender := f.sources[l.query.turn%len(f.sources)].id
		if index := slices.IndexFunc(l.deferred, func(c *claim) bool { return c.sender == sender && c.isVerified }); index >= 0 {
			f.startQuery(k, l.deferred[index].key.height)
			return
		}
	}
	l.query.height = 0
}
