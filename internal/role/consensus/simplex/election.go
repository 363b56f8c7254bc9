package simplex

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/trace"
)

// electionDistance is the number of views before a period from which its first candidates are judged, so that its
// leader is known in time.
const electionDistance = 2 * lookahead

// maxReorderTime is how long the claims of a message exclude those of earlier ones. Their order is unproven too.
const maxReorderTime = time.Second

// election is this node's part in the choice of the leaders of one period. The leader of term t is candidates[t%n].
type election struct {
	period     uint64
	candidates []int
	TermClaim
	// highestTerm is the highest that Term has been.
	highestTerm uint16
	// previousLeader is that of the node's last term, or -1.
	previousLeader int
	// resignedTerms holds the terms whose leader has resigned. That is final, although Term may return to one of them: the
	// successor may be in its own term by then, and both would propose the same view.
	resignedTerms map[uint16]bool
	// enteredAt is when Term last changed, and requestedAt when the node last requested a successor.
	enteredAt, requestedAt time.Time
	// minTerm is the lowest term that the node accepts until the next finalization. Unlike blamedView, it outlasts a
	// notarization and any change of Term, both of which faulty nodes can cause.
	minTerm uint16
	// proposalCount counts those of the leader of Term.
	proposalCount int
	// blamedView is 0, or the highest view that the leader of Term has failed. The blame ends with a later notarization.
	blamedView protocol.View
}

func (e *election) getLeader(term uint16) int { return e.candidates[int(term)%len(e.candidates)] }

// isContested reports whether this node requests a successor.
func (e *election) isContested() bool { return e.RequestedTerm > e.Term }

// isInHandover reports whether the node with index is the previous, the present or the requested leader.
func (e *election) isInHandover(index int) bool {
	return index == e.previousLeader || index == e.getLeader(e.Term) || e.isContested() && index == e.getLeader(e.RequestedTerm)
}

// peerClaims holds the latest claims of a peer, that of period p at index p%len(claims).
type peerClaims struct {
	view       protocol.View
	revision   uint64
	receivedAt time.Time
	claims     [3]struct {
		period uint64
		TermClaim
	}
}

// elector decides who leads. It affects only speed (I2): safety needs no agreement on the leader.
type elector struct {
	*localNode
	views    *viewTable
	health   *healthTracker
	schedule *LeaderSchedule
	// onRequest is called when the node requests a later term, and onTerm when it enters one for the first time.
	onRequest func()
	onTerm    func(period uint64, followsFailure bool)

	// elections holds those of the current period and the next, that of period p at index p%2.
	elections [2]election
	// peers is indexed by node.
	peers []peerClaims
	// revision counts the messages with the node's own claims.
	revision uint64
}

// getElection returns the election of view, which is in the current period or the next. An earlier view has that of the current one.
func (l *elector) getElection(view protocol.View) *election {
	period := l.schedule.getPeriod(max(view, l.views.current))
	e := &l.elections[period%2]
	if e.candidates == nil || e.period != period {
		*e = election{period: period, candidates: l.schedule.listCandidates(period), previousLeader: -1, resignedTerms: map[uint16]bool{}}
		e.Term = l.computeTerm(e)
		e.highestTerm = e.Term
	}
	return e
}

// getLeader returns the node that may propose in view.
func (l *elector) getLeader(view protocol.View) int {
	e := l.getElection(view)
	return e.getLeader(e.Term)
}

// writeClaims sets the claims of message, whose View is the current one.
func (l *elector) writeClaims(message *Votes) {
	l.revision++
	message.Revision = l.revision
	for offset := range message.Claims {
		message.Claims[offset] = l.getElection(l.views.current + protocol.View(offset)*l.schedule.periodViews).TermClaim
	}
}

