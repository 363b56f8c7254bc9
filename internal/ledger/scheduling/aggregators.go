package scheduling

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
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

// ChooseSubstitutes returns the first responsive candidate from the part of each aggregator of round 0
// that is not responsive. A substitute joins that aggregator, so executors need not agree on it.
func ChooseSubstitutes(committee *protocol.Committee, height uint64, isResponsive func(peer.ID) bool) (substitutes bitmap.Bitmap) {
	for part := range committee.ListAggregators(height, 0) {
		for round := range candidateRoundCount {
			if id := committee.ListAggregators(height, round)[part]; isResponsive(id) {
				if round > 0 {
					substitutes.Set(id.Index)
				}
				break
			}
		}
	}
	return substitutes
}

// ListFirstAggregators returns the aggregators of round 0, and the candidates in substitutes.
func ListFirstAggregators(committee *protocol.Committee, height uint64, substitutes bitmap.Bitmap) []peer.ID {
	first := committee.ListAggregators(height, 0)
	if substitutes == nil {
		return first
	}
	return slices.DeleteFunc(ListCandidateAggregators(committee, height), func(id peer.ID) bool {
		return !substitutes.Has(id.Index) && !slices.Contains(first, id)
	})
}
