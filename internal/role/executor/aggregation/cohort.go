package aggregation

import (
	"slices"
	"time"
)

// cohort derives an allowance from the median approval of some planned checks of one result. It has no clock.
type cohort struct {
	// margin is the least allowance.
	margin time.Duration
	// medianStartAt is the time at which half of the approvals would arrive if checks took no time.
	medianStartAt time.Time
	// medianAt is the time at which they did.
	medianAt                    time.Time
	plannedCount, approvedCount int
	// allowance is the time that a check may take, with its wait in the verifier's queue. It is 0 until it is known.
	allowance time.Duration
}

// newCohort awaits one check for each of delays, which are the least network delays from drawnAt. It sorts them.
func newCohort(drawnAt time.Time, delays []time.Duration, margin time.Duration) *cohort {
	slices.Sort(delays)
	return &cohort{margin: margin, medianStartAt: drawnAt.Add(delays[(len(delays)-1)/2]), plannedCount: len(delays)}
}

// countApproval sets the allowance at the median approval.
func (c *cohort) countApproval(now time.Time) {
	c.approvedCount++
	if 2*c.approvedCount >= c.plannedCount {
		c.setAllowance(now)
	}
}

// handleStall accepts a quarter of the approvals in place of the median, because most of a small sample may be faulty.
func (c *cohort) handleStall(now time.Time) {
	if 4*c.approvedCount >= c.plannedCount {
		c.setAllowance(now)
	}
}

func (c *cohort) setAllowance(medianAt time.Time) {
	if !c.hasAllowance() {
		c.medianAt = medianAt
		c.allowance = 2*c.getMedianDelay() + c.margin
	}
}

func (c *cohort) hasAllowance() bool { return c.allowance > 0 }

// getMedianDelay returns the time of the median check without its path: its push, its wait and its run.
func (c *cohort) getMedianDelay() time.Duration { return max(c.medianAt.Sub(c.medianStartAt), 0) }
