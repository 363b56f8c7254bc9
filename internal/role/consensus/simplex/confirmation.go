package simplex

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxWaitingReplies bounds the waiting replies of one sender and kind.
	maxWaitingReplies = 3
	// supportRequestsPerSecond limits the supportRequests that a node answers for each peer.
	supportRequestsPerSecond = 200
	// minQueryInterval is the least time between two requests for the supporters of one ballot.
	minQueryInterval = 100 * time.Millisecond
)

// replyKind distinguishes the replies that carry certificates.
type replyKind uint8

const (
	certificateReplyKind replyKind = iota
	runReplyKind
	rejoinReplyKind
)

// replySource identifies the replies that replace each other.
type replySource struct {
	sender peer.ID
	kind   replyKind
}

// waitingReply is a reply whose certificates are verified, but may be a clone's.
type waitingReply struct {
	sender peer.ID
	kind   replyKind
	claims []ballotClaim
	// apply uses as much of the reply as is confirmed, and reports whether the rest is obsolete.
	apply func() (isDone bool)
}

func (r *waitingReply) getSource() replySource { return replySource{r.sender, r.kind} }

type ballotSupport struct {
	// holders is the subset of supporters that hold the certificate.
	supporters, holders bitmap.Bitmap
	requestedAt         time.Time
}

// confirmer holds back the certificates of other nodes until their ballots are confirmed. See "Clones" in the package
// documentation. It has no retry timer, because each repeat of a fetch or a rejoin request causes another query.
type confirmer struct {
	*localNode
	views *viewTable
	peers *peerTable
	// isWaived reports whether the signers may have forgotten their votes, so that one sender must suffice.
	isWaived func() bool

	// waiting is in the order of arrival. support has the ballots of its claims.
	waiting []*waitingReply
	support map[Ballot]*ballotSupport
	// evictionCounts holds the number of replies that each source has replaced since one of them was last done.
	evictionCounts map[replySource]uint
	// unsent holds the claims of the next request.
	unsent []ballotClaim
}

func listClaims(certificates []Certificate) (claims []ballotClaim) {
	for _, certificate := range certificates {
		claims = append(claims, ballotClaim{Ballot: certificate.Ballot})
	}
	return claims
}

// submitReply calls reply.apply now and after each confirmation, until it is done or a later reply of its sender replaces it.
func (c *confirmer) submitReply(reply *waitingReply) {
	c.evictReply(reply.getSource())
	c.waiting = append(c.waiting, reply)
	for _, claim := range reply.claims {
		// A rejoin reply may have its sender's floor, which that node does not hold as confirmed.
		c.addSupporter(claim.Ballot, reply.sender, reply.kind != rejoinReplyKind)
	}
	c.applyReplies()
	if slices.Contains(c.waiting, reply) {
		c.requestSupport(reply.claims)
	}
}

// evictReply drops one waiting reply of source if that has maxWaitingReplies. It drops the oldest only at doubling intervals, so
// that one eventually outlasts the round trip to its supporters.
func (c *confirmer) evictReply(source replySource) {
	replies := slices.DeleteFunc(slices.Clone(c.waiting), func(reply *waitingReply) bool { return reply.getSource() != source })
	if len(replies) < maxWaitingReplies {
		return
	}
	evicted := replies[1]
	if c.evictionCounts[source]++; bits.OnesCount(c.evictionCounts[source]) == 1 {
		evicted = replies[0]
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(reply *waitingReply) bool { return reply == evicted })
}

func (c *confirmer) addSupporter(ballot Ballot, sender peer.ID, isHolder bool) {
	if c.support[ballot] == nil {
		c.support[ballot] = &ballotSupport{}
	}
	if sender.Role == peer.Consensus {
		c.support[ballot].supporters.Set(sender.Index)
		if isHolder {
			c.support[ballot].holders.Set(sender.Index)
		}
	}
}

// applyReplies retries the waiting replies. One that is done supersedes the earlier ones of its sender and kind.
func (c *confirmer) applyReplies() {
	for _, reply := range slices.Clone(c.waiting) {
		if !slices.Contains(c.waiting, reply) || !reply.apply() {
			continue
		}
		end := slices.Index(c.waiting, reply) + 1
		earlier := slices.DeleteFunc(slices.Clone(c.waiting[:end]), func(other *waitingReply) bool {
			return other.getSource() == reply.getSource()
		})
		delete(c.evictionCounts, reply.getSource())
		c.waiting = append(earlier, c.waiting[end:]...)
	}
	isClaimed := map[Ballot]bool{}
	for _, reply := range c.waiting {
		for _, claim := range reply.claims {
			isClaimed[claim.Ballot] = true
		}
	}
	maps.DeleteFunc(c.support, func(ballot Ballot, _ *ballotSupport) bool { return !isClaimed[ballot] })
}

// hasHonestSupporter reports whether f+1 nodes support ballot, so that an honest node of this ledger has cast it.
func (c *confirmer) hasHonestSupporter(ballot Ballot) bool {
	return c.isWaived() || c.countSupporters(ballot) > c.getFaultBound()
}

