package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxWaitingSums bounds the sums of one executor that wait for the signatures of their result.
const maxWaitingSums = 8

// sumQueue joins the executors' ApprovalSums with the signed results that they approve.
type sumQueue struct {
	*localNode
	offers *offerQueue
	// findSigned returns the result with resultID at height and its signatures, or nil without f+1 of those.
	findSigned func(height uint64, resultID protocol.Hash) (*protocol.Result, []protocol.NodeSignature)
	// waiting is indexed by executor.
	waiting [][]*protocol.ApprovalSums
}

func (q *sumQueue) handleSums(sender peer.ID, sums *protocol.ApprovalSums) {
	if q.offers.isNeeded(sums.Height, sums.ResultID) && !q.offerIfSigned(sender, sums) {
		waiting := q.waiting[sender.Index]
		waiting = slices.Delete(waiting, 0, max(len(waiting)+1-maxWaitingSums, 0))
		q.waiting[sender.Index] = append(waiting, sums)
	}
}

// offerWaiting is called when a result has gained its quorum of signatures.
func (q *sumQueue) offerWaiting() {
	for index, executor := range q.executors {
		q.waiting[index] = slices.DeleteFunc(q.waiting[index], func(sums *protocol.ApprovalSums) bool {
			return q.offerIfSigned(executor, sums)
		})
	}
}

func (q *sumQueue) offerIfSigned(sender peer.ID, sums *protocol.ApprovalSums) bool {
	result, signatures := q.findSigned(sums.Height, sums.ResultID)
	if result == nil {
		return false
	}
	approved := protocol.ApprovedResult{
		Result: *result, Executors: slices.Clone(signatures), Draw: sums.Draw, Approvals: sums.Sums,
	}
	q.offers.handleApprovedNotice(sender, &approvedNotice{Approved: approved})
	return true
}

// findSigned is that of the sumQueue.
func (s *Sealer) findSigned(height uint64, resultID protocol.Hash) (*protocol.Result, []protocol.NodeSignature) {
	if s.heights[height] == nil {
		return nil, nil
	}
	r := s.heights[height].findResult(resultID)
	if r == nil || len(r.signatures) < s.committee.GetResultQuorum() {
		return nil, nil
	}
	return &r.result, r.signatures
}
