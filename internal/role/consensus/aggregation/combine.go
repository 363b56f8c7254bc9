package aggregation

import (
	"slices"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/parallel"
	"github.com/remint/remint/internal/runtime/trace"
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
	if a.isCombining || !a.isOpen() {
		return
	}
	batch := a.selectBatch()
	if len(batch) == 0 {
		return
	}
	a.isCombining = true
	verified := a.verified
	var invalid []int
	a.env.Go(func() { verified, invalid = a.verifyBatch(verified, batch) }, func() {
		a.isCombining, a.verified = false, verified
		for _, verifier := range invalid {
			a.sealer.MarkFaulty(peer.ID{Role: peer.Verifier, Index: verifier}, "invalid approval")
			a.removeApprover(verifier)
		}
		if verified.IsComplete() {
			a.drawToApproved.Observe(a.getAge())
			trace.Record(a.env, trace.Approved, a.intake.height)
		}
		if a.sealer.PublishApprovals(verified); len(invalid) > 0 {
			a.replaceOverdue()
		}
		a.combineApprovals()
	})
}

// selectBatch returns the chunks to verify now, or nil.
func (a *aggregation) selectBatch() (batch []chunkShares) {
	openCount := a.countOpenChunks()
	for chunkIndex := range a.chunks {
		if a.chunks[chunkIndex].hasPassed && !a.verified.HasApproval(chunkIndex) {
			batch = append(batch, chunkShares{chunkIndex: chunkIndex})
		}
	}
	if openCount > 0 && len(batch) < max(openCount, minPartialChunks) {
		return nil
	}
	for index := range batch {
		for _, received := range a.chunks[batch[index].chunkIndex].received {
			share := bls.Share{Index: received.Verifier, Signature: received.Signature, Hint: received.Hint}
			batch[index].shares = append(batch[index].shares, share)
		}
	}
	return batch
}

// verifyBatch runs off the event loop, and returns verified with the chunks of batch whose valid shares
// suffice. It checks their sums with one multi-pairing, and bisects each chunk only if that fails.
func (a *aggregation) verifyBatch(verified *protocol.ApprovedResult, batch []chunkShares) (_ *protocol.ApprovedResult, invalid []int) {
	committee, extended := a.committee, *verified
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
		approval, statement := &extended.Approvals[chunkIndex], committee.MakeApprovalStatement(a.resultID, chunkIndex)
		approval.Signature, approval.Signers, chunkInvalid[index] = bls.AggregateValid(committee.VerifierKeys, statement, batch[index].shares)
		if !a.assignment.IsApproved(chunkIndex, approval.Signers) {
			*approval = protocol.QuorumSignature{}
		}
	})
	return &extended, slices.Concat(chunkInvalid...)
}

// removeApprover discards the approvals of verifier. A chunk with a verified sum stays passed.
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
		chunk.hasPassed = a.verified.HasApproval(chunkIndex) || a.assignment.IsApproved(chunkIndex, chunk.approvers)
	}
}
