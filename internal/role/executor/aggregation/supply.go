package aggregation

import "time"

// A supplier counts as slow for slowFactor times its lag, and at most for maxSlowIntervals report intervals.
const slowFactor, maxSlowIntervals = 4, 10

// getSupplierLag returns the time by which the median check of supplier is late among all, or at most 0.
func (d *deadlines) getSupplierLag(now time.Time, supplier int) time.Duration {
	c := d.supplied[supplier]
	if c == nil || c.hasAllowance() || !d.all.hasAllowance() {
		return 0
	}
	return min(now.Sub(c.medianStartAt), d.getAllowance(c)) - d.all.allowance
}

// reviewOwnSupply extends IsSlowSupplier while this executor lags as a supplier.
func (a *Aggregator) reviewOwnSupply(now time.Time) {
	for _, target := range a.listWindow() {
		lag := target.deadlines.getSupplierLag(now, a.env.Self().Index)
		if slowUntil := now.Add(min(slowFactor*lag, maxSlowIntervals*a.interval)); slowUntil.After(a.slowUntil) {
			a.slowUntil = slowUntil
		}
	}
}

// IsSlowSupplier reports whether the checks that this executor supplied were recently later than the others.
func (a *Aggregator) IsSlowSupplier() bool { return a.clock.getTime().Before(a.slowUntil) }