// recordClaims reports whether message changes a claim of the node with index. It ignores a message that a later one just
// overtook, unless the sender has restarted.
func (l *elector) recordClaims(index int, message *Votes, hasRestarted bool) (hasChanged bool) {
	p := &l.peers[index]
	isEarlier := cmp.Or(cmp.Compare(message.View, p.view), cmp.Compare(message.Revision, p.revision)) < 0
	if isEarlier && !hasRestarted && l.env.Now().Sub(p.receivedAt).Abs() < maxReorderTime {
		return false
	}
	p.view, p.revision, p.receivedAt = message.View, message.Revision, l.env.Now()
	for offset, claim := range message.Claims {
		period := l.schedule.getPeriod(message.View) + uint64(offset)
		hasChanged = hasChanged || l.getClaim(index, period) != claim
		slot := &p.claims[period%uint64(len(p.claims))]
		slot.period, slot.TermClaim = period, claim
	}
	return hasChanged
}

func (l *elector) getClaim(index int, period uint64) TermClaim {
	claims := &l.peers[index].claims
	if slot := claims[period%uint64(len(claims))]; slot.period == period {
		return slot.TermClaim
	}
	return TermClaim{}
}

// computeTerm returns the highest term that a quorum has requested or f+1 nodes are in. It falls again if too few nodes have
// followed, because the others had withdrawn their requests.
func (l *elector) computeTerm(e *election) uint16 {
	terms, requests := make([]uint16, len(l.peers)), make([]uint16, len(l.peers))
	for index := range l.peers {
		claim := e.TermClaim
		if index != l.self {
			claim = l.getClaim(index, e.period)
		}
		terms[index], requests[index] = claim.Term, max(claim.Term, claim.RequestedTerm)
	}
	slices.Sort(terms)
	slices.Sort(requests)
	return max(terms[len(terms)-1-l.getFaultBound()], requests[len(requests)-l.Committee.GetQuorum()])
}

// updateTerms follows a change of any claim, or of the view.
func (l *elector) updateTerms() {
	e := l.getElection(l.views.current)
	l.updateTerm(e)
	if upcoming := l.getElection(l.views.current + electionDistance); upcoming != e {
		l.updateTerm(upcoming)
	}
}

func (l *elector) updateTerm(e *election) {
	if l.hasResigned(e) {
		e.resignedTerms[e.Term] = true
	}
	if term := l.computeTerm(e); term != e.Term {
		l.enterTerm(e, term)
	}
	switch leader := e.getLeader(e.Term); {
	case l.hasResigned(e):
		l.requestSuccessor(e, "resigned")
	case e.Term < e.minTerm:
		l.blameLeader(l.views.current, "no finalization")
	case e.proposalCount > 0 || e.blamedView > 0 || leader == l.self:
	case l.health.lacksQuorum() || isBest(l.rateCandidates(e), leader) || l.isExempt(e):
		e.RequestedTerm = 0
	default:
		l.requestSuccessor(e, "skipped")
	}
}

// isExempt reports whether the leader keeps its term although it is slow or lagging. A slow one resigns after its first proposal.
func (l *elector) isExempt(e *election) bool {
	return e.Term == 0 && l.schedule.isExempt(e.period) && l.health.rateNodes()[e.getLeader(0)] >= healthLagging
}

func (l *elector) hasResigned(e *election) bool {
	if e.resignedTerms[e.Term] {
		return true
	}
	leader := e.getLeader(e.Term)
	if leader == l.self {
		return e.isContested()
	}
	claim := l.getClaim(leader, e.period)
	return claim.Term == e.Term && claim.RequestedTerm > e.Term
}

// isOpposed reports whether this node requests a successor for a leader of view that may not know that. One that has resigned
// proposes no more, and its last proposal is ahead of the requests, even if the resignation has overtaken it. A request that too few have
// joined does not count either, because the node would vote late for as long as it lasts, and so be passed over as lagging.
func (l *elector) isOpposed(view protocol.View) bool {
	e := l.getElection(view)
	if !e.isContested() || l.hasResigned(e) {
		return false
	}
	return l.countRequests(e) > l.getFaultBound() || l.env.Now().Sub(e.requestedAt) < l.health.pacemaker.getHoldTime()
}

