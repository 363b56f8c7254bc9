package aggregation

import (
	"slices"
	"time"
)

// cohort times the median approval of some planned checks of one result. It has no clock.
type cohort struct {
	// startAt is the time at which half of the approvals would arrive if checks took no time.
	startAt time.Time
	// medianAt is the time at which they did, without the checks of failed verifiers, and quartileAt that of a quarter
	// of all. Each is zero before.
	quartileAt, medianAt                     time.Time
	plannedCount, failedCount, approvedCount int
	// bypassedAt, unless it is zero, is the time at which the verifiers were asked to pull what their supplier owes.
	bypassedAt time.Time
	// hasStopped means that the supplier was not working on earlier results then.
	hasStopped bool
}

// newCohort awaits one check for each of delays, which are the least network delays from drawnAt. It sorts them.
func newCohort(drawnAt time.Time, delays []time.Duration) *cohort {
	slices.Sort(delays)
	return &cohort{startAt: drawnAt.Add(delays[(len(delays)-1)/2]), plannedCount: len(delays)}
}

// updateMedian sets medianAt once 1/divisor of the checks are approved.
func (c *cohort) updateMedian(now time.Time, divisor int) {
	if c.quartileAt.IsZero() && 4*c.approvedCount >= c.plannedCount {
		c.quartileAt = now
	}
	if !c.hasMedian() && c.approvedCount > 0 && divisor*c.approvedCount >= c.plannedCount-min(c.failedCount, c.plannedCount/3) {
		c.medianAt = now
	}
}

func (c *cohort) hasMedian() bool { return !c.medianAt.IsZero() }

func (c *cohort) isBypassed() bool { return !c.bypassedAt.IsZero() }

// getMedianDelay returns the time of the median check without its path: its push, its wait and its run.
func (c *cohort) getMedianDelay() time.Duration { return max(c.medianAt.Sub(c.startAt), 0) }

// getSuppliedAt returns the time by which most checks had or will have their chunk, or zero while the pushes may be
// queued. A pull takes at most pullTime.
func (c *cohort) getSuppliedAt(pullTime time.Duration) time.Time {
	if c.hasMedian() || !c.isBypassed() {
		return c.medianAt
	}
	return c.bypassedAt.Add(pullTime)
}
