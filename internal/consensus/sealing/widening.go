package sealing

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/remint/remint/internal/peer"
)

const (
	// widenedHeights is the number of lowest unsealed heights at which timeouts act. Under overload
	// the backlog above them causes no requests.
	widenedHeights = 32
	// The interval between reviews grows with the age of an aggregation, between these bounds.
	minReviewInterval = 20 * time.Millisecond
	maxReviewInterval = time.Second
	// minAnswerRate is the rate with a faulty third. A lower one is not the verifiers' doing.
	minAnswerRate = 2.0 / 3
	// deviationMargin is the number of standard deviations by which a chosen stage should pass.
	deviationMargin = 1.5
	// maxSuspectedStage is the widest stage that absences alone justify. Busy verifiers are absent
	// too, so a wider one would add load, make more of them absent, and widen further.
	maxSuspectedStage = 1
	// spareApprovals is the number of approvals requested beyond a stage's threshold, so that the
	// slowest verifiers do not delay the chunk.
	spareApprovals = 2
)

// failureRule selects the verifiers whose approvals an aggregator no longer expects: the overdue
// ones, those known to be silent or faulty, and optionally those that are only absent from recent
// results.
type failureRule struct {
	timeouts         requestTimeouts
	includesSuspects bool
}

func (a *aggregation) hasFailed(verifier int, r *request, rule failureRule) bool {
	s := a.sealer
	isConfirmed := s.silence.isSilent(verifier) || s.faulty[peer.ID{Role: peer.Verifier, Index: verifier}]
	return r.isOverdue(s.env.Now(), rule.timeouts) || s.silence.isSuspected(verifier) && (isConfirmed || rule.includesSuspects)
}

// scheduleReview runs reviewChunks for as long as the result awaits approvals, because a passed
// chunk can still lose an invalid approval.
func (a *aggregation) scheduleReview() {
	age := a.sealer.env.Now().Sub(a.startedAt)
	a.sealer.env.After(min(max(age/16, minReviewInterval), maxReviewInterval), func() {
		if a.sealer.awaitsApprovals(a.candidate) {
			a.reviewChunks()
			a.scheduleReview()
		}
	})
}

// reviewChunks sends the due reminders, and widens each chunk that cannot pass otherwise. A verifier
// that acknowledges a reminder is busy or lacks data, and replacing it would only add load.
func (a *aggregation) reviewChunks() {
	if a.candidate.result.Header.Height > a.sealer.getSealedHeight()+widenedHeights {
		return
	}
	isReminderDue, confirmed := a.isReminderDue(), failureRule{timeouts: a.computeTimeouts()}
	suspected := failureRule{timeouts: confirmed.timeouts, includesSuspects: true}
	for chunkIndex := range a.chunks {
		if a.chunks[chunkIndex].passed {
			continue
		}
		if isReminderDue {
			a.remindVerifiers(chunkIndex)
		}
		if !a.canPass(chunkIndex, confirmed) {
			a.widenChunk(chunkIndex, confirmed, len(a.assignment.Stages())-1)
		} else if !a.canPass(chunkIndex, suspected) {
			a.remindSuspects(chunkIndex)
			a.widenChunk(chunkIndex, suspected, min(maxSuspectedStage, len(a.assignment.Stages())-1))
		}
	}
}

// splitSample returns the number of approvals in a stage that have arrived or are still expected,
// and the verifiers of the stage that have not been asked.
func (a *aggregation) splitSample(chunkIndex, stage int, rule failureRule) (expectedCount int, unasked []int) {
	chunk := &a.chunks[chunkIndex]
	for rank, verifier := range a.assignment.GetSample(chunkIndex, stage) {
		switch r := chunk.requests[verifier]; {
		case chunk.approvers.Has(verifier):
			expectedCount++
		case r == nil && rank >= a.assignment.Stages()[0].SampleSize:
			unasked = append(unasked, verifier)
		case !a.hasFailed(verifier, r, rule):
			expectedCount++
		}
	}
	return expectedCount, unasked
}

// canPass reports whether the expected approvals satisfy one of the stages reached so far.
func (a *aggregation) canPass(chunkIndex int, rule failureRule) bool {
	for stage := range a.chunks[chunkIndex].stage + 1 {
		if expectedCount, _ := a.splitSample(chunkIndex, stage, rule); expectedCount >= a.assignment.Stages()[stage].ApprovalCount {
			return true
		}
	}
	return false
}

// widenChunk moves a chunk to the first stage up to maxStage that is likely to pass, and asks only
// as many of its verifiers as that takes. If it reaches the last stage without one, it asks all.
func (a *aggregation) widenChunk(chunkIndex int, rule failureRule, maxStage int) {
	stages, answerRate := a.assignment.Stages(), a.estimateAnswerRate(rule.timeouts)
	for stage := a.chunks[chunkIndex].stage; stage <= maxStage; stage++ {
		expectedCount, unasked := a.splitSample(chunkIndex, stage, rule)
		missingCount := stages[stage].ApprovalCount - expectedCount
		usable := slices.DeleteFunc(slices.Clone(unasked), a.sealer.silence.isSuspected)
		if computeRequestCount(missingCount, answerRate) <= len(usable) {
			unasked = usable[:min(len(usable), computeRequestCount(missingCount+spareApprovals, answerRate))]
		} else if stage < len(stages)-1 || rule.includesSuspects {
			continue
		}
		a.setStage(chunkIndex, stage)
		a.sendRequests(chunkIndex, unasked)
		return
	}
}

// computeRequestCount returns the number of requests that very likely yield approvalCount approvals.
func computeRequestCount(approvalCount int, answerRate float64) int {
	for requestCount := max(approvalCount, 0); ; requestCount++ {
		mean := float64(requestCount) * answerRate
		if mean-deviationMargin*math.Sqrt(mean*(1-answerRate)) >= float64(approvalCount) {
			return requestCount
		}
	}
}

// estimateAnswerRate returns the share of the unsuspected first-stage verifiers, in all chunks,
// that are not overdue.
func (a *aggregation) estimateAnswerRate(timeouts requestTimeouts) float64 {
	verifierCount, overdueCount, now := 0, 0, a.sealer.env.Now()
	for chunkIndex, chunk := range a.chunks {
		for _, verifier := range a.assignment.GetSample(chunkIndex, 0) {
			if a.sealer.silence.isSuspected(verifier) {
				continue
			}
			if verifierCount++; !chunk.approvers.Has(verifier) && chunk.requests[verifier].isOverdue(now, timeouts) {
				overdueCount++
			}
		}
	}
	return max(1-float64(overdueCount)/float64(max(verifierCount, 1)), minAnswerRate)
}

func (a *aggregation) setStage(chunkIndex, stage int) {
	if chunk := &a.chunks[chunkIndex]; stage > chunk.stage {
		chunk.stage = stage
		a.sealer.env.Logger().Debug("widening a sample", "height", a.candidate.result.Header.Height, "chunk", chunkIndex, "stage", stage,
			"approval_count", len(chunk.received), "age", a.sealer.env.Now().Sub(a.startedAt), "median_time", a.medianTime)
		a.sealer.metrics.widenedChunks.WithLabelValues(strconv.Itoa(stage)).Inc()
	}
}
