package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

// FindAwaitedRole returns the role whose signatures the lowest unsealed height lacks.
func (s *Sealer) FindAwaitedRole() peer.Role {
	state := s.heights[s.GetLatestSeal().Header.Height+1]
	if state == nil || !slices.ContainsFunc(state.results, func(r *resultState) bool { return r.isLive() }) {
		return peer.Executor
	}
	// Verifiers get no chunks before the draw, which needs the shares of the consensus nodes.
	if state.findApproved() == nil && slices.ContainsFunc(state.results, func(r *resultState) bool { return r.isLive() && r.shared }) {
		return peer.Verifier
	}
	return peer.Consensus
}
