package aggregation

import (
	"cmp"
	"slices"
	"time"

	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// maxPath bounds the network delay that a verifier can claim. No round trip on Earth is much longer.
	maxPath = 400 * time.Millisecond
	// A late check has one allowance and pullMargins margins in which to pull its chunk, before it is missed.
	pullMargins = 4
	// The median of fewer than minCohortSize checks says more about their verifiers than about their supplier.
	minCohortSize = 8
	// A verifier's earlier checks delay its ejection by at most maxBacklogMargins margins, which exceeds what gateways admit.
	maxBacklogMargins = 80
	// A late check is replaced at once if its verifier has approved nothing for progressMargins margins.
	progressMargins = 40
)

// pendingCheck is a check whose approval is still awaited.
type pendingCheck struct {
	check
	// dueAt is the time at which the approval would arrive if the check took no time.
	dueAt time.Time
	// cohort holds the checks of the same supplier, or else all.
	cohort *cohort
	// progressAt is the time of the latest approval of a check that the verifier had to run first.
	progressAt, remindedAt time.Time
	// workTime is that of the verifier at the first review, at reviewedAt.
	workTime   time.Duration
	reviewedAt time.Time
	isPlanned  bool
}

// deadlines finds the late and the missed checks of one result. The time of a check starts when its supplier has
// delivered most of its pushes, so a queued push causes no pull and makes nobody late. It has no clock.
type deadlines struct {
	pending []pendingCheck
	getPath func(verifier int) path
	// margin is the least allowance.
	margin time.Duration
	// all holds every planned check. A faulty third can neither cause nor prevent its median.
	all *cohort
	// supplied holds the planned checks of each supplier that has at least minCohortSize.
	supplied map[int]*cohort
}

// path is the network delay of a check. It lies between least and most, because executors draw at different times.
type path struct {
	supplier    int
	least, most time.Duration
}

// newDeadlines awaits the planned checks of a result that was drawn at drawnAt.
func newDeadlines(drawnAt time.Time, planned []check, getPath func(int) path, margin time.Duration) *deadlines {
	paths, allDelays := make([]path, len(planned)), make([]time.Duration, len(planned))
	supplierDelays := map[int][]time.Duration{}
	for index, c := range planned {
		p := getPath(c.verifier)
		paths[index], allDelays[index] = p, p.least
		supplierDelays[p.supplier] = append(supplierDelays[p.supplier], p.least)
	}
	d := &deadlines{getPath: getPath, margin: margin, all: newCohort(drawnAt, allDelays), supplied: map[int]*cohort{}}
	for supplier, delays := range supplierDelays {
		if len(delays) >= minCohortSize {
			d.supplied[supplier] = newCohort(drawnAt, delays)
		}
	}
	for index, c := range planned {
		d.addPending(drawnAt, c, paths[index], true)
	}
	return d
}

// addHedge awaits a check that its supplier pushes at about now.
func (d *deadlines) addHedge(now time.Time, c check) {
	d.addPending(now, c, d.getPath(c.verifier), false)
}

func (d *deadlines) addPending(pushedAt time.Time, c check, p path, isPlanned bool) {
	dueAt := pushedAt.Add(min(p.most, maxPath))
	d.pending = append(d.pending, pendingCheck{check: c, dueAt: dueAt, cohort: cmp.Or(d.supplied[p.supplier], d.all), isPlanned: isPlanned})
}

// countApproval is called for planned checks only, because a faulty verifier can approve any other at once.
func (d *deadlines) countApproval(now time.Time, verifier int) {
	for _, c := range []*cohort{d.all, d.supplied[d.getPath(verifier).supplier]} {
		if c != nil {
			c.approvedCount++
			c.updateMedian(now, 2)
		}
	}
}

// excludeFailed lets the medians await no check of the verifiers in failed.
func (d *deadlines) excludeFailed(now time.Time, t *tally, failed bitmap.Bitmap) {
	failedCounts := map[*cohort]int{}
	for _, p := range d.pending {
		if p.isPlanned && failed.Has(p.verifier) && !t.isApproved(p.check) {
			failedCounts[d.all]++
			if p.cohort != d.all {
				failedCounts[p.cohort]++
			}
		}
	}
	for c, count := range failedCounts {
		c.failedCount = count
		c.updateMedian(now, 2)
	}
}

// getAllowance returns the time that a check may take, with its wait in the verifier's queue.
func (d *deadlines) getAllowance() time.Duration { return 2*d.all.getMedianDelay() + d.margin }

