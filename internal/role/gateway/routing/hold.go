package routing

import (
	"math"
	"time"
)

const (
	maxHoldSteps = 64
	// maxLeakShare is the number of copies that a hold may miss, for each transaction that has no earlier claim.
	// minProvenShare is the same number for the proven copies that must have needed the hold.
	maxLeakShare   = 0.06
	minProvenShare = maxLeakShare / 8
	// holdMemorySteps is the time with traffic in which the counts decay by a factor e. A stall of admission, which a
	// burst follows, therefore keeps the hold.
	holdMemorySteps = 100
	// Without proven copies, at most trialShare of the transactions are trials, after a burst of maxTrialCredit.
	// That burst covers the wide-area delay in which a busy gateway gets its first proofs.
	trialShare, maxTrialCredit = 0.001, 256
)

// noticeHistogram counts copies by the steps from their claims to their notices.
type noticeHistogram [maxHoldSteps]float64

// countHoldSteps returns the length of the shortest hold that would have missed at most maxMissedCount copies, or one.
func (h *noticeHistogram) countHoldSteps(maxMissedCount float64) int {
	missedCount := 0.0
	for index := maxHoldSteps - 1; index >= 0; index-- {
		if missedCount += h[index]; missedCount > max(maxMissedCount, 1) {
			return index + 1
		}
	}
	return 0
}

// holdEstimator finds the time for which a new transaction waits for the notice of an earlier claim. That is 0 without
// copies, and about the delay between two gateways if they get their copies at the same moment.
//
// Every node that sees a request or its batch can backdate claims of its transactions. So only a notice that precedes
// the request proves a copy, and the hold never exceeds what such notices have needed. The others only make a few
// transactions, the trials, wait long enough for that proof.
type holdEstimator struct {
	// duration, and the trialDuration that all notices ask for, are multiples of step.
	step, duration, trialDuration time.Duration
	// proven counts the part of reported whose notices preceded the request.
	reported, proven noticeHistogram
	// originalCount counts the sent transactions without a notice.
	originalCount float64
	trialCredit   float64
}

func (h *holdEstimator) getMaxHold() time.Duration { return maxHoldSteps * h.step }

func (h *holdEstimator) recordSent(count int) {
	h.originalCount += float64(count)
	h.addTrialCredit(trialShare * float64(count))
}

func (h *holdEstimator) addTrialCredit(credit float64) {
	h.trialCredit = min(h.trialCredit+credit, maxTrialCredit)
}

// startTrial reports whether a transaction that has been held for heldTime continues as a trial.
func (h *holdEstimator) startTrial(heldTime time.Duration) bool {
	if heldTime >= h.trialDuration || h.trialCredit < 1 {
		return false
	}
	h.trialCredit--
	return true
}

// recordCopy takes the first notice of t. It ignores one for which no hold would have waited.
func (h *holdEstimator) recordCopy(noticeDelay time.Duration, t *Transaction) {
	if noticeDelay >= h.getMaxHold() {
		return
	}
	h.reported[noticeDelay/h.step]++
	if t.isSent {
		h.originalCount = max(h.originalCount-1, 0)
		return
	}
	if h.proven[noticeDelay/h.step]++; t.isTrial {
		// Trials multiply if the share of copies needs a hold, even after false notices have used up the credit.
		h.addTrialCredit(1 / maxLeakShare)
	}
}

func (h *holdEstimator) updateHold(elapsed time.Duration) {
	decay := math.Exp(-float64(elapsed) / float64(holdMemorySteps*h.step))
	h.originalCount *= decay
	for index := range maxHoldSteps {
		h.reported[index] *= decay
		h.proven[index] *= decay
	}
	h.trialDuration = time.Duration(h.reported.countHoldSteps(maxLeakShare*h.originalCount)) * h.step
	h.duration = min(h.trialDuration, time.Duration(h.proven.countHoldSteps(minProvenShare*h.originalCount))*h.step)
}
