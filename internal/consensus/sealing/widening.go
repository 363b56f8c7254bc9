package sealing

import (
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/remint/remint/internal/bitmap"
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
	// deviationMargin is the number of standard deviations by which the requested approvals should suffice.
	deviationMargin = 1.5
	// spareApprovals is the number of approvals requested beyond a stage's threshold, so that the
	// slowest verifiers do not delay the chunk.
	spareApprovals = 2
)

// hasFailed reports whether the approval of verifier is no longer expected. r may be nil.
func (a *aggregation) hasFailed(verifier int, r *request, timeouts requestTimeouts) bool {
	return r.isOverdue(a.sealer.env.Now(), timeouts) || a.sealer.silence.isExcluded(verifier)
}

// scheduleReview runs reviewChunks for as long as the result awaits approvals, because a passed
// chunk can still lose an invalid approval, and until the late verifiers are released.
func (a *aggregation) scheduleReview() {
	s := a.sealer
	s.env.After(min(max(a.getAge()/16, minReviewInterval), maxReviewInterval), func() {
		isOpen := s.awaitsApprovals(a.candidate)
		if isOpen {
			a.reviewChunks()
		}
		for chunkIndex := range a.chunks {
			if !isOpen || a.chunks[chunkIndex].passed {
				a.releaseVerifiers(chunkIndex)
			}
		}
		if isOpen || a.getAge() < minReleaseAge {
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
	isReminderDue, timeouts := a.isReminderDue(), a.computeTimeouts()
	for chunkIndex := range a.chunks {
		if a.chunks[chunkIndex].passed {
			continue
		}
		if isReminderDue {
			a.remindVerifiers(chunkIndex)
		} else {
			a.remindSuspects(chunkIndex)
		}
		if !a.canPass(chunkIndex, timeouts) {
			a.widenChunk(chunkIndex, timeouts)
		}
	}
}

// sampleSplit divides the verifiers of a stage.
type sampleSplit struct {
	// expectedCount is the number of approvals that have arrived or are still expected.
	expectedCount   int
	failed, unasked []int
}

func (a *aggregation) splitSample(chunkIndex, stage int, timeouts requestTimeouts) (split sampleSplit) {
	chunk := &a.chunks[chunkIndex]
	for rank, verifier := range a.assignment.GetSample(chunkIndex, stage) {
		switch r := chunk.requests[verifier]; {
		case chunk.approvers.Has(verifier):
			split.expectedCount++
		case r == nil && rank >= a.assignment.Stages()[0].SampleSize:
			split.unasked = append(split.unasked, verifier)
		case a.hasFailed(verifier, r, timeouts):
			split.failed = append(split.failed, verifier)
		default:
			split.expectedCount++
		}
	}
	return split
}

// canPass reports whether the expected approvals satisfy one of the stages reached so far.
func (a *aggregation) canPass(chunkIndex int, timeouts requestTimeouts) bool {
	for stage := range a.chunks[chunkIndex].stage + 1 {
		if a.splitSample(chunkIndex, stage, timeouts).expectedCount >= a.assignment.Stages()[stage].ApprovalCount {
			return true
		}
	}
	return false
}

// widenChunk moves a chunk to the first stage that more likely passes than not, and asks only as
// many of its verifiers as that takes. A stage that fails wastes no work, because the stages are
// nested. If it reaches the last stage without one, it asks all.
func (a *aggregation) widenChunk(chunkIndex int, timeouts requestTimeouts) {
	chunk, stages, answerRate := &a.chunks[chunkIndex], a.assignment.Stages(), a.estimateAnswerRate(timeouts)
	for stage := chunk.stage; stage < len(stages); stage++ {
		split := a.splitSample(chunkIndex, stage, timeouts)
		missingCount := stages[stage].ApprovalCount - split.expectedCount
		usable := slices.DeleteFunc(slices.Clone(split.unasked), a.sealer.silence.isExcluded)
		if float64(missingCount) <= float64(len(usable))*answerRate {
			split.unasked = usable[:min(len(usable), computeRequestCount(missingCount+spareApprovals, answerRate))]
		} else if stage < len(stages)-1 {
			continue
		}
		chunk.replaced = chunk.replaced.Union(bitmap.New(split.failed...))
		a.setStage(chunkIndex, stage)
		a.sendRequests(chunkIndex, split.unasked)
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

// estimateAnswerRate returns the share of the first-stage verifiers, in all chunks, that are not
// overdue. Those that are excluded do not count.
func (a *aggregation) estimateAnswerRate(timeouts requestTimeouts) float64 {
	verifierCount, overdueCount, now := 0, 0, a.sealer.env.Now()
	for chunkIndex, chunk := range a.chunks {
		for _, verifier := range a.assignment.GetSample(chunkIndex, 0) {
			if a.sealer.silence.isExcluded(verifier) {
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
			"approval_count", len(chunk.received), "age", a.getAge(), "median_time", a.medianTime)
		a.sealer.metrics.widenedChunks.WithLabelValues(strconv.Itoa(stage)).Inc()
	}
}
