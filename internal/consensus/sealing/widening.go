package sealing

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	latencySampleCount = 512
	initialTimeout     = 500 * time.Millisecond
	minTimeout         = 150 * time.Millisecond
	maxTimeout         = 10 * time.Second
	// widenedHeights is the number of lowest unsealed heights at which timeouts act. Under overload
	// the backlog above them causes no requests.
	widenedHeights = 32
	// maxDeferCount bounds the postponements of a timeout, which faulty verifiers can provoke.
	maxDeferCount = 3
	// maxAnswerRate is the assumed probability that a verifier which is not silent answers.
	maxAnswerRate = 0.97
	// maxFirstTimeoutStage is the widest stage at a first timeout, about twice the first sample. The
	// overdue verifiers may only lack a supplier, in which case they answer the reminder.
	maxFirstTimeoutStage = 2
	// deviationMargin is the number of standard deviations by which a chosen stage should pass.
	deviationMargin = 1.5
)

// latencyWindow holds the latest times from a draw to a first-stage approval, late ones included.
type latencyWindow struct {
	samples   []time.Duration
	nextIndex int
	timeout   time.Duration // Zero if samples changed.
}

func (w *latencyWindow) addSample(latency time.Duration) {
	if len(w.samples) < latencySampleCount {
		w.samples = append(w.samples, latency)
	} else {
		w.samples[w.nextIndex] = latency
	}
	w.nextIndex, w.timeout = (w.nextIndex+1)%latencySampleCount, 0
}

// getTimeout returns the time after which an approval is overdue. It follows the 60th percentile,
// because a third of the verifiers could raise a higher one by answering just in time.
func (w *latencyWindow) getTimeout() time.Duration {
	if len(w.samples) == 0 {
		return initialTimeout
	}
	if w.timeout == 0 {
		sorted := slices.Clone(w.samples)
		slices.Sort(sorted)
		w.timeout = min(max(2*sorted[len(sorted)*6/10]+minTimeout/3, minTimeout), maxTimeout)
	}
	return w.timeout
}

// requestInitialStage widens a chunk at the draw if its first stage has too many suspected
// verifiers. It then also asks those, so that one whose supplier has failed pulls the chunk.
func (a *aggregation) requestInitialStage(chunkIndex int) {
	chunk, first := &a.chunks[chunkIndex], a.assignment.Stages()[0]
	suspected := slices.DeleteFunc(a.assignment.GetSample(chunkIndex, 0), func(verifier int) bool {
		return chunk.approvers.Has(verifier) || !a.sealer.silence.isSuspected(verifier)
	})
	if len(suspected) > first.SampleSize-first.ApprovalCount && a.isAmongLowest() {
		a.setStage(chunkIndex, a.selectStage(chunkIndex, 0, maxAnswerRate))
	}
	if !a.isFirstRound {
		a.requestApprovals(chunkIndex, 0)
	} else if chunk.stage > 0 {
		a.sendRequests(chunkIndex, suspected)
		a.requestApprovals(chunkIndex, first.SampleSize)
	}
}

// replaceApprovals widens, without waiting for a timeout, each chunk that lost invalid approvals.
func (a *aggregation) replaceApprovals() {
	answerRate := a.estimateAnswerRate()
	for chunkIndex := range a.chunks {
		if !a.chunks[chunkIndex].passed {
			a.setStage(chunkIndex, a.selectStage(chunkIndex, 0, answerRate))
			a.requestApprovals(chunkIndex, 0)
		}
	}
}

func (a *aggregation) isAmongLowest() bool {
	return a.candidate.result.Header.Height <= a.sealer.getSealedHeight()+widenedHeights
}

// handleTimeout reminds or widens every chunk that has not passed. It stays scheduled for as long
// as the result awaits approvals, because a passed chunk can still lose an invalid approval.
func (a *aggregation) handleTimeout() {
	s := a.sealer
	if !s.awaitsApprovals(a.candidate) {
		return
	}
	timeout := s.aggregator.latencies.getTimeout()
	if !a.isAmongLowest() {
		s.env.After(minTimeout, a.handleTimeout)
		return
	}
	// Approvals that are still arriving mean that the verifiers are slow rather than silent.
	if a.deferCount < maxDeferCount && s.env.Now().Sub(a.lastApprovalAt) < timeout/6 {
		a.deferCount++
		s.env.After(timeout/6, a.handleTimeout)
		return
	}
	answerRate := a.estimateAnswerRate()
	for chunkIndex := range a.chunks {
		if chunk := &a.chunks[chunkIndex]; !chunk.passed {
			a.retryChunk(chunkIndex, answerRate)
		}
	}
	a.timeoutCount, a.deferCount = a.timeoutCount+1, 0
	// A requested verifier must also pull the chunk, so it gets more time than a supplied one.
	s.env.After(computeBackoff(timeout*3/2, a.timeoutCount-1, maxRetryDelay), a.handleTimeout)
}

