package scheduling

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// candidateRoundCount is the number of rounds from which the first aggregators of a height can come.
const candidateRoundCount = 3

// ListCandidateAggregators returns the distinct consensus nodes that may aggregate height from its draw on.
func ListCandidateAggregators(committee *protocol.Committee, height uint64) (candidates []peer.ID) {
	for round := range candidateRoundCount {
		for _, id := range committee.ListAggregators(height, round) {
			if !slices.Contains(candidates, id) {
				candidates = append(candidates, id)
			}
		}
	}
	return candidates
}
