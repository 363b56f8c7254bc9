package simplex

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// A leader is skipped for 4^failureCount cycles, with failureCount at most maxFailureCount.
	maxFailureCount = 4
	// A batch that has waited for maxWaitTimeouts view timeouts may be censored. A running node sends Votes more often.
	maxWaitTimeouts = 2
)

// LeaderSchedule gives each node one view in each cycle of n views, in an order that differs
// between cycles, so that nodes which fail together do not lead consecutive views.
type LeaderSchedule struct {
	committee *protocol.Committee
	// cache holds the order of cycle c at index c%len(cache).
	cache [16]leaderOrder
}

type leaderOrder struct {
	cycle   uint64
	leaders []int
}

// NewLeaderSchedule returns the schedule of committee.
func NewLeaderSchedule(committee *protocol.Committee) *LeaderSchedule {
	return &LeaderSchedule{committee: committee}
}

// GetLeader returns the index of the leader of view.
func (s *LeaderSchedule) GetLeader(view protocol.View) int {
	nodeCount := uint64(len(s.committee.Consensus))
	cycle := uint64(view) / nodeCount
	order := &s.cache[cycle%uint64(len(s.cache))]
	if order.leaders == nil || order.cycle != cycle {
		*order = leaderOrder{cycle, s.shuffleLeaders(cycle)}
	}
	return order.leaders[uint64(view)%nodeCount]
}

