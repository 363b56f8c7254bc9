package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// ticksPerInterval sets the resolution of the waves' timeouts.
	ticksPerInterval = 8
	// maxRepeatCount is the number of repeated requests after which the verifiers of the lowest unsealed
	// height are overdue although hardly any has answered.
	maxRepeatCount = 7
)

// wave is the verifiers that were asked at one time.
type wave struct {
	// startAge is the tickAge of the aggregation at that time.
	startAge time.Duration
	// asked is indexed by chunk.
	asked []bitmap.Bitmap
	// timeoutPercent scales the timeout of the pushes, which is shorter than that of requests.
	timeoutPercent int
	isOverdue      bool
}

// countApproval measures the progress of the pushes. A faulty third can neither advance nor delay the
// median of a large result. It may hold half of a small one, so a quarter gives a first estimate.
func (a *aggregation) countApproval() {
	switch a.approvalCount++; {
	case a.hasMedian:
	case 2*a.approvalCount >= a.plannedCount:
		a.medianTime, a.hasMedian = a.getAge(), true
	case 4*a.approvalCount >= a.plannedCount && a.medianTime == 0:
		a.medianTime = 2*a.getAge() + a.interval
		a.scheduleWidening()
	}
}

// getAnswerTimeout returns the time in which a working verifier approves or declines a push. It is unknown
// while hardly anyone answers, because the cause is then not the verifiers.
func (a *aggregation) getAnswerTimeout() (timeout time.Duration, isKnown bool) {
	if !a.hasMedian && a.medianTime == 0 {
		return maxRepeatCount * a.getRepeatInterval(a.intake), a.intake.height == a.sealer.GetSealedHeight()+1
	}
	timeout = 2*max(a.medianTime, time.Duration(a.plan.DelayMs)*time.Millisecond) + time.Duration(a.plan.ToleranceMs)*time.Millisecond
	return min(max(timeout, a.interval*3/4), a.medianTime+a.getMaxTimeout()), true
}

// isReminderDue reports whether the pushes to the verifiers that have not answered are probably missing. If hardly
// any has answered, a backlog is the more likely cause, unless all lower heights were sealed at the draw.
func (a *aggregation) isReminderDue() bool {
	if a.medianTime > 0 {
		return a.tickAge >= max(a.medianTime*3/2, a.interval/2)
	}
	return a.isLowestAtDraw && a.tickAge >= a.interval/2+2*time.Duration(a.plan.DelayMs)*time.Millisecond
}

func (a *aggregation) scheduleTick() {
	delay := min(max(a.interval/ticksPerInterval, a.tickAge/(2*ticksPerInterval)), a.interval)
	a.env.After(delay, func() {
		a.tickAge += delay
		a.handleTick()
	})
}

// handleTick runs until the height is sealed and every wave is scored.
func (a *aggregation) handleTick() {
	if a.aggregations[a.resultID] != a || len(a.waves) == 0 && !a.sealer.IsPending(a.intake.height) {
		return
	}
	a.scheduleTick()
	a.loadPlan()
	if timeout, isKnown := a.getAnswerTimeout(); isKnown {
		a.waves = slices.DeleteFunc(a.waves, func(w *wave) bool { return a.advanceWave(w, timeout*time.Duration(w.timeoutPercent)/100) })
	}
	if !a.isReminded && a.isReminderDue() {
		a.isReminded = true
		a.sendReminders()
	} else if a.tickAge-a.repeatAge >= a.getRepeatInterval(a.intake) && a.isActive() {
		a.repeatRequests()
	}
	a.combineApprovals() // The result may not have been open when its chunks passed.
	a.widenChunks()
}

// advanceWave marks the missing verifiers of w as overdue after timeout, and scores them after twice that.
func (a *aggregation) advanceWave(w *wave, timeout time.Duration) (isScored bool) {
	age := a.tickAge - w.startAge
	if isScored = w.isOverdue && age >= 2*timeout; isScored && a.hasMedian {
		a.scoreVerifiers(w)
	}
	if !w.isOverdue && age >= timeout {
		w.isOverdue = true
		for chunkIndex, asked := range w.asked {
			chunk := &a.chunks[chunkIndex]
			if chunk.hasPassed && chunk.added == nil {
				asked = nil // They have delayed nothing.
			} else if w.timeoutPercent != requiredTimeoutPercent {
				asked = asked.Without(chunk.required)
			}
			w.asked[chunkIndex] = asked.Without(chunk.approvers).Without(chunk.declined)
			chunk.overdue = chunk.overdue.Union(w.asked[chunkIndex])
		}
	}
	return isScored
}

// scoreVerifiers judges the overdue verifiers of w, apart from those that executors skip by now. One is
// silent if it has still answered nothing, and otherwise late.
func (a *aggregation) scoreVerifiers(w *wave) {
	var approvers, answering, overdue bitmap.Bitmap
	for chunkIndex, chunk := range a.chunks {
		approvers, answering, overdue = approvers.Union(chunk.approvers), answering.Union(chunk.listAnswering()), overdue.Union(w.asked[chunkIndex])
	}
	overdue = overdue.Without(a.silent)
	a.tracker.RecordAnswers(approvers, overdue, overdue.Without(answering))
}
