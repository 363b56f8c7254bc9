package protocol

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// aggregatorCount is the number of aggregators in each round.
	aggregatorCount = 3
	// roundStride is a prime above MaxRoleSize, so it is coprime to the size of every part.
	roundStride = 4111
)

// ListAggregators returns the consensus nodes that collect the approvals of height. Round 0 starts
// at the draw, and later rounds join after timeouts.
//
// A round takes one node from each part of the list by site, so that the approved result reaches
// every consensus node without a wide-area delay. The choices are independent, so that a faulty
// third holds a whole round at only 1 height in 27. Successive rounds reach every node.
func (c *Committee) ListAggregators(height uint64, round int) []peer.ID {
	aggregators := make([]peer.ID, len(c.consensusParts))
	source := rand.NewPCG(height, height)
	for index, part := range c.consensusParts {
		aggregators[index] = part[(source.Uint64()>>32+uint64(round)*roundStride)%uint64(len(part))]
	}
	return aggregators
}

// ListNeighbors returns the other consensus nodes in the part that ListAggregators takes id from.
func (c *Committee) ListNeighbors(id peer.ID) []peer.ID {
	for _, part := range c.consensusParts {
		if slices.Contains(part, id) {
			return slices.DeleteFunc(slices.Clone(part), func(other peer.ID) bool { return other == id })
		}
	}
	return nil
}

// partitionConsensus sorts the consensus nodes by site and splits them into parts of similar size. A part ends
// at the nearest end of a site within a third of its size, because a site without an aggregator votes late.
func (c *Committee) partitionConsensus() (parts [][]peer.ID) {
	ids := peer.ListIDs(peer.Consensus, len(c.Consensus))
	compareSites := func(a, b peer.ID) int { return cmp.Compare(c.Consensus[a.Index].Site, c.Consensus[b.Index].Site) }
	slices.SortStableFunc(ids, compareSites)
	partCount, start := min(aggregatorCount, c.GetFaultBound(peer.Consensus)+1), 0
	alignEnd := func(evenEnd int) int {
		for distance := range len(ids)/partCount/3 + 1 {
			for _, end := range []int{evenEnd + distance, evenEnd - distance} {
				if compareSites(ids[end-1], ids[end]) != 0 {
					return end
				}
			}
		}
		return evenEnd
	}
	for index := 1; index < partCount; index++ {
		end := alignEnd(index * len(ids) / partCount)
		parts, start = append(parts, ids[start:end]), end
	}
	return append(parts, ids[start:])
}
