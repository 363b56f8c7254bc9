package sealing

import (
	"fmt"

	"github.com/remint/remint/internal/protocol"
)

// CheckVoting returns nil if the node abstains at no unsealed height, or else the reason.
func (s *Sealer) CheckVoting() error {
	if s.getSealedHeight() < s.commitments.GetAbstentionHeight() {
		return fmt.Errorf("abstaining from sealing through height %d after an empty or old disk: the sealed height is %d",
			s.commitments.GetAbstentionHeight(), s.getSealedHeight())
	}
	return nil
}

// recordAbstention notes the height through which the consensus node with index claims to abstain.
func (s *Sealer) recordAbstention(index int, throughHeight uint64) {
	if s.commitments.RecordAbstention(index, throughHeight) && s.commitments.GetRecoveryHeight() > s.getSealedHeight() {
		s.env.Logger().Warn("more than f consensus nodes abstain, so heights are kept before they are sealed", "through_height", s.commitments.GetRecoveryHeight())
		s.advanceHeights()
	}
}

// keepRecoveredHeights votes to keep the lowest heights through recoveryHeight, as far as all are approved.
func (s *Sealer) keepRecoveredHeights() {
	for height := s.getSealedHeight() + 1; height <= min(s.commitments.GetRecoveryHeight(), s.getSealedHeight()+retriedHeights); height++ {
		state := s.heights[height]
		if state == nil || !s.voteToKeep(state) {
			return
		}
	}
}

// voteToKeep votes for the KeepHeight decision of state, and returns false if it has no approved result.
func (s *Sealer) voteToKeep(state *heightState) bool {
	r := state.findApproved()
	if r != nil {
		s.decisions.castVote(protocol.Decision{Kind: protocol.KeepHeight, Height: state.height, Index: r.result.Header.Voided.Count()})
	}
	return r != nil
}