// isConfirmed reports whether the node may use a certificate of ballot. A nullification or a finalization needs the proof that
// f+1 honest nodes of this ledger have cast its ballot: a quorum of supporters, or f+1 holders.
func (c *confirmer) isConfirmed(ballot Ballot) bool {
	if ballot.Kind == Notarize {
		return c.hasHonestSupporter(ballot)
	}
	support := c.support[ballot]
	return c.isWaived() || support != nil && support.holders.Count() > c.getFaultBound() || c.countSupporters(ballot) >= c.Committee.GetQuorum()
}

// countSupporters counts the nodes that support ballot by a vote, a certificate or a supportReply.
func (c *confirmer) countSupporters(ballot Ballot) int {
	var supporters bitmap.Bitmap
	if support := c.support[ballot]; support != nil {
		supporters = slices.Clone(support.supporters)
	}
	if c.views.hasCast(ballot) || c.isHeld(ballot) {
		supporters.Set(c.self)
	}
	if r := c.views.rounds[ballot.View]; r != nil {
		if index := slices.IndexFunc(r.tallies, func(t *tally) bool { return t.ballot == ballot }); index >= 0 {
			for _, share := range r.tallies[index].Shares() {
				supporters.Set(share.Index)
			}
		}
	}
	return supporters.Count()
}

// requestSupport asks all other nodes about the unconfirmed claims, in one message for the replies of this instant.
func (c *confirmer) requestSupport(claims []ballotClaim) {
	wasEmpty := len(c.unsent) == 0
	for _, claim := range claims {
		support := c.support[claim.Ballot]
		// Only a claim with a height can be answered for an old block.
		isDue := claim.Height > 0 || c.env.Now().Sub(support.requestedAt).Abs() >= minQueryInterval
		if isDue && !c.isConfirmed(claim.Ballot) {
			support.requestedAt, c.unsent = c.env.Now(), append(c.unsent, claim)
		}
	}
	if !wasEmpty || len(c.unsent) == 0 {
		return
	}
	c.env.After(0, func() {
		for chunk := range slices.Chunk(c.unsent, maxMessageCertificates) {
			c.env.Send(&supportRequest{Claims: chunk}, c.others...)
		}
		c.unsent = nil
	})
}

// repeatRequests asks again about the claims of all waiting replies.
func (c *confirmer) repeatRequests() {
	for _, reply := range c.waiting {
		c.requestSupport(reply.claims)
	}
}

func (c *confirmer) handleReply(sender peer.ID, reply *supportReply) {
	hasNewSupport := false
	for index, ballot := range slices.Concat(reply.Held, reply.Cast) {
		support, isHolder := c.support[ballot], index < len(reply.Held)
		if support != nil && (!support.supporters.Has(sender.Index) || isHolder && !support.holders.Has(sender.Index)) {
			c.addSupporter(ballot, sender, isHolder)
			hasNewSupport = hasNewSupport || c.hasHonestSupporter(ballot)
		}
	}
	if hasNewSupport {
		c.applyReplies()
	}
}

// handleRequest answers also during this node's own rejoin. Each block that it reads counts as another request.
func (c *confirmer) handleRequest(sender peer.ID, request *supportRequest) {
	if !c.peers.allowSupportRequest(sender) {
		return
	}
	reply := &supportReply{}
	for _, claim := range request.Claims {
		if c.isHeld(claim.Ballot) || claim.Height > 0 && c.peers.allowSupportRequest(sender) && c.hasFinalized(claim) {
			reply.Held = append(reply.Held, claim.Ballot)
		} else if c.views.hasCast(claim.Ballot) {
			reply.Cast = append(reply.Cast, claim.Ballot)
		}
	}
	if len(reply.Held)+len(reply.Cast) > 0 {
		c.env.Send(reply, sender)
	}
}

// isHeld reports whether this node holds the certificate of ballot, or has recent finalized blocks that imply it.
func (c *confirmer) isHeld(ballot Ballot) bool {
	if ballot.View > c.views.finalized.View {
		certificate := c.views.getCertificate(ballot.Kind, ballot.View)
		return certificate != nil && certificate.Ballot == ballot
	}
	if ballot.View == c.views.finalized.View {
		return ballot.Kind != Nullify && ballot.BlockID == c.views.finalized.BlockID
	}
	id, isKnown := c.Chain.FindRecentID(ballot.View)
	return isKnown && id == ballot.BlockID
}

// hasFinalized reports whether the chain has the block of claim at claim.Height.
func (c *confirmer) hasFinalized(claim ballotClaim) bool {
	if claim.Height < max(c.Chain.GetLowestHeight(), c.Committee.MakeFirstBlock().Header.Height) || claim.Height > c.Chain.GetTip().Height {
		return false
	}
	block, err := c.Chain.GetBlock(claim.Height)
	if err != nil {
		c.env.Fail(err)
		return false
	}
	return block.Header.View == claim.View && block.Header.ComputeID() == claim.BlockID
}
