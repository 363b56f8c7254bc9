package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/trace"
)

// combineApprovals verifies and publishes the sums of the approvals, if every chunk has passed.
func (a *aggregation) combineApprovals() {
	if a.isCombining || a.countOpenChunks() > 0 || !a.isOpen() {
		return
	}
	a.isCombining = true
	approved, shares := *a.drawn, a.selectShares()
	var invalid []int
	a.env.Go(func() { approved.Approvals, invalid = a.committee.SumApprovals(a.resultID, a.assignment, shares) }, func() {
		if a.isCombining = false; len(invalid) == 0 {
			a.drawToApproved.Observe(a.getAge())
			trace.Record(a.env, trace.Approved, a.intake.height)
			a.logApproval()
			a.sealer.PublishApprovals(&approved)
			return
		}
		for _, verifier := range invalid {
			a.sealer.MarkFaulty(peer.ID{Role: peer.Verifier, Index: verifier}, "invalid approval")
			a.invalid.Set(verifier)
			a.removeApprover(verifier)
		}
		a.widenChunks()
		a.combineApprovals()
	})
}

// selectShares returns the approvals of the shortest satisfied stage of each chunk. Higher ranks would only
// add groups, each of which costs every node a pairing.
func (a *aggregation) selectShares() [][]bls.Share {
	shares := make([][]bls.Share, len(a.chunks))
	for chunkIndex := range a.chunks {
		chunk := &a.chunks[chunkIndex]
		stage, _ := a.assignment.FindSatisfiedStage(chunkIndex, chunk.approvers)
		shares[chunkIndex] = make([]bls.Share, 0, len(chunk.received))
		for _, received := range chunk.received {
			if a.assignment.GetRank(chunkIndex, received.Verifier) < stage.SampleSize {
				shares[chunkIndex] = append(shares[chunkIndex], bls.Share{Index: received.Verifier, Signature: received.Signature, Hint: received.Hint})
			}
		}
	}
	return shares
}

// removeApprover discards the approvals of verifier.
func (a *aggregation) removeApprover(verifier int) {
	for chunkIndex := range a.chunks {
		chunk := &a.chunks[chunkIndex]
		if !chunk.approvers.Has(verifier) {
			continue
		}
		chunk.received = slices.DeleteFunc(chunk.received, func(received Approval) bool { return received.Verifier == verifier })
		chunk.approvers = nil
		for _, received := range chunk.received {
			chunk.approvers.Set(received.Verifier)
		}
		chunk.hasPassed = a.assignment.IsApproved(chunkIndex, chunk.approvers)
	}
}

func (a *aggregation) logApproval() {
	var addedCount, declinedCount, requiredCount, overdueCount int
	for _, chunk := range a.chunks {
		addedCount, overdueCount = addedCount+chunk.added.Without(chunk.planned).Count(), overdueCount+chunk.overdue.Count()
		declinedCount, requiredCount = declinedCount+chunk.declined.Count(), requiredCount+chunk.required.Count()
	}
	header := &a.drawn.Result.Header
	a.env.Logger().Debug("approved a result", "height", a.intake.height, "chunk_count", len(a.chunks), "age", a.getAge(), "median", a.medianTime,
		"planned", a.plannedCount, "added", addedCount, "declined", declinedCount, "required", requiredCount, "overdue", overdueCount,
		"block_time_ms", header.TimeMs-a.committee.TimeMs, "draw_delay", a.drawnAt.Sub(time.UnixMilli(int64(header.TimeMs))), "demoted", header.Demoted.Count(),
		"silent", a.plan.Silent.Count(), "slow", a.plan.Slow.Count(), "spare", a.plan.SpareCount, "time_limit_ms", a.plan.GetTimeLimitMs())
}
