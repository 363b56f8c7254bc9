package sealing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// A reminder is due at 1.5 times the median time of the aggregation plus reminderMargin.
	reminderMargin = 30 * time.Millisecond
	// An acknowledgement is due after 1.25 round trips plus acknowledgementMargin, and no sooner than
	// the median time, up to maxAcknowledgementPace.
	acknowledgementMargin  = 50 * time.Millisecond
	maxAcknowledgementPace = 300 * time.Millisecond
	// minWorkTimeout covers a pull from a failed supplier, a second pull, and the queue that a loss of
	// machines causes.
	minWorkTimeout = 1500 * time.Millisecond
	minRepeatDelay = 600 * time.Millisecond
	// minOutageTimeout applies until half of the first approvals have arrived. The cause is then
	// overload, missing data or this node's own connection, which more verifiers would not help.
	minOutageTimeout = 3 * time.Second
)

// request is this node's request for one approval.
type request struct {
	sentAt, repeatAt time.Time
	sendCount        int
	isAcknowledged   bool
}

// requestTimeouts holds the times after a request at which its acknowledgement and its approval are
// overdue.
type requestTimeouts struct{ acknowledgement, work time.Duration }

// isOverdue is false for nil, which stands for a verifier that was not asked.
func (r *request) isOverdue(now time.Time, timeouts requestTimeouts) bool {
	return r != nil && (now.Sub(r.sentAt) >= timeouts.work || !r.isAcknowledged && now.Sub(r.sentAt) >= timeouts.acknowledgement)
}

// computeTimeouts follows the median time of this aggregation, which a faulty third cannot raise
// and which, unlike the node's earlier samples, reflects a load step at once.
func (a *aggregation) computeTimeouts() requestTimeouts {
	if a.medianTime == 0 {
		timeout := max(minOutageTimeout, 3*a.sealer.aggregator.latencies.getTimeout())
		return requestTimeouts{timeout, timeout}
	}
	acknowledgement := max(a.roundTrip*5/4+acknowledgementMargin, min(a.medianTime, maxAcknowledgementPace))
	// The share of the age keeps a node that loses its connections from widening through all stages.
	acknowledgement = max(acknowledgement, a.sealer.env.Now().Sub(a.startedAt)/3)
	return requestTimeouts{acknowledgement, max(minWorkTimeout, 2*a.medianTime, acknowledgement)}
}

// isReminderDue is always true in later rounds, because verifiers answer only the first one unasked.
func (a *aggregation) isReminderDue() bool {
	age := a.sealer.env.Now().Sub(a.startedAt)
	if a.medianTime == 0 {
		return !a.isFirstRound || age >= a.sealer.aggregator.latencies.getTimeout()
	}
	return !a.isFirstRound || age >= a.medianTime*3/2+reminderMargin
}

// remindVerifiers asks the first sample for its missing approvals, and repeats earlier requests.
func (a *aggregation) remindVerifiers(chunkIndex int) {
	chunk, now := &a.chunks[chunkIndex], a.sealer.env.Now()
	var due []int
	for rank, verifier := range a.assignment.GetSample(chunkIndex, chunk.stage) {
		r := chunk.requests[verifier]
		if !chunk.approvers.Has(verifier) && (r == nil && rank < a.assignment.Stages()[0].SampleSize || r != nil && !now.Before(r.repeatAt)) {
			due = append(due, verifier)
		}
	}
	a.sendRequests(chunkIndex, due)
}

// remindSuspects asks the suspects of the first sample without waiting for the reminder's time.
func (a *aggregation) remindSuspects(chunkIndex int) {
	chunk := &a.chunks[chunkIndex]
	a.sendRequests(chunkIndex, slices.DeleteFunc(a.assignment.GetSample(chunkIndex, 0), func(verifier int) bool {
		return chunk.approvers.Has(verifier) || chunk.requests[verifier] != nil || !a.sealer.silence.isSuspected(verifier)
	}))
}

func (a *aggregation) sendRequests(chunkIndex int, verifiers []int) {
	if len(verifiers) == 0 {
		return
	}
	chunk, now := &a.chunks[chunkIndex], a.sealer.env.Now()
	if chunk.requests == nil {
		chunk.requests = map[int]*request{}
	}
	recipients := make([]peer.ID, len(verifiers))
	for index, verifier := range verifiers {
		if chunk.requests[verifier] == nil {
			chunk.requests[verifier] = &request{sentAt: now}
		}
		r := chunk.requests[verifier]
		r.repeatAt = now.Add(computeBackoff(minRepeatDelay, r.sendCount, maxRetryDelay))
		r.sendCount++
		recipients[index] = peer.ID{Role: peer.Verifier, Index: verifier}
	}
	a.sealer.metrics.verifyRequests.Add(float64(len(recipients)))
	a.sealer.env.Send(&protocol.VerifyRequest{Ticket: a.tickets[chunkIndex]}, recipients...)
}

func (a *aggregator) handleAcknowledgement(sender peer.ID, message *protocol.VerifyAcknowledgement) {
	if target := a.aggregations[message.ResultID]; target != nil && message.ChunkIndex < len(target.chunks) {
		if r := target.chunks[message.ChunkIndex].requests[sender.Index]; r != nil {
			r.isAcknowledged = true
		}
	}
}

// getProbeChunk is the same on every aggregator, so that their probes cost one execution.
func (a *aggregation) getProbeChunk(verifier int) int { return verifier % len(a.chunks) }

func (a *aggregation) probeDemoted() {
	for _, verifier := range a.sealer.silence.takeDueProbes(a.candidate.result.Header.Demoted) {
		a.probes.Set(verifier)
		a.sendRequests(a.getProbeChunk(verifier), []int{verifier})
	}
}
