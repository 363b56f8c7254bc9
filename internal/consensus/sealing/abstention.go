package sealing

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// A node that lost its disk may have forgotten seal votes and attestations, so it abstains through a
// height. At a height where more than f nodes abstain, no quorum is left. Such a height is recovered:
// all nodes share its draw and vote to keep it. Once the chain has kept it, no attestation can void it,
// so the abstaining nodes vote for its seal too. journal/lost-disks.md has the argument.

// CheckVoting returns nil if the node abstains at no unsealed height, or else the reason.
func (s *Sealer) CheckVoting() error {
	if s.getSealedHeight() < s.abstainThroughHeight {
		return fmt.Errorf("abstaining from sealing through height %d after an empty or old disk: the sealed height is %d",
			s.abstainThroughHeight, s.getSealedHeight())
	}
	return nil
}

// recordAbstention notes the height through which the consensus node with index claims to abstain.
func (s *Sealer) recordAbstention(index int, throughHeight uint64) {
	if throughHeight <= s.abstentions[index] {
		return
	}
	s.abstentions[index] = throughHeight
	sorted := slices.Sorted(slices.Values(s.abstentions))
	if height := sorted[len(sorted)-1-s.committee.GetFaultBound(peer.Consensus)]; height > max(s.recoveryHeight, s.getSealedHeight()) {
		s.recoveryHeight = height
		s.env.Logger().Warn("more than f consensus nodes abstain, so heights are kept before they are sealed", "through_height", height)
		s.advanceHeights()
	}
}

// canSign reports whether a node that does not abstain may sign a share, seal vote or attestation at height.
func (s *Sealer) canSign(height uint64) bool { return s.started && !s.tip.Standing.IsBeyondEnd(height) }

func (s *Sealer) canShare(height uint64) bool {
	return s.canSign(height) && (height > s.abstainThroughHeight || height <= s.recoveryHeight)
}

func (s *Sealer) canVote(height uint64) bool {
	return s.canSign(height) && (height > s.abstainThroughHeight || height <= min(s.recoveryHeight, s.tip.Standing.KeptHeight))
}

// canAttest lets an abstaining node follow Config.IntactNodeCount attestations, and at least f+1: their
// signers have not voted for the height, so a forgotten seal vote is in no quorum.
func (s *Sealer) canAttest(decision protocol.Decision) bool {
	if !s.canSign(decision.Height) {
		return false
	}
	b, intactCount := s.decisions.ballots[decision], s.config.IntactNodeCount
	return decision.Height > s.abstainThroughHeight ||
		intactCount > 0 && b != nil && b.tally.Count() >= max(min(intactCount, s.committee.GetQuorum()), s.committee.GetFaultBound(peer.Consensus)+1)
}

// keepRecoveredHeights votes to keep the lowest heights through recoveryHeight, as far as all are approved.
func (s *Sealer) keepRecoveredHeights() {
	for height := s.getSealedHeight() + 1; height <= min(s.recoveryHeight, s.getSealedHeight()+retriedHeights); height++ {
		state := s.heights[height]
		if state == nil || !s.voteToKeep(state) {
			return
		}
	}
}

// voteToKeep votes for the KeepHeight decision of state, and returns false if it has no approved result.
func (s *Sealer) voteToKeep(state *heightState) bool {
	c := state.findApproved()
	if c != nil {
		s.decisions.castVote(protocol.Decision{Kind: protocol.KeepHeight, Height: state.height, Index: c.result.Header.Voided.Count()})
	}
	return c != nil
}
