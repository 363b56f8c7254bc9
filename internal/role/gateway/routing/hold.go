package routing

import (
	"math"
	"time"
)

const (
	maxHoldSteps = 64
	// maxLeakShare is the number of copies that a hold may miss, for each transaction that has no earlier claim.
	maxLeakShare = 0.06
	// holdMemorySteps is the time with traffic in which the counts decay by a factor e. A stall of admission, which a
	// burst follows, therefore keeps the hold.
	holdMemorySteps = 100
)

// holdEstimator finds the time for which a new transaction waits for the notice of an earlier claim. That is 0 without
// copies, and about the delay between two gateways if they get their copies at the same moment.
type holdEstimator struct {
	// duration is a multiple of step.
	step, duration time.Duration
	// copyCounts is indexed by the steps from a claim to its notice, and originalCount counts the other transactions
	// once they are sent.
	copyCounts    [maxHoldSteps]float64
	originalCount float64
}

func (h *holdEstimator) getMaxHold() time.Duration { return maxHoldSteps * h.step }

func (h *holdEstimator) recordSent(count int) { h.originalCount += float64(count) }

// recordCopy ignores a notice for which no hold would have waited.
func (h *holdEstimator) recordCopy(noticeDelay time.Duration, isSent bool) {
	if noticeDelay < h.getMaxHold() {
		h.copyCounts[noticeDelay/h.step]++
		if isSent {
			h.originalCount = max(h.originalCount-1, 0)
		}
	}
}

// updateHold selects the shortest hold that would have missed at most maxLeakShare, or else less than one copy.
func (h *holdEstimator) updateHold(elapsed time.Duration) {
	decay := math.Exp(-float64(elapsed) / float64(holdMemorySteps*h.step))
	h.originalCount, h.duration = h.originalCount*decay, 0
	missedCount := 0.0
	for index := maxHoldSteps - 1; index >= 0; index-- {
		h.copyCounts[index] *= decay
		if missedCount += h.copyCounts[index]; h.duration == 0 && missedCount > max(maxLeakShare*h.originalCount, 1) {
			h.duration = time.Duration(index+1) * h.step
		}
	}
}
