package sealing

import (
	"time"

	"github.com/remint/remint/internal/bitmap"
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/sampling"
)

// aggregation collects the approvals of one drawn result.
type aggregation struct {
	sealer    *Sealer
	candidate *candidate
	// verified holds the executor quorum, the draw and the sums that have been verified. It is
	// replaced and never modified.
	verified   *protocol.ApprovedResult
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
	// replaced holds the verifiers for whose failure the chunk was widened.
	replaced   bitmap.Bitmap
	isReleased bool
}

// newAggregation reads only the immutable fields of c, so it can run off the event loop.
func newAggregation(s *Sealer, c *candidate, executors []protocol.NodeSignature, draw bls.Signature) *aggregation {
	return &aggregation{
		sealer: s, candidate: c,
		verified: &protocol.ApprovedResult{
			Result: c.result, Executors: executors, Draw: draw, Approvals: make([]protocol.QuorumSignature, len(c.result.Chunks)),
		},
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
		a.releaseVerifiers(chunkIndex)
		a.combineApprovals()
	}
}

func (a *aggregation) getAge() time.Duration { return a.sealer.env.Now().Sub(a.startedAt) }

// recordLatency notes the time of a first-stage approval.
func (a *aggregation) recordLatency(latency time.Duration) {
	if a.isFirstRound {
		a.sealer.aggregator.latencies.addSample(latency)
	}
	if a.firstStageCount++; a.medianTime == 0 && 2*a.firstStageCount >= len(a.chunks)*a.assignment.Stages()[0].SampleSize {
		a.medianTime = max(latency, time.Millisecond)
	}
}