// shuffleLeaders sorts the nodes by SHA-256(genesis hash, cycle, index).
func (s *LeaderSchedule) shuffleLeaders(cycle uint64) []int {
	seed := binary.BigEndian.AppendUint64(bytes.Clone(s.committee.GenesisHash[:]), cycle)
	leaders, ranks := make([]int, len(s.committee.Consensus)), make([][sha256.Size]byte, len(s.committee.Consensus))
	for index := range leaders {
		leaders[index], ranks[index] = index, sha256.Sum256(binary.BigEndian.AppendUint64(seed, uint64(index)))
	}
	slices.SortFunc(leaders, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	return leaders
}

// leaderReputation selects the leaders whose views are nullified without a timeout.
type leaderReputation struct {
	*localNode
	views     *viewTable
	peers     *peerTable
	pacemaker *pacemaker
	// penalties and delegationPenalties are indexed by node. The latter are for views that were delegated early, whose
	// failure either of two nodes can cause. They never cost a node the views that it keeps.
	penalties, delegationPenalties []leaderPenalty
	// notarizations holds the latest ones, oldest first.
	notarizations []notarizationTime
}

type leaderPenalty struct {
	// failureCount counts the node's views that failed since its last success as a leader.
	failureCount    int
	skipThroughView protocol.View
}

// notarizationTime is when the node learned of the notarization of view.
type notarizationTime struct {
	view protocol.View
	at   time.Time
}

// recordNotarization is called with each new highest notarized view. A failing view says nothing about the nodes
// that did not vote there, because its leader or an ancestor's may have sent them another block.
func (l *leaderReputation) recordNotarization(view protocol.View) {
	if l.views.isFailing(view) || l.views.hasCast(Ballot{Kind: Nullify, View: view}) {
		return
	}
	kept := l.notarizations[max(len(l.notarizations)-lookahead, 0):]
	l.notarizations = append(kept, notarizationTime{view, l.env.Now()})
}

// getDueTime returns when the vote of a peer is due for the oldest notarized block that is above all of its votes.
func (l *leaderReputation) getDueTime(state *peerState, roundTrip time.Duration) (dueTime time.Time, isMissing bool) {
	for _, notarization := range l.notarizations {
		if notarization.view > state.latestVotes[Notarize].View {
			return notarization.at.Add(roundTrip/2 + l.pacemaker.blockInterval), true
		}
	}
	return time.Time{}, false
}

// findNextDueTime returns when the node with index will lag unless it votes, if it does not lag already.
func (l *leaderReputation) findNextDueTime(index int) (dueTime time.Time, isPending bool) {
	link := l.env.GetLink(peer.ID{Role: peer.Consensus, Index: index})
	dueTime, isMissing := l.getDueTime(&l.peers.states[index], link.RoundTrip)
	return dueTime, isMissing && index != l.self && dueTime.After(l.env.Now())
}

// isLagging reports whether a peer is too far behind to lead in time, be it slow or catching up: its vote for a
// notarized block is overdue, or it has not passed the last one within a timeout.
//
// A faulty leader can make the votes of the next f honest leaders overdue, by withholding its proposal from them. So
// if mayBeCensored, an overdue vote does not count.
func (l *leaderReputation) isLagging(id peer.ID, mayBeCensored bool) bool {
	link, state := l.env.GetLink(id), &l.peers.states[id.Index]
	dueTime, isMissing := l.getDueTime(state, link.RoundTrip)
	isOverdue := isMissing && !dueTime.After(l.env.Now()) && !mayBeCensored
	return isOverdue || l.pacemaker.isStalled && state.view <= l.views.notarized.View
}

func (l *leaderReputation) getMaxWait() time.Duration {
	return maxWaitTimeouts * l.pacemaker.getTimeout()
}

func (l *leaderReputation) findAbsentPeers() bitmap.Bitmap {
	return l.peers.findAbsentPeers(l.getMaxWait())
}

// updateSkippedLeaders returns the absent nodes, which are at most f, and for each fault that remains one lagging node,
// oldest votes first, and one penalized node, most failures first. So it never returns all honest nodes. With f nodes
// absent it returns no other, because a single Nullify vote then prevents a finalization.
func (l *leaderReputation) updateSkippedLeaders(absent bitmap.Bitmap) (skipped bitmap.Bitmap) {
	var lagging, penalized []int
	remainingFaults := l.getFaultBound() - absent.Count()
	mayBeCensored := l.Application.GetLongestWait() > l.getMaxWait()
	for _, id := range l.others {
		switch {
		case absent.Has(id.Index):
			skipped.Set(id.Index)
		case l.isLagging(id, mayBeCensored):
			lagging = append(lagging, id.Index)
		case l.penalties[id.Index].skipThroughView >= l.views.current:
			penalized = append(penalized, id.Index)
		}
	}
	slices.SortStableFunc(lagging, func(a, b int) int {
		return cmp.Compare(l.peers.states[a].latestVotes[Notarize].View, l.peers.states[b].latestVotes[Notarize].View)
	})
	slices.SortStableFunc(penalized, func(a, b int) int {
		return cmp.Compare(l.penalties[b].failureCount, l.penalties[a].failureCount)
	})
	for _, index := range lagging[:min(remainingFaults, len(lagging))] {
		skipped.Set(index)
	}
	// A node without spare processor time lags intermittently, and would probably be late as a leader.
	for _, id := range l.others {
		if penalty := &l.penalties[id.Index]; skipped.Has(id.Index) {
			penalty.skipThroughView = max(penalty.skipThroughView, l.views.current+lookahead)
		}
	}
	for _, index := range penalized[:min(remainingFaults, len(penalized))] {
		skipped.Set(index)
	}
	return skipped
}

func (l *leaderReputation) isDelegationPenalized(index int) bool {
	return l.delegationPenalties[index].skipThroughView >= l.views.current
}

// hasPenalizedDelegation reports whether view is delegated by or to a node that had part in a failed delegation.
func (l *leaderReputation) hasPenalizedDelegation(view protocol.View) bool {
	return l.views.isDelegated(view) &&
		(l.isDelegationPenalized(l.views.schedule.GetLeader(view)) || l.isDelegationPenalized(l.views.getLeader(view)))
}

// shouldSkipView reports whether a node that is responsible for view is in skipped, or has a penalty for delegations.
// Only an early delegation relieves the scheduled leader, which could otherwise fail views without being skipped.
func (l *leaderReputation) shouldSkipView(view protocol.View, skipped bitmap.Bitmap) bool {
	return skipped.Has(l.views.getLeader(view)) || l.hasPenalizedDelegation(view) ||
		!l.views.isDelegatedEarly(view) && skipped.Has(l.views.schedule.GetLeader(view))
}

// isTrustedDelegate reports whether the peer with index has no penalty. A lagging one has a brief one.
func (l *leaderReputation) isTrustedDelegate(index int) bool {
	return !l.isDelegationPenalized(index) && l.penalties[index].skipThroughView < l.views.current
}

// listPenalties returns those that the outcome of view changes.
func (l *leaderReputation) listPenalties(view protocol.View) []*leaderPenalty {
	scheduled := l.views.schedule.GetLeader(view)
	if l.views.isDelegatedEarly(view) {
		return []*leaderPenalty{&l.delegationPenalties[scheduled], &l.delegationPenalties[l.views.getLeader(view)]}
	}
	return []*leaderPenalty{&l.penalties[scheduled]}
}

// penalizeLeader makes a leader that votes, but fails its views, cost few timeouts. The penalty for an
// equivocation is the longest, because no delay explains it.
func (l *leaderReputation) penalizeLeader(view protocol.View, isEquivocation bool) {
	for _, penalty := range l.listPenalties(view) {
		penalty.failureCount = min(penalty.failureCount+1, maxFailureCount)
		if isEquivocation {
			penalty.failureCount = maxFailureCount
		}
		penalty.skipThroughView = view + protocol.View(len(l.penalties))<<(2*penalty.failureCount)
	}
}

func (l *leaderReputation) clearPenalties() {
	clear(l.penalties)
	clear(l.delegationPenalties)
	l.notarizations = nil
}

// recordFinalization clears the penalties of the leaders that succeeded up to finalizedView. An earlier view counts if
// it is notarized and had at most f Nullify votes, so that only absent nodes prevented its own finalization. With f
// nodes down, the Nullify votes that a penalty causes would otherwise keep that penalty.
func (l *leaderReputation) recordFinalization(finalizedView protocol.View) {
	for _, view := range l.views.listViews() {
		isNotarized := l.views.getNotarization(view) != nil
		if view == finalizedView || view < finalizedView && isNotarized && !l.views.isFailing(view) {
			l.recordSuccess(view)
		}
	}
}

// recordSuccess clears the penalty of the leader of view, unless it failed.
func (l *leaderReputation) recordSuccess(view protocol.View) {
	r := l.views.rounds[view]
	if r == nil || r.failed {
		return
	}
	for _, penalty := range l.listPenalties(view) {
		if penalty.skipThroughView < view || !l.views.isDelegatedEarly(view) {
			*penalty = leaderPenalty{}
		}
	}
}
