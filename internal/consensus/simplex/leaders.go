package simplex

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/protocol"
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

// isLagging reports whether a peer is too far behind to lead in time, be it slow, dead or catching up: it
// has voted for neither of the last two notarized blocks, or has not passed the last one within a timeout.
func (e *Engine) isLagging(state *peerState) bool {
	return state.latestVotes[Notarize].View < e.previousNotarizedView || e.pacemaker.isStalled && state.view <= e.notarized.View
}

// listSkippedLeaders returns at most f nodes: the lagging ones, then the penalized ones with the
// most failures. It returns none if more than f lag, since the fault may then be local.
func (e *Engine) listSkippedLeaders() bitmap.Bitmap {
	var skipped bitmap.Bitmap
	var penalized []int
	for _, id := range e.others {
		state := &e.peers[id.Index]
		if e.isLagging(state) || !e.env.GetLink(id).Up {
			skipped.Set(id.Index)
		} else if state.skipThroughView >= e.view {
			penalized = append(penalized, id.Index)
		}
	}
	spareCount := e.getFaultBound() - skipped.Count()
	if spareCount < 0 {
		return nil
	}
	slices.SortStableFunc(penalized, func(a, b int) int { return cmp.Compare(e.peers[b].failureCount, e.peers[a].failureCount) })
	for _, index := range penalized[:min(spareCount, len(penalized))] {
		skipped.Set(index)
	}
	return skipped
}

// penalizeLeader makes a leader that votes, but fails its views, cost few timeouts.
func (e *Engine) penalizeLeader(view uint64) {
	state := &e.peers[e.schedule.GetLeader(view)]
	state.failureCount = min(state.failureCount+1, maxFailureCount)
	state.skipThroughView = view + uint64(len(e.peers))<<(2*state.failureCount)
}

// recordSuccess ends the backoff when view is finalized, and clears the penalty of a leader that
// did not fail.
func (e *Engine) recordSuccess(view uint64) {
	e.pacemaker.timeoutCount = 0
	if r := e.rounds[view]; r != nil && !r.failed {
		state := &e.peers[e.schedule.GetLeader(view)]
		state.failureCount, state.skipThroughView = 0, 0
	}
}
