package routing

import (
	"math"
	"time"
)

const (
	maxHoldSteps = 64
	// maxLeakShare is the number of copies that a hold may miss, for each transaction that has no earlier claim.
	maxLeakShare = 0.1
	// holdMemorySteps is the time in which the counts decay by a factor e.
	holdMemorySteps = 100
)

// holdEstimator finds the time for which a new transaction waits for the notice of an earlier claim. That is 0 without
// copies, and about the delay between two gateways if they get their copies at the same moment.
type holdEstimator struct {
	// duration is a multiple of step.
	step, duration time.Duration
	// copyCounts is indexed by the steps from a claim to its notice, and originalCount counts the other claims.
	copyCounts    [maxHoldSteps]float64
	originalCount float64
	updatedAt     time.Time
}

func (h *holdEstimator) getMaxHold() time.Duration { return maxHoldSteps * h.step }

func (h *holdEstimator) recordClaims(count int) { h.originalCount += float64(count) }

// recordCopy ignores a notice for which no hold would have waited.
func (h *holdEstimator) recordCopy(noticeDelay time.Duration) {
	if noticeDelay < h.getMaxHold() {
		h.copyCounts[noticeDelay/h.step]++
		h.originalCount = max(h.originalCount-1, 0)
	}
}

// updateHold selects the shortest hold that would have missed at most maxLeakShare, or else less than one copy.
func (h *holdEstimator) updateHold(now time.Time) {
	decay := math.Exp(-float64(now.Sub(h.updatedAt).Abs()) / float64(holdMemorySteps*h.step))
	h.originalCount, h.updatedAt, h.duration = h.originalCount*decay, now, 0
	missedCount := 0.0
	for index := maxHoldSteps - 1; index >= 0; index-- {
		h.copyCounts[index] *= decay
		if missedCount += h.copyCounts[index]; h.duration == 0 && missedCount > max(maxLeakShare*h.originalCount, 1) {
			h.duration = time.Duration(index+1) * h.step
		}
	}
}
