package sealing

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// ListCommitments returns the results with chunks and f+1 signatures that neither the finalized
// chain nor ancestors, its unfinalized extension, records. The lowest height is first.
func (s *Sealer) ListCommitments(ancestors []*protocol.Block) (commitments []protocol.Commitment) {
	pending := map[protocol.Hash]bool{}
	for _, ancestor := range ancestors {
		for _, commitment := range ancestor.Payload.Commitments {
			pending[commitment.ResultID] = true
		}
	}
	quorum := s.committee.GetResultQuorum()
	for _, height := range slices.Sorted(maps.Keys(s.heights)) {
		if height > s.tip.Height+uint64(len(ancestors)) {
			break
		}
		for _, c := range s.heights[height].candidates {
			if len(c.result.Chunks) > 0 && len(c.signatures) >= quorum && !c.superseded && !pending[c.id] &&
				s.recordedHeights[c.id] == 0 && len(commitments) < protocol.MaxBlockCommitments {
				commitments = append(commitments, protocol.Commitment{ResultID: c.id, Executors: slices.Clone(c.signatures[:quorum])})
			}
		}
	}
	return commitments
}

// recordCommitments adds the commitments of the finalized block, and drops those of sealed blocks.
func (s *Sealer) recordCommitments(block *protocol.Block) {
	maps.DeleteFunc(s.recordedHeights, func(_ protocol.Hash, height uint64) bool { return height <= s.getSealedHeight() })
	for _, commitment := range block.Payload.Commitments {
		s.recordedHeights[commitment.ResultID] = block.Header.Height
	}
}

// loadCommitments rebuilds recordedHeights from the unsealed blocks.
func (s *Sealer) loadCommitments() {
	s.recordedHeights = map[protocol.Hash]uint64{}
	for height := s.getSealedHeight() + 1; height <= s.tip.Height; height++ {
		if block := s.readBlock(height); block != nil {
			s.recordCommitments(block)
		}
	}
}