// retryChunk widens a chunk if most of its sample has answered. Otherwise the cause is probably
// overload or missing data, which more verifiers would worsen, so the first timeouts only remind
// and later ones add one stage each.
func (a *aggregation) retryChunk(chunkIndex int, answerRate float64) {
	const reminderOnlyTimeouts = 2
	chunk := &a.chunks[chunkIndex]
	sampleSize := a.assignment.Stages()[chunk.stage].SampleSize
	if answerRate >= 0.5 && 3*len(chunk.received) >= sampleSize {
		stage := a.selectStage(chunkIndex, sampleSize, answerRate)
		if a.timeoutCount == 0 {
			stage = min(stage, max(maxFirstTimeoutStage, chunk.stage+1))
		}
		a.setStage(chunkIndex, stage)
	} else if a.timeoutCount >= reminderOnlyTimeouts {
		a.setStage(chunkIndex, min(chunk.stage+1, len(a.assignment.Stages())-1))
	}
	a.requestApprovals(chunkIndex, 0)
}

// estimateAnswerRate returns the share of first-stage approvals that arrived, in all chunks, from
// verifiers that are not suspected.
func (a *aggregation) estimateAnswerRate() float64 {
	expectedCount, answerCount := 0, 0
	for chunkIndex, chunk := range a.chunks {
		for _, verifier := range a.assignment.GetSample(chunkIndex, 0) {
			if chunk.approvers.Has(verifier) {
				answerCount++
				expectedCount++
			} else if !a.sealer.silence.isSuspected(verifier) {
				expectedCount++
			}
		}
	}
	return min(float64(answerCount)/float64(max(expectedCount, 1)), maxAnswerRate)
}

// selectStage returns the first wider stage of a chunk that is likely to pass, if the missing
// approvals below overdueRank never come and the other verifiers answer at answerRate.
func (a *aggregation) selectStage(chunkIndex, overdueRank int, answerRate float64) int {
	chunk, stages := &a.chunks[chunkIndex], a.assignment.Stages()
	lastStage := len(stages) - 1
	for stage := chunk.stage + 1; stage < lastStage; stage++ {
		var approvalCount, pendingCount float64
		for rank, verifier := range a.assignment.GetSample(chunkIndex, stage) {
			if chunk.approvers.Has(verifier) {
				approvalCount++
			} else if rank >= overdueRank && !a.sealer.silence.isSuspected(verifier) {
				pendingCount++
			}
		}
		deviation := math.Sqrt(pendingCount * answerRate * (1 - answerRate))
		if approvalCount+pendingCount*answerRate-deviationMargin*deviation >= float64(stages[stage].ApprovalCount) {
			return stage
		}
	}
	return lastStage
}

func (a *aggregation) setStage(chunkIndex, stage int) {
	if chunk := &a.chunks[chunkIndex]; stage > chunk.stage {
		chunk.stage = stage
		a.sealer.metrics.widenedChunks.WithLabelValues(strconv.Itoa(stage)).Inc()
	}
}

// requestApprovals asks the chunk's sample, from firstRank on, for the approvals that are missing.
func (a *aggregation) requestApprovals(chunkIndex, firstRank int) {
	chunk := &a.chunks[chunkIndex]
	a.sendRequests(chunkIndex, slices.DeleteFunc(a.assignment.GetSample(chunkIndex, chunk.stage)[firstRank:], chunk.approvers.Has))
}

func (a *aggregation) sendRequests(chunkIndex int, verifiers []int) {
	if len(verifiers) == 0 {
		return
	}
	recipients := make([]peer.ID, len(verifiers))
	for index, verifier := range verifiers {
		recipients[index] = peer.ID{Role: peer.Verifier, Index: verifier}
	}
	a.sealer.metrics.verifyRequests.Add(float64(len(recipients)))
	a.sealer.env.Send(&protocol.VerifyRequest{Ticket: a.tickets[chunkIndex]}, recipients...)
}

// getProbeChunk is the same on every aggregator, so that their probes cost one execution.
func (a *aggregation) getProbeChunk(verifier int) int { return verifier % len(a.chunks) }

func (a *aggregation) probeDemoted() {
	for _, verifier := range a.sealer.silence.takeDueProbes(a.candidate.result.Header.Demoted) {
		a.probes.Set(verifier)
		a.sendRequests(a.getProbeChunk(verifier), []int{verifier})
	}
}
