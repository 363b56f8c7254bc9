package follower

import (
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// maxPendingItems bounds the unverified blocks and records of one sender. One message may overshoot it.
const maxPendingItems = 64

// kind distinguishes the two sequences that a follower tracks.
type kind uint8

const (
	blockKind kind = iota
	sealKind
	kindCount
)

// claimKey is equal for claims that usually carry the same signature.
type claimKey struct {
	kind   kind
	height uint64
}

// claim is an unverified message.
type claim struct {
	sender    peer.ID
	key       claimKey
	itemCount int
	// links is the chain that the message claims, which ends at the height of key.
	links []link
	// isVerified is true once check has succeeded.
	isVerified   bool
	deferredTick int
	// isNeeded reports whether apply would still have an effect.
	isNeeded func() bool
	// check runs off the loop, and apply on the loop if check succeeded and the claim is admissible.
	check func() error
	apply func()
}

func (c *claim) getLastLink() link { return c.links[len(c.links)-1] }

func (f *Follower) isBanned(id peer.ID) bool { return f.bans.IsBanned(f.env, id) }

// submitClaim verifies c unless it is redundant. A copy of a claim in progress waits for the
// outcome, so that a genuine copy costs no pairing and a forged one cannot shadow it.
func (f *Follower) submitClaim(c *claim) {
	if f.isBanned(c.sender) || f.pendingItems[f.getSenderIndex(c.sender)] >= maxPendingItems || !f.isRelevant(c) {
		return
	}
	if c.isVerified {
		f.applyClaim(c)
		return
	}
	isEarly := !f.isAdmissible(c)
	if isEarly && !f.mayCheckEarly(c) {
		f.deferClaim(c)
		return
	}
	f.pendingItems[f.getSenderIndex(c.sender)] += c.itemCount
	if copies, inProgress := f.waiting[c.key]; inProgress {
		f.waiting[c.key] = append(copies, c)
		return
	}
	f.waiting[c.key] = nil
	counts, earlyCount := f.lineages[c.key.kind].earlyCheckCounts, 0
	if isEarly {
		earlyCount = 1
		f.requestNames(c)
	}
	counts[f.getSenderIndex(c.sender)] += earlyCount
	var err error
	f.env.Go(func() { err = c.check() }, func() {
		counts[f.getSenderIndex(c.sender)] -= earlyCount
		f.finishClaim(c, err)
	})
}

// mayCheckEarly reports whether c is verified before it is admissible, while an idQuery runs. That is limited to sources and
// replies, and to maxVerifiedClaims, because a clone's signatures never cause a ban. A copy waits for the query of its original.
func (f *Follower) mayCheckEarly(c *claim) bool {
	l := &f.lineages[c.key.kind]
	verifiedCount := l.earlyCheckCounts[f.getSenderIndex(c.sender)]
	for _, other := range l.deferred {
		if other.isVerified && other.getLastLink() == c.getLastLink() {
			return false
		} else if other.isVerified && other.sender == c.sender {
			verifiedCount++
		}
	}
	return verifiedCount < maxVerifiedClaims && (f.IsSource(c.sender) || f.isRequested(c))
}

// isRequested reports whether c starts at the height of a request in progress.
func (f *Follower) isRequested(c *claim) bool {
	height := c.links[0].height
	if c.key.kind == sealKind {
		return height == f.seals.requestedHeight
	}
	return height == f.blocks.requestedHeight || height == f.runHeight
}

// isRelevant reports whether c would have an effect, or contradicts an adopted ID.
func (f *Follower) isRelevant(c *claim) bool {
	_, hasConflict := f.lineages[c.key.kind].findConflict(c.links)
	return c.isNeeded() || hasConflict && c.key.height > f.config.Committee.GetBaseHeight()
}

// applyClaim applies or defers c, which is verified.
func (f *Follower) applyClaim(c *claim) {
	if f.isAdmissible(c) {
		f.adoptLinks(c)
		c.apply()
	} else if f.isRelevant(c) {
		f.deferClaim(c)
	}
}

func (f *Follower) finishClaim(c *claim, err error) {
	copies := f.waiting[c.key]
	delete(f.waiting, c.key)
	f.pendingItems[f.getSenderIndex(c.sender)] -= c.itemCount
	if err == nil {
		c.isVerified = true
		f.applyClaim(c)
	} else {
		f.banPeer(c.sender, err)
	}
	for _, other := range copies {
		f.pendingItems[f.getSenderIndex(other.sender)] -= other.itemCount
		f.submitClaim(other)
	}
	for k := range kindCount {
		f.retryDeferred(k)
	}
	// A gap at this height was not requested while the check was in progress.
	f.blocks.requestMissing()
	f.seals.requestMissing()
}

func (f *Follower) banPeer(id peer.ID, err error) {
	f.invalidMessages.Inc()
	if !f.isBanned(id) {
		f.bans.BanPeer(f.env, id, node.TemporaryBan, err)
	}
	if index := f.findSource(id); index >= 0 {
		f.sources[index].status = nil
		f.replaceSource(index, false)
	}
}
