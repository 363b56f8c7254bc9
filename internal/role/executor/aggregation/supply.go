package aggregation

import "time"

// A supplier counts as slow for slowFactor times its lag, and at most for maxSlowIntervals report intervals.
const slowFactor, maxSlowIntervals = 4, 10

// getReminderDelay returns the time after which a check in c is reminded, which makes its verifier pull. A supplier whose
// approvals keep arriving has its remaining pushes in a queue, and a pull would only send them twice.
func (d *deadlines) getReminderDelay(now time.Time, c *cohort) time.Duration {
	if !c.hasAllowance() && now.Sub(c.progressAt) >= c.margin {
		return d.all.allowance
	}
	return d.getAllowance(c)
}

// inheritProgress counts the approvals of each supplier's pushes for earlier as progress, because they precede those of d.
func (d *deadlines) inheritProgress(earlier *deadlines) {
	for supplier, c := range d.supplied {
		if other := earlier.supplied[supplier]; other != nil && other.progressAt.After(c.progressAt) {
			c.progressAt = other.progressAt
		}
	}
}

// getSupplierLag returns the time by which the median check of supplier is late among all, or at most 0.
func (d *deadlines) getSupplierLag(now time.Time, supplier int) time.Duration {
	c := d.supplied[supplier]
	if c == nil || c.hasAllowance() || !d.all.hasAllowance() {
		return 0
	}
	return min(now.Sub(c.medianStartAt), d.getAllowance(c)) - d.all.allowance
}

// reviewSuppliers updates the progress of all suppliers, and the lag of this one.
func (a *Aggregator) reviewSuppliers(now time.Time) {
	window := a.listWindow()
	for index, target := range window {
		if index > 0 {
			target.deadlines.inheritProgress(window[index-1].deadlines)
		}
		lag := target.deadlines.getSupplierLag(now, a.env.Self().Index)
		if slowUntil := now.Add(min(slowFactor*lag, maxSlowIntervals*a.interval)); slowUntil.After(a.slowUntil) {
			a.slowUntil = slowUntil
		}
	}
}

// IsSlowSupplier reports whether the checks that this executor supplied were recently later than the others.
func (a *Aggregator) IsSlowSupplier() bool { return a.clock.getTime().Before(a.slowUntil) }
