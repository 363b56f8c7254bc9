package aggregation

import (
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
)

// pendingCheck is a check whose approval is still awaited.
type pendingCheck struct {
	check
	// dueAt is the time at which the approval would arrive if the check took no time.
	dueAt time.Time
	// cohort holds the checks with which this one is compared.
	cohort *cohort
	// remindedAt is zero until the check is late among all.
	remindedAt time.Time
	// startedAt is dueAt, or the time of a later approval of a check that the verifier had to run first.
	startedAt time.Time
	isPlanned bool
}

// deadlines finds the late and the missed checks of one result. A check counts against its verifier only if it is
// late among all checks and among those of its supplier, so that a late push ejects nobody. It has no clock.
type deadlines struct {
	pending []pendingCheck
	getPath func(verifier int) path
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

// newDeadlines awaits the planned checks of a result that was drawn at drawnAt. margin is the least allowance.
func newDeadlines(drawnAt time.Time, planned []check, getPath func(int) path, margin time.Duration) *deadlines {
	paths, allDelays := make([]path, len(planned)), make([]time.Duration, len(planned))
	supplierDelays := map[int][]time.Duration{}
	for index, c := range planned {
		p := getPath(c.verifier)
		paths[index], allDelays[index] = p, p.least
		supplierDelays[p.supplier] = append(supplierDelays[p.supplier], p.least)
	}
	d := &deadlines{getPath: getPath, all: newCohort(drawnAt, allDelays, margin), supplied: map[int]*cohort{}}
	for supplier, delays := range supplierDelays {
		if len(delays) >= minCohortSize {
			d.supplied[supplier] = newCohort(drawnAt, delays, margin)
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
	added := pendingCheck{check: c, dueAt: pushedAt.Add(min(p.most, maxPath)), cohort: d.all, isPlanned: isPlanned}
	added.startedAt = added.dueAt
	if d.supplied[p.supplier] != nil {
		added.cohort = d.supplied[p.supplier]
	}
	d.pending = append(d.pending, added)
}

// countApproval is called for planned checks only, because a faulty verifier can approve any other at once.
func (d *deadlines) countApproval(now time.Time, verifier int) {
	d.all.countApproval(now)
	supplied := d.supplied[d.getPath(verifier).supplier]
	if supplied != nil {
		supplied.countApproval(now)
	}
}

// getAllowance returns the allowance of a check in c. Faulty verifiers can be most of one supplier's, so it is at
// most the time in which a reminder and a pull replace a missing push.
func (d *deadlines) getAllowance(c *cohort) time.Duration {
	maxAllowance := 2*d.all.allowance + pullMargins*d.all.margin
	if !c.hasAllowance() {
		return maxAllowance
	}
	return min(max(c.allowance, d.all.allowance), maxAllowance)
}

// getWaitedShare returns the time since the median approval of the last supplier, as a share of the allowance. It is 0
// until each supplier has one, so that a late push causes no hedge.
func (d *deadlines) getWaitedShare(now time.Time) float64 {
	if !d.all.hasAllowance() {
		return 0
	}
	waited := now.Sub(d.all.medianAt)
	for _, c := range d.supplied {
		if !c.hasAllowance() {
			return 0
		}
		waited = min(waited, now.Sub(c.medianAt))
	}
	return float64(waited) / float64(d.all.allowance)
}

// lateCheck is a check that has exceeded its allowance by delay.
type lateCheck struct {
	check
	delay time.Duration
}

// verdicts is the outcome of one review. Only planned checks count against their verifier, because its supplier
// may not have hedged as this executor did.
type verdicts struct {
	// late holds the planned checks that are late.
	late []lateCheck
	// missing holds the verifiers that have just missed a planned check without working on an earlier one.
	missing bitmap.Bitmap
	// backlogged holds the verifiers that still owe a missed planned check, but have worked on earlier ones.
	backlogged bitmap.Bitmap
	// reminders holds the checks that have just become late among all. Their pushes may be missing.
	reminders []check
}

// review marks the missed checks in t, and removes the approved and the abandoned ones from d. getProgressTime returns
// the time at which a verifier last approved a check that it had to run first. That delays its reminder and its
// ejection, and at most doubles the time until the miss.
func (d *deadlines) review(now time.Time, t *tally, getProgressTime func(verifier int) time.Time) (v verdicts) {
	if !d.all.hasAllowance() {
		return v
	}
	remaining, pullTime := d.pending[:0], pullMargins*d.all.margin
	for _, p := range d.pending {
		if t.isApproved(p.check) || !p.isPlanned && t.hasPassed(p.chunkIndex) {
			continue
		}
		elapsed, allowance := now.Sub(p.dueAt), d.getAllowance(p.cohort)
		if progressAt := getProgressTime(p.verifier); progressAt.After(p.startedAt) && elapsed < maxBacklogMargins*d.all.margin {
			p.startedAt = progressAt
		}
		timeout, hadPullTime := 2*allowance+pullTime, !p.remindedAt.IsZero() && now.Sub(p.remindedAt) >= pullTime
		if elapsed >= 2*timeout && p.startedAt.After(p.dueAt) {
			t.markMissed(p.check)
			if p.isPlanned {
				v.backlogged.Set(p.verifier)
			}
		}
		if now.Sub(p.startedAt) >= timeout && hadPullTime {
			t.markMissed(p.check)
			if p.isPlanned {
				v.missing.Set(p.verifier)
			}
			continue
		}
		if elapsed >= allowance && p.isPlanned {
			v.late = append(v.late, lateCheck{p.check, elapsed - allowance})
		}
		if now.Sub(p.startedAt) >= d.all.allowance && p.remindedAt.IsZero() {
			p.remindedAt = now
			v.reminders = append(v.reminders, p.check)
		}
		remaining = append(remaining, p)
	}
	d.pending = remaining
	return v
}

// isFinished reports whether no review can find another verdict for a result that needs no more approvals.
func (d *deadlines) isFinished() bool { return !d.all.hasAllowance() || len(d.pending) == 0 }
