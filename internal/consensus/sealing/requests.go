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
	// The work timeout is also workTimeoutFactor times the median time. If even the median verifier
	// has a queue, replacements would only lengthen all queues.
	workTimeoutFactor = 6
	// minReleaseAge keeps releases out of the normal path, where a late verifier has already started.
	minReleaseAge  = 250 * time.Millisecond
	minRepeatDelay = 600 * time.Millisecond
	// minOutageTimeout applies until half of the first approvals have arrived. The cause is then
	// overload, missing data or this node's own connection, which more verifiers would not help.
	minOutageTimeout = 3 * time.Second
	// In first samples of at most maxSmallSampleSize verifiers in all, a quarter of the approvals rules
	// out an outage. A faulty third holds over half of a sample of 26 in 1 of 40 draws, and of 130 in 1 of 30,000.
	maxSmallSampleSize = 128
	// The acknowledgement and work timeouts last at least these numbers of block intervals. A network
	// with rare blocks gains little from a fast replacement, and may have no spare CPU for it.
	acknowledgementIntervals, workIntervals = 3, 15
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
	blockInterval := time.Duration(a.sealer.committee.Parameters.BlockIntervalMs) * time.Millisecond
	medianTime := a.estimateMedianTime()
	if medianTime == 0 {
		timeout := max(minOutageTimeout, 2*workIntervals*blockInterval, 3*a.sealer.aggregator.latencies.getTimeout())
		return requestTimeouts{timeout, timeout}
	}
	acknowledgement := max(a.roundTrip*5/4+acknowledgementMargin, min(medianTime, maxAcknowledgementPace))
	// The share of the age keeps a node that loses its connections from widening through all stages.
	acknowledgement = max(acknowledgement, a.getAge()/3, acknowledgementIntervals*blockInterval)
	return requestTimeouts{acknowledgement, max(minWorkTimeout, workIntervals*blockInterval, workTimeoutFactor*medianTime, acknowledgement)}
}

// estimateMedianTime returns 0 in an outage. If faulty verifiers may be withholding the median of a
// small sample, the node's earlier approvals stand in for it.
func (a *aggregation) estimateMedianTime() time.Duration {
	sampleSize := len(a.chunks) * a.assignment.Stages()[0].SampleSize
	if a.medianTime == 0 && sampleSize <= maxSmallSampleSize && 4*a.firstStageCount >= sampleSize {
		return a.sealer.aggregator.latencies.getTimeout() / 2
	}
	return a.medianTime
}

// isReminderDue is always true in later rounds, because verifiers answer only the first one unasked.
func (a *aggregation) isReminderDue() bool {
	age := a.getAge()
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

// remindSuspects asks the suspects of the first sample before the reminder's time, if the chunk
// cannot pass without them. Their acknowledgements tell the busy ones from the dead.
func (a *aggregation) remindSuspects(chunkIndex int) {
	chunk, first := &a.chunks[chunkIndex], a.assignment.Stages()[0]
	suspects := slices.DeleteFunc(a.assignment.GetSample(chunkIndex, 0), func(verifier int) bool {
		return chunk.approvers.Has(verifier) || !a.sealer.silence.isSuspected(verifier)
	})
	if first.SampleSize-len(suspects) < first.ApprovalCount {
		a.sendRequests(chunkIndex, slices.DeleteFunc(suspects, func(verifier int) bool { return chunk.requests[verifier] != nil }))
	}
}

// releaseVerifiers tells the verifiers that still owe an approval of a chunk, once, that it is not
// needed. A verifier with a backlog then skips it, so that the slowest machines do the least work.
func (a *aggregation) releaseVerifiers(chunkIndex int) {
	chunk := &a.chunks[chunkIndex]
	if chunk.isReleased || a.getAge() < minReleaseAge || a.candidate.result.Header.Height <= a.sealer.getSealedHeight() {
		return
	}
	chunk.isReleased = true
	var recipients []peer.ID
	for rank, verifier := range a.assignment.GetSample(chunkIndex, chunk.stage) {
		isAwaited := chunk.requests[verifier] != nil || a.isFirstRound && rank < a.assignment.Stages()[0].SampleSize
		if isAwaited && !chunk.approvers.Has(verifier) {
			recipients = append(recipients, peer.ID{Role: peer.Verifier, Index: verifier})
		}
	}
	a.sealer.env.Send(&protocol.VerifyRelease{ChunkReference: protocol.ChunkReference{ResultID: a.candidate.id, ChunkIndex: chunkIndex}}, recipients...)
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
		r.repeatAt = now.Add(minRepeatDelay)
		r.sendCount++
		recipients[index] = peer.ID{Role: peer.Verifier, Index: verifier}
	}
	a.sealer.metrics.verifyRequests.Add(float64(len(recipients)))
	a.sealer.env.Send(&protocol.VerifyRequest{Ticket: a.tickets[chunkIndex]}, recipients...)
}

func (a *aggregator) handleAcknowledgement(sender peer.ID, message *protocol.VerifyAcknowledgement) {
	if target := a.aggregations[message.ResultID]; target != nil && message.ChunkIndex < len(target.chunks) {
		if r := target.chunks[message.ChunkIndex].requests[sender.Index]; r != nil {
			// Only a busy verifier is spared repeats. An unreachable one may return at any time.
			r.isAcknowledged, r.repeatAt = true, a.sealer.env.Now().Add(computeBackoff(minRepeatDelay, r.sendCount-1, maxRetryDelay))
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
