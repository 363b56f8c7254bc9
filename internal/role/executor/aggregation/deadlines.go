package aggregation

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxPath bounds the network delay that a verifier can claim. No round trip on Earth is much longer.
	maxPath = 400 * time.Millisecond
	// An excuse delays a miss by at most maxExcuseMargins margins.
	maxExcuseMargins = 20
)

// pendingCheck is a check whose approval is still awaited.
type pendingCheck struct {
	check
	// dueAt is the time at which the approval would arrive if the check took no time.
	dueAt             time.Time
	isPlanned, isLate bool
}

// deadlines finds the late and the missed checks of one result. It has no clock.
type deadlines struct {
	pending []pendingCheck
	getPath func(verifier int) path
	// margin is the least allowance.
	margin time.Duration
	// medianStartAt is the time at which half of the planned approvals would arrive if checks took no time.
	medianStartAt time.Time
	// approvedCount of the plannedCount planned checks are approved.
	plannedCount, approvedCount int
	// allowance is the time that a check may take, with its wait in the verifier's queue. It is 0 until it is known.
	allowance time.Duration
}

// path is the network delay of a check. It lies between least and most, because executors draw at different times.
type path struct{ least, most time.Duration }

// newDeadlines awaits the planned checks of a result that was drawn at drawnAt.
func newDeadlines(drawnAt time.Time, planned []check, getPath func(verifier int) path, margin time.Duration) *deadlines {
	d := &deadlines{
		pending: make([]pendingCheck, len(planned)), getPath: getPath, margin: margin, plannedCount: len(planned),
	}
	delays := make([]time.Duration, len(planned))
	for index, c := range planned {
		checkPath := getPath(c.verifier)
		delays[index] = checkPath.least
		d.pending[index] = pendingCheck{check: c, dueAt: drawnAt.Add(min(checkPath.most, maxPath)), isPlanned: true}
	}
	slices.Sort(delays)
	d.medianStartAt = drawnAt.Add(delays[(len(delays)-1)/2])
	return d
}

// addHedge awaits a check that its supplier pushes at about now.
func (d *deadlines) addHedge(now time.Time, c check) {
	d.pending = append(d.pending, pendingCheck{check: c, dueAt: now.Add(min(d.getPath(c.verifier).most, maxPath))})
}

// countApproval is called for planned checks only, because a faulty verifier can approve any other at once. It sets the
// allowance at their median, which a faulty third can neither cause nor prevent.
func (d *deadlines) countApproval(now time.Time) {
	d.approvedCount++
	if 2*d.approvedCount >= d.plannedCount {
		d.setAllowance(now)
	}
}

// handleStall accepts a quarter of the approvals in place of the median, because most of a small sample may be faulty.
func (d *deadlines) handleStall(now time.Time) {
	if 4*d.approvedCount >= d.plannedCount {
		d.setAllowance(now)
	}
}

func (d *deadlines) setAllowance(medianAt time.Time) {
	if !d.hasAllowance() {
		d.allowance = 2*max(medianAt.Sub(d.medianStartAt), 0) + d.margin
	}
}

func (d *deadlines) hasAllowance() bool { return d.allowance > 0 }

// getTimeout returns the time after its dueAt at which a check is missed.
func (d *deadlines) getTimeout() time.Duration { return 2 * d.allowance }

// lag is a planned check of verifier that is late.
type lag struct {
	verifier int
	dueAt    time.Time
}

// verdicts is the outcome of one review. Only planned checks count against their verifier, because its supplier
// may not have hedged as this executor did.
type verdicts struct {
	lags []lag
	// missing holds the verifiers that have just missed a planned check.
	missing bitmap.Bitmap
	// reminders holds the checks that have just become late. Their pushes may be missing.
	reminders []check
}

// review removes the approved and the missed checks from d, and marks the latter in t. isExcused reports whether
// a verifier that exceeds timeout gets more time.
func (d *deadlines) review(now time.Time, t *tally, isExcused func(verifier int, timeout time.Duration) bool) (v verdicts) {
	if !d.hasAllowance() {
		return v
	}
	remaining, timeout := d.pending[:0], d.getTimeout()
	for _, p := range d.pending {
		elapsed := now.Sub(p.dueAt)
		switch {
		case t.isApproved(p.check) || !p.isPlanned && t.hasPassed(p.chunkIndex):
			continue
		case elapsed >= timeout+maxExcuseMargins*d.margin, elapsed >= timeout && !isExcused(p.verifier, timeout):
			t.markMissed(p.check)
			if p.isPlanned {
				v.missing.Set(p.verifier)
			}
			continue
		case elapsed >= d.allowance:
			if p.isPlanned {
				v.lags = append(v.lags, lag{p.verifier, p.dueAt})
			}
			if !p.isLate {
				v.reminders = append(v.reminders, p.check)
			}
			p.isLate = true
		}
		remaining = append(remaining, p)
	}
	d.pending = remaining
	return v
}

// isFinished reports whether no review can find another verdict for a result that needs no more approvals.
func (d *deadlines) isFinished() bool { return !d.hasAllowance() || len(d.pending) == 0 }
