package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/sampling"
)

// aggregation collects the approvals of one drawn result.
type aggregation struct {
	sealer     *Sealer
	candidate  *candidate
	executors  []protocol.NodeSignature
	draw       bls.Signature
	assignment *sampling.Assignment
	tickets    []protocol.ChunkTicket
	chunks     []chunkApprovals
	// probes holds the demoted verifiers that were asked for the chunk given by getProbeChunk.
	probes bitmap.Bitmap

	isFirstRound bool
	startedAt    time.Time
	// medianTime is the age at which firstStageCount reached half of the first samples, or 0.
	medianTime, roundTrip time.Duration
	firstStageCount       int
	combining             bool
	auditScheduled        bool
	workDigests           []protocol.Hash // Nil until revealed.
}

// chunkApprovals holds the unverified approvals of one chunk.
type chunkApprovals struct {
	// stage is the widest stage that was requested.
	stage     int
	received  []receivedApproval
	approvers bitmap.Bitmap
	passed    bool
	requests  map[int]*request
}

// newAggregation reads only the immutable fields of c, so it can run off the event loop.
func newAggregation(s *Sealer, c *candidate, executors []protocol.NodeSignature, draw bls.Signature) *aggregation {
	return &aggregation{
		sealer: s, candidate: c, executors: executors, draw: draw,
		assignment: s.committee.AssignVerifiers(&c.result.Header, draw),
		tickets:    c.result.MakeTickets(draw),
		chunks:     make([]chunkApprovals, len(c.result.Chunks)),
	}
}

// start sends the first requests. Verifiers answer the first round unasked, and later rounds only
// on request.
func (a *aggregation) start(isFirstRound bool, drawnAt time.Time, early []receivedApproval) {
	s := a.sealer
	a.isFirstRound, a.startedAt, a.roundTrip = isFirstRound, drawnAt, s.estimateRoundTrip()
	if !isFirstRound {
		a.startedAt = s.env.Now()
		s.metrics.laterRounds.Inc()
	}
	for _, received := range early {
		a.addApproval(received.verifier, received.approval)
	}
	if !s.awaitsApprovals(a.candidate) {
		return
	}
	a.reviewChunks()
	if isFirstRound {
		a.probeDemoted()
	}
	a.scheduleReview()
}

func (a *aggregation) addApproval(verifier int, approval *protocol.Approval) {
	chunkIndex, now := approval.ChunkIndex, a.sealer.env.Now()
	if chunkIndex >= len(a.chunks) || a.chunks[chunkIndex].approvers.Has(verifier) {
		return
	}
	chunk, stages, rank := &a.chunks[chunkIndex], a.assignment.Stages(), a.assignment.GetRank(chunkIndex, verifier)
	isProbe := a.probes.Has(verifier) && chunkIndex == a.getProbeChunk(verifier)
	if rank >= stages[chunk.stage].SampleSize && !isProbe {
		return
	}
	chunk.received = append(chunk.received, receivedApproval{verifier: verifier, approval: approval})
	chunk.approvers.Set(verifier)
	if rank < stages[0].SampleSize {
		a.recordLatency(now.Sub(a.startedAt))
	}
	if !chunk.passed && len(chunk.received) >= stages[0].ApprovalCount && a.assignment.IsApproved(chunkIndex, chunk.approvers) {
		chunk.passed = true
		a.combineApprovals()
	}
}

// recordLatency notes the time of a first-stage approval.
func (a *aggregation) recordLatency(latency time.Duration) {
	if a.isFirstRound {
		a.sealer.aggregator.latencies.addSample(latency)
	}
	if a.firstStageCount++; a.medianTime == 0 && 2*a.firstStageCount >= len(a.chunks)*a.assignment.Stages()[0].SampleSize {
		a.medianTime = max(latency, time.Millisecond)
	}
}

// combineApprovals builds and broadcasts the approved result, if every chunk has passed.
func (a *aggregation) combineApprovals() {
	s := a.sealer
	if a.combining || slices.ContainsFunc(a.chunks, func(chunk chunkApprovals) bool { return !chunk.passed }) || !s.awaitsApprovals(a.candidate) {
		return
	}
	a.combining = true
	shares := make([][]bls.Share, len(a.chunks))
	for chunkIndex, chunk := range a.chunks {
		for _, received := range chunk.received {
			shares[chunkIndex] = append(shares[chunkIndex], bls.Share{Index: received.verifier, Signature: received.approval.Signature})
		}
	}
	var approved *protocol.ApprovedResult
	var invalid []int
	s.env.Go(func() { approved, invalid = a.buildApproved(shares) }, func() {
		a.combining = false
		for _, verifier := range invalid {
			s.markFaulty(peer.ID{Role: peer.Verifier, Index: verifier}, "invalid approval")
			a.removeApprover(verifier)
		}
		if approved != nil {
			s.metrics.drawToApproved.Observe(s.env.Now().Sub(a.startedAt))
			s.env.Logger().Debug("approved a result", "height", approved.Result.Header.Height, "chunk_count", len(a.chunks),
				"age", s.env.Now().Sub(a.startedAt), "median_time", a.medianTime)
			if s.awaitsApprovals(a.candidate) {
				s.env.Send(&approvedNotice{Approved: *approved}, s.peers...)
				s.acceptApproved(a.candidate.id, approved)
			}
		} else if len(invalid) > 0 && s.awaitsApprovals(a.candidate) {
			a.reviewChunks()
			a.combineApprovals()
		}
	})
}

// buildApproved runs off the event loop. It verifies the sums of shares with one multi-pairing, and
// bisects each chunk only if that fails. approved is nil if the valid shares do not suffice.
func (a *aggregation) buildApproved(shares [][]bls.Share) (approved *protocol.ApprovedResult, invalid []int) {
	committee := a.sealer.committee
	approved = &protocol.ApprovedResult{
		Result: a.candidate.result, Executors: a.executors, Draw: a.draw, Approvals: make([]protocol.QuorumSignature, len(shares)),
	}
	parallel.ForEach(len(shares), func(chunkIndex int) {
		approval := &approved.Approvals[chunkIndex]
		approval.Signature, approval.Signers = bls.Aggregate(shares[chunkIndex])
	})
	if committee.VerifyApprovedResult(approved) == nil {
		return approved, nil
	}
	chunkInvalid := make([][]int, len(shares))
	parallel.ForEach(len(shares), func(chunkIndex int) {
		approval, statement := &approved.Approvals[chunkIndex], committee.MakeApprovalStatement(a.candidate.id, chunkIndex)
		approval.Signature, approval.Signers, chunkInvalid[chunkIndex] = bls.AggregateValid(committee.VerifierKeys, statement, shares[chunkIndex])
	})
	invalid = slices.Concat(chunkInvalid...)
	for chunkIndex, approval := range approved.Approvals {
		if !a.assignment.IsApproved(chunkIndex, approval.Signers) {
			return nil, invalid
		}
	}
	return approved, invalid
}

// removeApprover discards the approvals of verifier.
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
		chunk.passed = a.assignment.IsApproved(chunkIndex, chunk.approvers)
	}
}
