package aggregation

import "time"

const (
	// The least margin of a report is minMarginPercent of its announced gap.
	minMarginPercent = 80
	// A late report widens the margin for delayLifetime.
	delayLifetime = 16 * time.Second
)

// heartbeat decides when one verifier is silent. Reports from a saturated machine are often late, and a hedge for
// each would add to the load, so the margin is twice the longest recent delay. It has no clock.
type heartbeat struct {
	// The next report is expected by dueAt, and the verifier is silent after silentAt.
	dueAt, silentAt time.Time
	// maxDelay is that of the report at delayedAt.
	maxDelay  time.Duration
	delayedAt time.Time
}

// recordReport notes a report that announces the next one within gap. No delay counts for more than delayLimit.
func (h *heartbeat) recordReport(now time.Time, gap, delayLimit time.Duration) {
	delay := min(now.Sub(h.dueAt), delayLimit)
	if !h.dueAt.IsZero() && (delay >= h.maxDelay || now.Sub(h.delayedAt) > delayLifetime) {
		h.maxDelay, h.delayedAt = delay, now
	}
	h.dueAt = now.Add(gap)
	h.silentAt = h.dueAt.Add(max(gap*minMarginPercent/100, 2*h.maxDelay))
}
