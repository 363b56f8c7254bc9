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

// ListCombiners returns the consensus nodes that get the first seal votes of height: all of a small role, and
// otherwise evenly spaced ones of the list by site, about redundancy in the smallest. A site with a sixteenth of the nodes thus always has one, and
// its gateways get the seal without a further wide-area hop.
func (c *Committee) ListCombiners(height uint64) []peer.ID {
	return c.selectEvenly(height, c.combinerCount)
}

// countCombiners returns the length of ListCombiners. A single label says nothing about the sites.
func (c *Committee) countCombiners() int {
	siteSizes := map[string]int{}
	for _, member := range c.Consensus {
		siteSizes[member.Site]++
	}
	if len(c.Consensus) <= maxCombinerCount || len(siteSizes) == 1 {
		return maxCombinerCount
	}
	return min(redundancy*len(c.Consensus)/slices.Min(slices.Collect(maps.Values(siteSizes))), maxCombinerCount)
}

// ListChallengeRecipients returns the consensus nodes to which verifiers send a Challenge of height. One of later
// is honest.
func (c *Committee) ListChallengeRecipients(height uint64) (first, later []peer.ID) {
	count := c.GetFaultBound(peer.Consensus) + 1
	return c.selectEvenly(height, min(redundancy, count)), c.selectEvenly(height, count)
}

func (c *Committee) selectEvenly(height uint64, maxCount int) []peer.ID {
	nodeCount := len(c.consensusBySite)
	selected, offset := make([]peer.ID, min(maxCount, nodeCount)), int(height%uint64(nodeCount))
	for index := range selected {
		selected[index] = c.consensusBySite[(offset+index*nodeCount/len(selected))%nodeCount]
	}
	return selected
}

// ListSealRecipients returns the nodes to which combiner passes the seal of height: those that follow it in the list
// by site and are no combiners. It returns none unless combiner is one.
func (c *Committee) ListSealRecipients(height uint64, combiner peer.ID) (recipients []peer.ID) {
	combiners := c.ListCombiners(height)
	if !slices.Contains(combiners, combiner) {
		return nil
	}
	position := slices.Index(c.consensusBySite, combiner)
	for passedCount := 0; passedCount < redundancy; {
		position++
		next := c.consensusBySite[position%len(c.consensusBySite)]
		if slices.Contains(combiners, next) {
			passedCount++
		} else {
			recipients = append(recipients, next)
		}
	}
	return recipients
}

func (c *Committee) sortConsensusBySite() []peer.ID {
	ids := peer.ListIDs(peer.Consensus, len(c.Consensus))
	slices.SortStableFunc(ids, func(a, b peer.ID) int {
		return cmp.Compare(c.Consensus[a.Index].Site, c.Consensus[b.Index].Site)
	})
	return ids
}
