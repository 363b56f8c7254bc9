package simplex

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// A leader is skipped for 4^failureCount cycles, with failureCount at most maxFailureCount.
const maxFailureCount = 4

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
func (s *LeaderSchedule) GetLeader(view uint64) int {
	nodeCount := uint64(len(s.committee.Consensus))
	cycle := view / nodeCount
	order := &s.cache[cycle%uint64(len(s.cache))]
	if order.leaders == nil || order.cycle != cycle {
		*order = leaderOrder{cycle, s.shuffleLeaders(cycle)}
	}
	return order.leaders[view%nodeCount]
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
	schedule  *LeaderSchedule
	pacemaker *pacemaker
	// penalties is indexed by node.
	penalties []leaderPenalty
}

type leaderPenalty struct {
	// failureCount counts the node's views that failed since its last success as a leader.
	failureCount    int
	skipThroughView uint64
}

// isLagging reports whether a peer is too far behind to lead in time, be it slow, dead or catching up: it
// has voted for neither of the last two notarized blocks, or has not passed the last one within a timeout.
func (l *leaderReputation) isLagging(state *peerState) bool {
	return state.latestVotes[Notarize].View < l.views.previousNotarizedView || l.pacemaker.isStalled && state.view <= l.views.notarized.View
}

// updateSkippedLeaders returns at most f nodes: the lagging ones, which it penalizes briefly, then the penalized
// ones with the most failures. It returns none if more than f lag, since the fault may then be local.
func (l *leaderReputation) updateSkippedLeaders() bitmap.Bitmap {
	var skipped bitmap.Bitmap
	var penalized []int
	for _, id := range l.others {
		if l.isLagging(&l.peers.states[id.Index]) || !l.env.GetLink(id).Up {
			skipped.Set(id.Index)
		} else if l.penalties[id.Index].skipThroughView >= l.views.current {
			penalized = append(penalized, id.Index)
		}
	}
	spareCount := l.getFaultBound() - skipped.Count()
	if spareCount < 0 {
		return nil
	}
	// A node without spare processor time lags intermittently, and would probably be late as a leader.
	for index := range skipped.All() {
		l.penalties[index].skipThroughView = max(l.penalties[index].skipThroughView, l.views.current+nullifyLookahead)
	}
	slices.SortStableFunc(penalized, func(a, b int) int { return cmp.Compare(l.penalties[b].failureCount, l.penalties[a].failureCount) })
	for _, index := range penalized[:min(spareCount, len(penalized))] {
		skipped.Set(index)
	}
	return skipped
}

// penalizeLeader makes a leader that votes, but fails its views, cost few timeouts.
func (l *leaderReputation) penalizeLeader(view uint64) {
	state := &l.penalties[l.schedule.GetLeader(view)]
	state.failureCount = min(state.failureCount+1, maxFailureCount)
	state.skipThroughView = view + uint64(len(l.penalties))<<(2*state.failureCount)
}

// recordEquivocation makes the next penalty of the leader of view the longest, because no delay explains its failure.
func (l *leaderReputation) recordEquivocation(view uint64) {
	l.penalties[l.schedule.GetLeader(view)].failureCount = maxFailureCount
}

// recordSuccess clears the penalty of the leader of a finalized view, unless it failed.
func (l *leaderReputation) recordSuccess(view uint64) {
	if r := l.views.rounds[view]; r != nil && !r.failed {
		l.penalties[l.schedule.GetLeader(view)] = leaderPenalty{}
	}
}