// getWaitedShare returns the time since the median approval of the last supplier, as a share of the allowance. It is 0
// until each supplier has one, so that a late push causes no hedge.
func (d *deadlines) getWaitedShare(now time.Time) float64 {
	if !d.all.hasMedian() {
		return 0
	}
	waited := now.Sub(d.all.medianAt)
	for _, c := range d.supplied {
		suppliedAt := c.getSuppliedAt(d.getAllowance())
		if suppliedAt.IsZero() {
			return 0
		}
		waited = min(waited, now.Sub(suppliedAt))
	}
	return float64(waited) / float64(d.getAllowance())
}

// getDueTime returns the dueAt of p, delayed by the lag of its supplier, or zero while its push may be queued.
func (d *deadlines) getDueTime(p *pendingCheck) time.Time {
	suppliedAt := p.cohort.getSuppliedAt(d.getAllowance())
	if suppliedAt.IsZero() || !d.all.hasMedian() {
		return time.Time{}
	}
	if !p.isPlanned {
		return slices.MaxFunc([]time.Time{p.dueAt, suppliedAt}, time.Time.Compare)
	}
	// The last push of a supplier leaves later than its median one.
	lag := max(suppliedAt.Sub(p.cohort.startAt)-d.all.getMedianDelay(), 0)
	return p.dueAt.Add(lag + min(lag, d.getAllowance()))
}

// lateCheck is a check that has exceeded its allowance by delay.
type lateCheck struct {
	check
	delay time.Duration
	// idleTime is its wait without the time of the checks that the verifier has approved meanwhile.
	idleTime time.Duration
}

// verdicts is the outcome of one review. Only planned checks count against their verifier, because its supplier
// may not have hedged as this executor did.
type verdicts struct {
	// late holds the planned checks that are late.
	late []lateCheck
	// idle holds the verifiers that are idle although they owe a late planned check.
	idle bitmap.Bitmap
	// missing holds the verifiers that have just missed a planned check without working on an earlier one.
	missing bitmap.Bitmap
	// reminders holds the checks whose pushes may be missing.
	reminders []check
}

// review marks the missed checks in t, and removes the approved and the abandoned ones from d. A verifier's
// approvals of the checks up to height, which it has to run first, delay its reminder and its miss.
func (d *deadlines) review(now time.Time, t *tally, height uint64, records []verifierRecord) (v verdicts) {
	allowance, pullTime := d.getAllowance(), pullMargins*d.margin
	d.pending = slices.DeleteFunc(d.pending, func(p pendingCheck) bool {
		return t.isApproved(p.check) || !p.isPlanned && t.hasPassed(p.chunkIndex)
	})
	remaining := d.pending[:0]
	for _, p := range d.pending {
		dueAt, record := d.getDueTime(&p), &records[p.verifier]
		if p.reviewedAt.IsZero() {
			p.reviewedAt, p.workTime = now, record.workTime
		}
		if progressAt := record.getProgressTime(height); progressAt.After(p.progressAt) && now.Sub(p.dueAt) < maxBacklogMargins*d.margin {
			p.progressAt = progressAt
		}
		var elapsed, idle time.Duration
		if !dueAt.IsZero() {
			elapsed = now.Sub(dueAt)
			idle = min(elapsed, now.Sub(p.progressAt))
		}
		if !p.isPlanned && !p.remindedAt.IsZero() && elapsed < maxBacklogMargins*d.margin {
			idle = min(idle, elapsed-(record.workTime-p.workTime)) // A hedge may run after later checks.
		}
		isSkipped := !p.isPlanned && !dueAt.IsZero() && record.hasSkipped(height, dueAt.Add(d.margin))
		switch {
		case p.remindedAt.IsZero() && (idle >= allowance || isSkipped || p.cohort.isBypassed()):
			p.remindedAt, v.reminders = now, append(v.reminders, p.check)
		case idle >= 2*allowance+pullTime && now.Sub(p.remindedAt) >= pullTime:
			if t.markMissed(p.check); p.isPlanned {
				v.missing.Set(p.verifier)
			}
			continue
		}
		if elapsed >= allowance && p.isPlanned {
			idleTime := min(elapsed, now.Sub(p.reviewedAt)) - (record.workTime - p.workTime)
			v.late = append(v.late, lateCheck{p.check, elapsed - allowance, idleTime})
			if idleTime >= allowance+max(allowance-d.margin, d.margin)+record.backlog { // It has had the time for a pull.
				v.idle.Set(p.verifier)
			}
			if now.Sub(record.approvedAt) >= progressMargins*d.margin {
				t.markMissed(p.check)
			}
		}
		remaining = append(remaining, p)
	}
	d.pending = remaining
	return v
}

// isFinished reports whether no review can find another verdict for a result that needs no more approvals.
func (d *deadlines) isFinished() bool { return !d.all.hasMedian() || len(d.pending) == 0 }