// countRequests returns the number of nodes, this one included, that request or are in a later term than e.Term.
func (l *elector) countRequests(e *election) (count int) {
	for index := range l.peers {
		if claim := l.getClaim(index, e.period); max(claim.Term, claim.RequestedTerm) > e.Term || index == l.self && e.isContested() {
			count++
		}
	}
	return count
}

// rateCandidates returns the health of each node. Once each candidate has had its term, or a finalization is overdue, all present nodes rank
// equally and lead in turn. Faulty nodes could otherwise pass the lead among themselves for ever, by changing their claims before each timeout.
func (l *elector) rateCandidates(e *election) []health {
	ratings := l.health.rateNodes()
	isInTurn := int(e.Term) >= len(e.candidates) || l.health.pacemaker.isFinalizationOverdue(l.env.Now())
	for index := range ratings {
		if isInTurn && ratings[index] != healthAbsent && !l.health.peers.states[index].isRejoining {
			ratings[index] = healthGood
		}
	}
	return ratings
}

func isBest(ratings []health, index int) bool { return ratings[index] == slices.Max(ratings) }

func (l *elector) enterTerm(e *election, term uint16) {
	isNew, followsFailure := term > e.highestTerm, e.blamedView > 0
	// A leader that has resigned for its health may lead again as soon as it has recovered.
	if leader := e.getLeader(e.Term); isNew && (followsFailure || l.hasResigned(e) && isBest(l.health.rateNodes(), leader)) {
		l.health.penalizeNode(leader)
	}
	e.previousLeader, e.enteredAt = e.getLeader(e.Term), l.env.Now()
	e.TermClaim, e.highestTerm, e.proposalCount, e.blamedView = TermClaim{Term: term}, max(e.highestTerm, term), 0, 0
	if isNew {
		l.onTerm(e.period, followsFailure)
	}
}

// requestSuccessor requests the first later term whose leader has the best health, apart from the present leader.
func (l *elector) requestSuccessor(e *election, reason string) {
	if e.isContested() || len(e.candidates) == 1 {
		return
	}
	ratings, leader := l.rateCandidates(e), e.getLeader(e.Term)
	ratings[leader] = healthAbsent
	for e.RequestedTerm = e.Term + 1; !isBest(ratings, e.getLeader(e.RequestedTerm)); {
		e.RequestedTerm++
	}
	e.requestedAt = l.env.Now()
	trace.Record(l.env, trace.LeaderRejected, 0, "view", l.views.current, "leader", leader, "successor", e.getLeader(e.RequestedTerm), "reason", reason)
	l.onRequest()
}

// blameLeader requests a successor of the leader of view, which has failed there.
func (l *elector) blameLeader(view protocol.View, reason string) {
	e := l.getElection(view)
	e.blamedView = max(e.blamedView, view)
	l.requestSuccessor(e, reason)
}

// resignIfSlow is called right after this node has proposed in view, so that the election overlaps the block interval.
func (l *elector) resignIfSlow(view protocol.View) {
	e := l.getElection(view)
	if ratings := l.rateCandidates(e); ratings[l.self] == healthSlow && !isBest(ratings, l.self) {
		l.requestSuccessor(e, "slow")
	}
}

// recordNotarization withdraws the node's request once the leader has succeeded in a view after the blame. Otherwise the
// false suspicions of paused nodes would add up.
func (l *elector) recordNotarization(view protocol.View) {
	e := l.getElection(view)
	if e.period == l.schedule.getPeriod(view) && e.proposalCount > 0 && view >= e.blamedView && e.Term >= e.minTerm && !l.hasResigned(e) {
		e.RequestedTerm, e.blamedView = 0, 0
	}
}
