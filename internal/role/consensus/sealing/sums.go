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
	offers  *offerQueue
	results *resultTracker
	// waiting is indexed by executor.
	waiting [][]*protocol.ApprovalSums
}

func (q *sumQueue) handleSums(sender peer.ID, sums *protocol.ApprovalSums) {
	if q.results.needsApprovals(sums.Height, sums.ResultID) && !q.offerIfSigned(sender, sums) {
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
	result, signatures := q.results.findSigned(sums.Height, sums.ResultID)
	if result == nil {
		return false
	}
	approved := protocol.ApprovedResult{
		Result: *result, Executors: slices.Clone(signatures), Draw: sums.Draw, Approvals: sums.Sums,
	}
	q.offers.handleApprovedNotice(sender, &approvedNotice{Approved: approved})
	return true
}
