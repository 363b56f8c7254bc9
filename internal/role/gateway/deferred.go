package gateway

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/role/gateway/admission"
)

// deferredPool counts the pending transactions without admission slots, which other gateways have claimed.
type deferredPool struct {
	count        uint64
	clientCounts map[string]uint64
	// readmitted holds the transactions that have regained their slots since the last routeReadmitted.
	readmitted []*pendingTransaction
}

func (d *deferredPool) removeWaiter(w *waiter) {
	client := w.submission.client
	w.isDeferred = false
	d.count--
	if d.clientCounts[client]--; d.clientCounts[client] == 0 {
		delete(d.clientCounts, client)
	}
}

// releaseDeferred ends the admission of p, for which another gateway holds a slot. A share of the window bounds the
// memory of such copies, and an address holds at most as much of it as remains free for others (I14).
func (set *pendingSet) releaseDeferred(p *pendingTransaction) {
	w, pool := &p.waiters[0], &set.deferred
	if pool.count+pool.clientCounts[w.submission.client] < set.ledger.latest.Load().Parameters.WindowTransactions/4 {
		w.releaseSlots(set.limiter.Cancel)
		w.isDeferred = true
		pool.count++
		pool.clientCounts[w.submission.client]++
	}
}

// readmitIfOverdue reports whether p, which the router is about to retry, must first regain its slots.
func (set *pendingSet) readmitIfOverdue(p *pendingTransaction) bool {
	p.isOverdue = p.waiters[0].isDeferred
	if p.isOverdue {
		set.readmitDeferred(p)
	}
	return p.isOverdue
}

// readmitDeferred queues p for admission until it is admitted or ends. It is never refused, because an earlier attempt
// may have been ordered.
func (set *pendingSet) readmitDeferred(p *pendingTransaction) {
	p.setState(stateReadmitting)
	first, now := p.waiters[0], set.ledger.env.Now()
	set.limiter.Submit(now, admission.Request{
		Client: first.submission.client, Count: 1, RetryAge: now.Sub(first.submission.arrivedAt),
		GetWeight: func(int) int { return first.operationCount },
		Admit: func(int, int) {
			if p.state == stateEnded {
				for range first.operationCount {
					set.limiter.Cancel(first.submission.client)
				}
				return
			}
			set.deferred.removeWaiter(&p.waiters[0])
			set.deferred.readmitted = append(set.deferred.readmitted, p)
		},
		Refuse: func(_, _ int, retryDelay time.Duration) {
			set.ledger.env.After(retryDelay, func() {
				if p.state == stateReadmitting && set.retainIfAwaited(p) {
					set.readmitDeferred(p)
				}
			})
		},
	})
}

// routeReadmitted routes the readmitted transactions together, so that they share requests.
func (set *pendingSet) routeReadmitted() {
	transactions := slices.DeleteFunc(set.deferred.readmitted, func(p *pendingTransaction) bool { return p.state == stateEnded })
	if set.deferred.readmitted = nil; len(transactions) > 0 {
		set.routePending(transactions...)
	}
}
