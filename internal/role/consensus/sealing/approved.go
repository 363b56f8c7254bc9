package sealing

import "github.com/remint/remint/internal/protocol"

func (s *Sealer) needsApprovals(height uint64, resultID protocol.Hash) bool {
	state := s.getHeight(height)
	if state == nil {
		return false
	}
	c := state.findCandidate(resultID)
	return c == nil || c.approved == nil
}

// acceptApproved records the verified approved result with resultID.
func (s *Sealer) acceptApproved(resultID protocol.Hash, approved *protocol.ApprovedResult) {
	height := approved.Result.Header.Height
	if !s.needsApprovals(height, resultID) {
		return
	}
	state := s.getHeight(height)
	c := state.addCandidate(resultID, &approved.Result)
	c.approved, c.approvedAt = approved, s.env.Now()
	s.advanceHeights()
	// No draw limits the number of results without chunks, so only a live one is kept.
	if len(c.result.Chunks) == 0 && !c.live && !s.commitments.HasVoted(height, resultID) {
		c.approved = nil
		state.dropUnsupported()
	}
}
