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
	*localNode
	results    *resultTracker
	onVerified func(resultID protocol.Hash, approved *protocol.ApprovedResult)

	waiting map[protocol.Hash][]offer
	counts  map[peer.ID]int
}

func (q *offerQueue) handleApprovedNotice(sender peer.ID, message *approvedNotice) {
	header := &message.Approved.Result.Header
	resultID := header.ComputeID()
	if q.faulty.hasPeer(sender) || q.counts[sender] >= maxSenderOffers ||
		!q.results.needsApprovals(header.Height, resultID) {
		return
	}
	q.counts[sender]++
	q.waiting[resultID] = append(q.waiting[resultID], offer{sender: sender, approvedNotice: message})
	if len(q.waiting[resultID]) == 1 {
		q.verifyNextOffer(resultID)
	}
}

// verifyNextOffer starts to verify the first useful offer of resultID, and drops those before it.
func (q *offerQueue) verifyNextOffer(resultID protocol.Hash) {
	for len(q.waiting[resultID]) > 0 {
		next := q.waiting[resultID][0]
		height := next.Approved.Result.Header.Height
		if q.faulty.hasPeer(next.sender) || !q.results.needsApprovals(height, resultID) {
			q.removeFirst(resultID)
			continue
		}
		var err error
		q.env.Go(func() { err = q.committee.Signatures().VerifyApprovedResult(&next.Approved) }, func() {
			if err != nil {
				q.faulty.addPeer(next.sender, err.Error())
			} else {
				q.onVerified(resultID, &next.Approved)
			}
			q.removeFirst(resultID)
			q.verifyNextOffer(resultID)
		})
		return
	}
	delete(q.waiting, resultID)
}

func (q *offerQueue) removeFirst(resultID protocol.Hash) {
	q.counts[q.waiting[resultID][0].sender]--
	q.waiting[resultID] = q.waiting[resultID][1:]
}
