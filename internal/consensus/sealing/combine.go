package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// minPartialChunks is the least number of chunks that are verified before the last one has passed.
// Each batch costs the aggregator and its neighbors about as much as two more chunks.
const minPartialChunks = 3

// chunkShares holds the unverified approvals of a chunk that has passed.
type chunkShares struct {
	chunkIndex int
	shares     []bls.Share
}

// combineApprovals verifies the sums of the chunks that have passed, if they are at least half of the
// unverified ones. The batches therefore halve, and few chunks remain when the last one passes.
func (a *aggregation) combineApprovals() {
	s := a.sealer
	if a.combining || !s.awaitsApprovals(a.candidate) {
		return
	}
	batch := a.selectBatch()
	if len(batch) == 0 {
		return
	}
	a.combining = true
	verified := a.verified
	var invalid []int
	s.env.Go(func() { verified, invalid = a.verifyBatch(verified, batch) }, func() {
		a.combining, a.verified = false, verified
		for _, verifier := range invalid {
			s.markFaulty(peer.ID{Role: peer.Verifier, Index: verifier}, "invalid approval")
			a.removeApprover(verifier)
		}
		if verified.IsComplete() {
			a.publishApproved()
		} else if s.awaitsApprovals(a.candidate) {
			if len(invalid) > 0 {
				a.reviewChunks()
			} else {
				s.env.Send(&approvedNotice{Approved: *verified}, s.committee.ListNeighbors(s.env.Self())...)
			}
			a.combineApprovals()
		}
	})
}

// selectBatch returns the chunks to verify now, or nil.
func (a *aggregation) selectBatch() (batch []chunkShares) {
	openCount := 0
	for chunkIndex := range a.chunks {
		if !a.chunks[chunkIndex].passed {
			openCount++
		} else if !a.verified.HasApproval(chunkIndex) {
			batch = append(batch, chunkShares{chunkIndex: chunkIndex})
		}
	}
	if openCount > 0 && len(batch) < max(openCount, minPartialChunks) {
		return nil
	}
	for index := range batch {
		for _, received := range a.chunks[batch[index].chunkIndex].received {
			share := bls.Share{Index: received.verifier, Signature: received.approval.Signature, Hint: received.approval.Hint}
			batch[index].shares = append(batch[index].shares, share)
		}
	}
	return batch
}

// verifyBatch runs off the event loop, and returns verified with the chunks of batch whose valid shares
// suffice. It checks their sums with one multi-pairing, and bisects each chunk only if that fails.
func (a *aggregation) verifyBatch(verified *protocol.ApprovedResult, batch []chunkShares) (_ *protocol.ApprovedResult, invalid []int) {
	committee, extended := a.sealer.committee, *verified
	extended.Approvals = slices.Clone(verified.Approvals)
	isDecoded := make([]bool, len(batch))
	parallel.ForEach(len(batch), func(index int) {
		approval := &extended.Approvals[batch[index].chunkIndex]
		approval.Signature, approval.Signers = bls.Aggregate(batch[index].shares)
		isDecoded[index] = len(approval.Signers) > 0
	})
	if !slices.Contains(isDecoded, false) {
		if merged, err := committee.MergeApprovals(verified, &extended); err == nil {
			return merged, nil
		}
	}
	chunkInvalid := make([][]int, len(batch))
	parallel.ForEach(len(batch), func(index int) {
		chunkIndex := batch[index].chunkIndex
		approval, statement := &extended.Approvals[chunkIndex], committee.MakeApprovalStatement(a.candidate.id, chunkIndex)
		approval.Signature, approval.Signers, chunkInvalid[index] = bls.AggregateValid(committee.VerifierKeys, statement, batch[index].shares)
		if !a.assignment.IsApproved(chunkIndex, approval.Signers) {
			*approval = protocol.QuorumSignature{}
		}
	})
	return &extended, slices.Concat(chunkInvalid...)
}

// publishApproved broadcasts the complete approved result.
func (a *aggregation) publishApproved() {
	s, age := a.sealer, a.getAge()
	s.metrics.drawToApproved.Observe(age)
	s.env.Logger().Debug("approved a result", "height", a.candidate.result.Header.Height, "chunk_count", len(a.chunks),
		"age", age, "median_time", a.medianTime)
	if s.awaitsApprovals(a.candidate) {
		notice := &approvedNotice{Approved: *a.verified, Late: a.listLateApprovers()}
		s.env.Send(notice, s.peers...)
		s.acceptApproved(a.candidate.id, a.verified, notice.Late)
	}
}

// listLateApprovers returns the verifiers whose approval arrived after the sum of its chunk was formed.
func (a *aggregation) listLateApprovers() (late bitmap.Bitmap) {
	for chunkIndex := range a.chunks {
		for _, received := range a.chunks[chunkIndex].received {
			if !a.verified.Approvals[chunkIndex].Signers.Has(received.verifier) {
				late.Set(received.verifier)
			}
		}
	}
	return late
}

// removeApprover discards the approvals of verifier. A chunk with a verified sum stays passed.
func (a *aggregation) removeApprover(verifier int) {
	for chunkIndex := range a.chunks {
		chunk := &a.chunks[chunkIndex]
		if !chunk.approvers.Has(verifier) {
			continue
		}
		chunk.received = slices.DeleteFunc(chunk.received, func(received receivedApproval) bool { return received.verifier == verifier })
		chunk.approvers = nil
		for _, received := range chunk.received {
			chunk.approvers.Set(received.verifier)
		}
		chunk.passed = a.verified.HasApproval(chunkIndex) || a.assignment.IsApproved(chunkIndex, chunk.approvers)
		if !chunk.passed && chunk.isReleased && a.sealer.awaitsApprovals(a.candidate) {
			a.withdrawRelease(chunkIndex)
		}
	}
}

// withdrawRelease repeats the requests of a chunk that had passed only with an invalid approval.
func (a *aggregation) withdrawRelease(chunkIndex int) {
	chunk := &a.chunks[chunkIndex]
	chunk.isReleased = false
	for _, r := range chunk.requests {
		r.repeatAt = time.Time{}
	}
	a.remindVerifiers(chunkIndex)
}
