package simplex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// A period bounds the time for which any node leads. It has periodViewsPerNode views for each node, so that the nodes of a small
// network take turns sooner. minPeriodViews exceeds proposalWindow, so a node needs only the elections of two periods.
const periodViewsPerNode, minPeriodViews, maxPeriodViews = 4, 48, 256

// The first candidate of one period in exemptViewInterval views proposes even if it is slow or remote, so that every honest node leads.
const exemptViewInterval = 1024

// LeaderSchedule orders the candidates of each period. Every node is the first candidate once in a cycle of n periods.
type LeaderSchedule struct {
	committee   *protocol.Committee
	periodViews protocol.View
}

// NewLeaderSchedule returns the schedule of committee.
func NewLeaderSchedule(committee *protocol.Committee) *LeaderSchedule {
	return &LeaderSchedule{committee, protocol.View(min(max(periodViewsPerNode*len(committee.Consensus), minPeriodViews), maxPeriodViews))}
}

func (s *LeaderSchedule) getPeriod(view protocol.View) uint64 { return uint64(view / s.periodViews) }

func (s *LeaderSchedule) getLastView(period uint64) protocol.View {
	return protocol.View(period+1)*s.periodViews - 1
}

// isExempt reports whether period has a positive multiple of exemptViewInterval.
func (s *LeaderSchedule) isExempt(period uint64) bool {
	return period > 0 && s.getLastView(period)%exemptViewInterval < s.periodViews
}

// GetLeader returns the index of the node that leads view, unless the nodes have replaced it.
func (s *LeaderSchedule) GetLeader(view protocol.View) int {
	return s.listCandidates(s.getPeriod(view))[0]
}

// listCandidates returns the leaders of the terms of period. The successors differ between periods, so that nodes which
// fail together rarely follow each other. Each cycle begins with node 0, so a test knows the first leader.
func (s *LeaderSchedule) listCandidates(period uint64) []int {
	nodeCount := uint64(len(s.committee.Consensus))
	cycle := s.ShuffleNodes(period / nodeCount)
	first := cycle[(uint64(slices.Index(cycle, 0))+period)%nodeCount]
	return append([]int{first}, slices.DeleteFunc(s.ShuffleNodes(period), func(index int) bool { return index == first })...)
}

// ShuffleNodes returns the indexes of the nodes, sorted by SHA-256(genesis hash, round, index).
func (s *LeaderSchedule) ShuffleNodes(round uint64) []int {
	seed := binary.BigEndian.AppendUint64(bytes.Clone(s.committee.GenesisHash[:]), round)
	indexes, ranks := make([]int, len(s.committee.Consensus)), make([][sha256.Size]byte, len(s.committee.Consensus))
	for index := range indexes {
		indexes[index], ranks[index] = index, sha256.Sum256(binary.BigEndian.AppendUint64(seed, uint64(index)))
	}
	slices.SortFunc(indexes, func(a, b int) int { return bytes.Compare(ranks[a][:], ranks[b][:]) })
	return indexes
}
