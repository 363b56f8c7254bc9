package protocol

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// MaxSiteRoundTrip is the round trip up to which two nodes count as one site, whatever their labels.
const MaxSiteRoundTrip = 8 * time.Millisecond

const (
	// maxCombinerCount keeps the seal votes of 64 consensus nodes at a quarter of the messages of a broadcast.
	maxCombinerCount = 16
	// A node that is no combiner gets each seal from redundancy combiners, and a challenge goes to as many nodes.
	redundancy = 3
)

// CombinerSchedule selects the consensus nodes that get the seal votes and challenges of each height.
type CombinerSchedule struct {
	// consensusBySite orders the consensus nodes by their site.
	consensusBySite []peer.ID
	combinerCount   int
}

func newCombinerSchedule(members []Member) CombinerSchedule {
	ids := peer.ListIDs(peer.Consensus, len(members))
	slices.SortStableFunc(ids, func(a, b peer.ID) int { return cmp.Compare(members[a.Index].Site, members[b.Index].Site) })
	return CombinerSchedule{ids, countCombiners(members)}
}

// ListCombiners returns the consensus nodes that get the first seal votes of height: all of a small role, and
// otherwise evenly spaced ones of the list by site, about redundancy in the smallest. A site with a sixteenth of the nodes thus always has one, and
// its gateways get the seal without a further wide-area hop.
func (s CombinerSchedule) ListCombiners(height uint64) []peer.ID {
	return s.selectEvenly(height, s.combinerCount)
}

// countCombiners returns the length of ListCombiners. A single label says nothing about the sites.
func countCombiners(members []Member) int {
	siteSizes := map[string]int{}
	for _, member := range members {
		siteSizes[member.Site]++
	}
	if len(members) <= maxCombinerCount || len(siteSizes) == 1 {
		return maxCombinerCount
	}
	return min(redundancy*len(members)/slices.Min(slices.Collect(maps.Values(siteSizes))), maxCombinerCount)
}

// ListChallengeRecipients returns the consensus nodes to which verifiers send a Challenge of height. One of later
// is honest.
func (s CombinerSchedule) ListChallengeRecipients(height uint64) (first, later []peer.ID) {
	count := peer.ComputeFaultBound(len(s.consensusBySite)) + 1
	return s.selectEvenly(height, min(redundancy, count)), s.selectEvenly(height, count)
}

func (s CombinerSchedule) selectEvenly(height uint64, maxCount int) []peer.ID {
	nodeCount := len(s.consensusBySite)
	selected, offset := make([]peer.ID, min(maxCount, nodeCount)), int(height%uint64(nodeCount))
	for index := range selected {
		selected[index] = s.consensusBySite[(offset+index*nodeCount/len(selected))%nodeCount]
	}
	return selected
}

// ListSealRecipients returns the nodes to which combiner passes the seal of height: those that follow it in the list
// by site and are no combiners. It returns none unless combiner is one.
func (s CombinerSchedule) ListSealRecipients(height uint64, combiner peer.ID) (recipients []peer.ID) {
	combiners := s.ListCombiners(height)
	if !slices.Contains(combiners, combiner) {
		return nil
	}
	position := slices.Index(s.consensusBySite, combiner)
	for passedCount := 0; passedCount < redundancy; {
		position++
		next := s.consensusBySite[position%len(s.consensusBySite)]
		if slices.Contains(combiners, next) {
			passedCount++
		} else {
			recipients = append(recipients, next)
		}
	}
	return recipients
}
