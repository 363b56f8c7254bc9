package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

// FindAwaitedRole returns the role whose signatures the lowest unsealed height lacks.
func (s *Sealer) FindAwaitedRole() peer.Role {
	state := s.heights[s.GetLatestSeal().Header.Height+1]
	if state == nil || !slices.ContainsFunc(state.candidates, func(c *candidate) bool { return c.live }) {
		return peer.Executor
	}
	// Verifiers get no chunks before the draw, which needs the shares of the consensus nodes.
	if state.findApproved() == nil && slices.ContainsFunc(state.candidates, func(c *candidate) bool { return c.live && c.shared }) {
		return peer.Verifier
	}
	return peer.Consensus
}
