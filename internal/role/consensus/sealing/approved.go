package sealing

import "github.com/remint/remint/internal/protocol"

func (s *Sealer) needsApprovals(height uint64, resultID protocol.Hash) bool {
	state := s.getHeight(height)
	if state == nil {
		return false
	}
	r := state.findResult(resultID)
	return r == nil || r.approved == nil
}

// acceptApproved records the verified approved result with resultID.
func (s *Sealer) acceptApproved(resultID protocol.Hash, approved *protocol.ApprovedResult) {
	height := approved.Result.Header.Height
	if !s.needsApprovals(height, resultID) {
		return
	}
	state := s.getHeight(height)
	r := state.addResult(resultID, &approved.Result)
	r.approved, r.approvedAt = approved, s.env.Now()
	s.advanceHeights()
	// No draw limits the number of results without chunks, so only a live one is kept.
	if len(r.result.Chunks) == 0 && !r.isLive() && !s.commitments.HasVoted(height, resultID) {
		r.approved = nil
		state.dropUnsupported()
	}
}
