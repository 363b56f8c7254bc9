package aggregation

import "time"

const (
	// A supplier counts as slow for slowFactor times its lag, and at most for maxSlowIntervals report intervals.
	slowFactor, maxSlowIntervals = 4, 2
	// A supplier without any approval has quartileFactor times the first quartile of all checks, and two margins.
	quartileFactor = 3
	// Earlier results excuse a supplier for two allowances and maxQueueMargins margins, because a faulty one can lag on purpose.
	maxQueueMargins = 20
)

// reviewSupplier decides whether the verifiers of supplier pull the chunks that it owes, and returns the time by which
// its median check is late, or at most 0. Before queuedUntil, it may still be sending earlier results.
//
// A supplier that has stopped is bypassed at once. One that works through a backlog is bypassed only within the
// budget, because each pull is a second copy of a queued push.
func (a *aggregation) reviewSupplier(now time.Time, supplier int, queuedUntil time.Time, typical reference) time.Duration {
	d, c := a.deadlines, a.deadlines.supplied[supplier]
	if c == nil || c.hasMedian() {
		return 0
	}
	elapsed, allowance := now.Sub(c.startAt), d.getAllowance()
	if quartileAt := d.all.quartileAt; c.approvedCount == 0 && !quartileAt.IsZero() {
		// The missing checks delay the median of this result, or prevent it.
		allowance = quartileFactor*max(quartileAt.Sub(d.all.startAt), 0) + 2*d.margin
	} else if !d.all.hasMedian() {
		return 0
	}
	waitedShare := float64(elapsed) / float64(allowance)
	hasStopped := now.After(queuedUntil) && (c.approvedCount == 0 || waitedShare >= 2) || elapsed >= 2*allowance+maxQueueMargins*d.margin
	// A pull costs no check, so its load is that of the suppliers, which shows in the median checks.
	load := float64(max(typical.delay, d.all.getMedianDelay())) / float64(typical.interval)
	if !c.isBypassed() && waitedShare >= 1 && (hasStopped || a.budget.spend(c.plannedCount-c.approvedCount, a.tally, load, waitedShare)) {
		c.bypassedAt, c.hasStopped = now, hasStopped
	}
	return min(elapsed-allowance, allowance+pullMargins*d.margin)
}

// reviewSuppliers reviews every supplier of window, and extends IsSlowSupplier while this executor lags.
func (a *Aggregator) reviewSuppliers(now time.Time, window []*aggregation) {
	queuedUntil := make([]time.Time, len(a.config.Committee.Executors))
	for _, target := range window {
		for supplier := range queuedUntil {
			c := target.deadlines.supplied[supplier]
			if c == nil {
				continue
			}
			lag := target.reviewSupplier(now, supplier, queuedUntil[supplier], a.assessment.reference)
			switch {
			case c.hasStopped:
				queuedUntil[supplier] = time.Time{}
			case c.hasMedian() && !c.isBypassed():
				queuedUntil[supplier] = c.medianAt.Add(target.deadlines.getAllowance())
			default:
				queuedUntil[supplier] = now
			}
			slowUntil := now.Add(min(slowFactor*lag, maxSlowIntervals*a.interval))
			if supplier == a.env.Self().Index && slowUntil.After(a.slowUntil) {
				a.slowUntil = slowUntil
			}
		}
	}
}

// IsSlowSupplier reports whether the checks that this executor supplied were recently later than the others.
func (a *Aggregator) IsSlowSupplier() bool { return a.clock.getTime().Before(a.slowUntil) }
