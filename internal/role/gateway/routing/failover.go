package routing

import (
	"slices"
	"time"
)

func (r *Router) scheduleCheck() {
	if r.isCheckScheduled || len(r.unordered) == 0 {
		return
	}
	r.isCheckScheduled = true
	r.env.After(r.pacer.minInterval/2, func() {
		r.isCheckScheduled = false
		r.checkRequests()
		r.flushQueue()
		r.scheduleCheck()
	})
}

func (r *Router) checkRequests() {
	now := r.env.Now()
	for _, q := range r.unordered {
		switch {
		case q.isClosed:
		case q.isCertified:
			r.checkOrdering(q, now)
		default:
			r.checkCertification(q, now)
		}
	}
	r.unordered = slices.DeleteFunc(r.unordered, func(q *request) bool { return q.isClosed })
}

// checkCertification hedges a request whose reply is late. A delay of all authors causes few hedges, because it
// leaves none with evidence. Only a request that stays unanswered ejects its author.
func (r *Router) checkCertification(q *request, now time.Time) {
	excess := now.Sub(q.sentAt).Abs() - r.pool.getTimeout(r.pool.certification, q.author)
	if excess >= -timeoutMargin/2 && !q.isLate {
		r.pool.probeCandidates()
	}
	if excess < 0 {
		return
	}
	if !q.isLate {
		q.isLate = true
		q.author.lateCount++
	}
	switch {
	case excess >= probeInterval:
		r.failRequest(q)
	case q.hasUnfinished() && r.pool.canHedge(q.getSuspicion()) && r.hedges.Spend(len(q.transactions)):
		r.retryRequest(q)
	}
}

// checkOrdering fails a request whose batch stays unordered although one that was certified much later is ordered. A
// stall of consensus therefore fails only one request per probeInterval, whose retry may then overtake the rest.
func (r *Router) checkOrdering(q *request, now time.Time) {
	timeout := r.pool.getTimeout(r.pool.ordering, q.author)
	switch {
	case len(q.transactions) > 0 && !q.hasUnfinished():
		// The batch may have been sealed before the reply arrived.
		r.closeRequest(q)
	case r.lastOrderedCertifiedAt.Sub(q.certifiedAt) >= timeout:
		r.failRequest(q)
	case now.Sub(q.certifiedAt).Abs() >= timeout+probeInterval && now.Sub(r.lastBlindRetryAt).Abs() >= probeInterval:
		r.lastBlindRetryAt = now
		r.failRequest(q)
	}
}

// failRequest gives up on q and ejects its author.
func (r *Router) failRequest(q *request) {
	r.closeRequest(q)
	r.pool.ejectAuthor(q.author)
	r.retryRequest(q)
}

// endCertification ends the wait for the reply to q.
func (r *Router) endCertification(q *request) {
	r.pool.certification.FinishRequest(q.author)
	if q.isLate {
		q.author.lateCount--
	}
}

// closeRequest ends the wait for the block of q.
func (r *Router) closeRequest(q *request) {
	if !q.isCertified {
		r.endCertification(q)
	}
	r.pool.ordering.FinishRequest(q.author)
	q.isClosed = true
}

func (q *request) getSuspicion() suspicion {
	return suspicion{sentAt: q.sentAt, isCertified: q.isCertified}
}

// retryRequest moves the transactions of q, whose author is suspect, to the queue.
func (r *Router) retryRequest(q *request) {
	for _, transaction := range q.transactions {
		transaction.suspicion = q.getSuspicion()
	}
	r.retryTransactions(q.transactions)
	q.transactions = nil
}

// retryTransactions puts those of transactions that still need an answer at the front of the queue.
func (r *Router) retryTransactions(transactions []*Transaction) {
	var retries []*Transaction
	for _, transaction := range transactions {
		if !transaction.isFinished && transaction.ShouldRetry() {
			transaction.isRetry, retries = true, append(retries, transaction)
		}
	}
	r.retryCounter.Add(float64(len(retries)))
	r.queue = slices.Insert(r.queue, 0, retries...)
}
