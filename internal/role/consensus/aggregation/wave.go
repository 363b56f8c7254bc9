package aggregation

import (
	"time"

	"github.com/remint/remint/internal/protocol/bitmap"
)

// maxRepeatCount is the number of timeouts after which a wave of the lowest unsealed height is overdue
// although hardly any of it has answered.
const maxRepeatCount = 7

// minWidespreadCount is more verifiers than one failed machine has in a small result.
const minWidespreadCount = 8

// wave is the verifiers that were asked at one time, in all chunks of a result.
type wave struct {
	startedAt                      time.Time
	size, answerCount, repeatCount int
	// isPrompt means that half answered within a report interval.
	isPrompt, isReminded, isOverdue bool
	// cancelTimer is nil until the wave has a deadline.
	cancelTimer func()
}

// countAnswer derives the deadlines of w from its own progress. A faulty third can neither advance nor
// delay the median of a large wave. It may hold half of a small one, so a quarter sets a first deadline.
func (a *aggregation) countAnswer(w *wave) {
	elapsed := a.env.Now().Sub(w.startedAt)
	switch w.answerCount++; w.answerCount {
	case (w.size + 1) / 2:
		a.setDeadline(w, 3*elapsed)
		if w == a.firstWave {
			a.env.After(max(elapsed, minTimeoutIntervals*a.interval), a.scoreVerifiers)
		}
		w.isPrompt = elapsed < a.interval
		a.env.After(max(min(elapsed, a.interval), a.interval*3/4-elapsed), func() { a.replaceStragglers(w) })
	case (w.size + 3) / 4:
		a.setDeadline(w, 7*elapsed)
	}
}

func (a *aggregation) setDeadline(w *wave, delay time.Duration) {
	if w.cancelTimer != nil {
		w.cancelTimer()
	}
	timeout := a.getTimeout(a.intake)
	w.cancelTimer = a.env.After(min(max(delay, timeout), 3*timeout), func() {
		w.isOverdue = true
		a.replaceOverdue()
	})
}

// handleTimeout repeats the requests for as long as the result awaits approvals.
func (a *aggregation) handleTimeout() {
	if !a.sealer.IsPending(a.intake.height) {
		return
	}
	if a.env.After(a.getTimeout(a.intake), a.handleTimeout); !a.isActive() {
		return
	}
	a.combineApprovals() // The result may not have been open when its chunks passed.
	w := a.wave
	if w.repeatCount++; w.cancelTimer == nil && w.repeatCount > maxRepeatCount && a.intake.height == a.sealer.GetSealedHeight()+1 {
		w.isOverdue = true
	}
	if a.replaceOverdue(); a.wave == w {
		a.repeatRequests(w == a.firstWave && 4*w.answerCount >= w.size)
	}
}

func (a *aggregation) isActive() bool {
	return a.intake.height <= a.sealer.GetSealedHeight()+activeHeights && a.isOpen()
}

// scoreVerifiers judges the planned verifiers. One misses if it has delayed a chunk, has still not
// answered, and is not skipped by now. Near capacity, a late wave shows nothing about its verifiers.
func (a *aggregation) scoreVerifiers() {
	var answered, missed bitmap.Bitmap
	skipped := a.listSkipped()
	a.loadPlan()
	for _, chunk := range a.chunks {
		answered = answered.Union(chunk.approvers)
		for verifier := range chunk.planned.All() {
			if (!chunk.hasPassed || chunk.added != nil) && !chunk.approvers.Has(verifier) && !skipped.Has(verifier) {
				missed.Set(verifier)
			}
		}
	}
	if isWidespread := missed.Count() > max(answered.Count()/8, minWidespreadCount); a.firstWave.isPrompt || isWidespread && a.hasIdleCapacity() {
		a.tracker.RecordAnswers(answered, missed, isWidespread)
	}
}
