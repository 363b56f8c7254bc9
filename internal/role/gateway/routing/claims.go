package routing

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// claimState holds the transactions that other gateways may be routing too.
type claimState struct {
	registrars registrarOrder
	// unsent waits for at most interval.
	unsent   []protocol.Claim
	interval time.Duration
	// current and previous hold each transaction for at least the longest hold. current began at generationAt.
	current, previous map[protocol.ClaimKey]*Transaction
	generationAt      time.Time
	hold              holdEstimator
	// held and trials hold the transactions that wait for notices, and deferred those that another gateway routes. All are
	// in the order of arrival. overdue holds the deferred ones that must be sealed by their dueHeight.
	held, trials, deferred, overdue []*Transaction
	isTickScheduled                 bool
}

// claimTransactions announces transactions, and queues them after the hold.
func (r *Router) claimTransactions(transactions []*Transaction) {
	c, now := &r.claims, r.env.Now()
	if now.Sub(c.generationAt).Abs() >= c.hold.getMaxHold() {
		c.current, c.previous, c.generationAt = make(map[protocol.ClaimKey]*Transaction, len(c.current)), c.current, now
	}
	// The random part breaks ties between coarse clocks.
	timeNs := uint64(now.UnixNano()) + r.env.Random().Uint64N(uint64(time.Microsecond))
	for _, t := range transactions {
		claim := protocol.MakeClaim(t.ID, timeNs)
		t.claimedAt, t.claimTimeNs = now, timeNs
		c.current[claim.Key], c.unsent = t, append(c.unsent, claim)
	}
	c.held = append(c.held, transactions...)
	if !c.isTickScheduled {
		r.tickClaims()
	}
	r.releaseHeld()
}

// tickClaims sends the claims, and repeats while any transaction is new or held.
func (r *Router) tickClaims() {
	c := &r.claims
	if c.isTickScheduled = len(c.unsent)+len(c.held)+len(c.trials) > 0; !c.isTickScheduled {
		return
	}
	for claims := range slices.Chunk(c.unsent, protocol.MaxClaims) {
		r.env.Send(&protocol.ClaimRequest{Claims: claims}, c.registrars.listAt(r.blockHeight)...)
	}
	c.unsent = nil
	interval := c.interval
	if c.hold.duration > 0 {
		// The wait of a claim is part of the other gateways' hold.
		interval /= 2
	}
	c.hold.updateHold(interval)
	r.holdGauge.Set(c.hold.duration.Seconds())
	r.env.After(interval, func() {
		r.tickClaims()
		r.releaseHeld()
		r.flushQueue()
	})
}

func (r *Router) releaseHeld() {
	c, now := &r.claims, r.env.Now()
	for len(c.trials) > 0 && now.Sub(c.trials[0].claimedAt).Abs() >= c.hold.trialDuration {
		if c.trials[0].needsRequest() {
			r.queue = append(r.queue, c.trials[0])
		}
		c.trials[0], c.trials = nil, c.trials[1:]
	}
	for len(c.held) > 0 && now.Sub(c.held[0].claimedAt).Abs() >= c.hold.duration {
		switch t := c.held[0]; {
		case !t.needsRequest():
		case c.hold.startTrial(now.Sub(t.claimedAt).Abs()):
			t.isTrial, c.trials = true, append(c.trials, t)
		default:
			r.queue = append(r.queue, t)
		}
		c.held[0], c.held = nil, c.held[1:]
	}
}

// handleNotice defers the unsent transactions that have an earlier claim. The earliest claim is never deferred, so
// no two gateways wait for each other.
func (r *Router) handleNotice(_ peer.ID, notice *protocol.ClaimNotice) {
	c, now := &r.claims, r.env.Now()
	for _, claim := range notice.Claims {
		t := c.current[claim.Key]
		if t == nil {
			t = c.previous[claim.Key]
		}
		if t == nil || t.isCopy || claim.TimeNs >= t.claimTimeNs || claim != protocol.MakeClaim(t.ID, claim.TimeNs) {
			continue
		}
		t.isCopy = true
		c.hold.recordCopy(now.Sub(t.claimedAt).Abs(), t)
		if !t.isSent && !t.isFinished {
			t.isDeferred, c.deferred = true, append(c.deferred, t)
			if r.deferralCounter.Inc(); t.OnDeferred != nil {
				t.OnDeferred()
			}
		}
	}
}

// markOverdue gives the latest height to the deferred transactions that the other gateway should have had ordered,
// even after a hedge. While this gateway's own transactions of that age wait, the delay is general, and none is due.
func (r *Router) markOverdue() {
	c := &r.claims
	timeout := c.hold.duration + r.pool.getCommonTimeout(r.pool.certification) + r.pool.getCommonTimeout(r.pool.ordering)
	for len(c.deferred) > 0 {
		if t := c.deferred[0]; !t.isFinished {
			if r.env.Now().Sub(t.claimedAt).Abs() < timeout || r.hasUnorderedBefore(t.claimedAt) {
				return
			}
			t.dueHeight, c.overdue = r.blockHeight, append(c.overdue, t)
		}
		c.deferred[0], c.deferred = nil, c.deferred[1:]
	}
}

func (r *Router) hasUnorderedBefore(limit time.Time) bool {
	index := slices.IndexFunc(r.unordered, func(q *request) bool { return !q.isClosed })
	return index >= 0 && r.unordered[index].sentAt.Before(limit) || len(r.queue) > 0 && r.queue[0].claimedAt.Before(limit)
}

// retryOverdue routes the deferred transactions that the seal of height has not ended, whatever others claim.
func (r *Router) retryOverdue(height uint64) {
	c := &r.claims
	count := 0
	for ; count < len(c.overdue) && c.overdue[count].dueHeight <= height; count++ {
		c.overdue[count].isDeferred = false
	}
	r.retryTransactions(c.overdue[:count])
	c.overdue = slices.Delete(c.overdue, 0, count)
}
