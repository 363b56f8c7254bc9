package sealing

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxSenderOffers bounds the unverified approved results of one sender.
const maxSenderOffers = 32

// offer is an unverified approved result.
type offer struct {
	sender peer.ID
	*approvedNotice
}

// offerQueue holds the offers of each result. The first is being verified, and the others are
// verified only if it is invalid.
type offerQueue struct {
	waiting map[protocol.Hash][]offer
	counts  map[peer.ID]int
}

func (s *Sealer) handleApprovedNotice(sender peer.ID, message *approvedNotice) {
	header := &message.Approved.Result.Header
	resultID := header.ComputeID()
	if s.faulty[sender] || s.offers.counts[sender] >= maxSenderOffers || !s.needsApprovals(header.Height, resultID) {
		return
	}
	s.offers.counts[sender]++
	s.offers.waiting[resultID] = append(s.offers.waiting[resultID], offer{sender: sender, approvedNotice: message})
	if len(s.offers.waiting[resultID]) == 1 {
		s.verifyNextOffer(resultID)
	}
}

func (s *Sealer) needsApprovals(height uint64, resultID protocol.Hash) bool {
	state := s.getHeight(height)
	if state == nil {
		return false
	}
	c := state.findCandidate(resultID)
	return c == nil || c.approved == nil
}

// verifyNextOffer starts to verify the first useful offer of resultID, and drops those before it.
func (s *Sealer) verifyNextOffer(resultID protocol.Hash) {
	for len(s.offers.waiting[resultID]) > 0 {
		next := s.offers.waiting[resultID][0]
		height := next.Approved.Result.Header.Height
		if s.faulty[next.sender] || !s.needsApprovals(height, resultID) {
			s.offers.removeFirst(resultID)
			continue
		}
		var err error
		s.env.Go(func() { err = s.committee.VerifyApprovedResult(&next.Approved) }, func() {
			if err != nil {
				s.markFaulty(next.sender, err.Error())
			} else {
				s.acceptApproved(resultID, &next.Approved)
			}
			s.offers.removeFirst(resultID)
			s.verifyNextOffer(resultID)
		})
		return
	}
	delete(s.offers.waiting, resultID)
}

func (q *offerQueue) removeFirst(resultID protocol.Hash) {
	q.counts[q.waiting[resultID][0].sender]--
	q.waiting[resultID] = q.waiting[resultID][1:]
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
