package gateway

// maxFreeCopies is the number of copies of a pending transaction that wait without an admission slot.
const maxFreeCopies = 4

// applyBackpressure lets the limiter decide on its queue, and publishes its state.
func (set *pendingSet) applyBackpressure() {
	now := set.ledger.env.Now()
	set.limiter.SetUnsealedCount(set.ledger.countUnsealed())
	set.limiter.Update(now)
	set.routeReadmitted()
	set.ledger.metrics.queueTime.Set(set.limiter.GetQueueTime(now).Seconds())
	set.ledger.metrics.inFlight.Set(float64(set.limiter.CountInFlight()))
	set.ledger.metrics.inFlightLimit.Set(float64(set.limiter.GetLimit(now)))
}

// countUnsealed returns the ordered transactions above the answered block, or 0 before the first one.
func (l *sealedLedger) countUnsealed() int {
	answered, tip := &l.answered.Load().header, l.replica.Follower().GetTip()
	if answered.Height == 0 || tip.Height <= answered.Height {
		return 0
	}
	return int(tip.OrderedTransactions - answered.OrderedTransactions)
}

// holdsSlot reports whether the waiter at waiterIndex of a pending transaction counts as in flight. A copy takes no
// capacity of the pipeline, so it keeps its slot only to bound the memory of many.
func holdsSlot(waiterIndex int) bool { return waiterIndex == 0 || waiterIndex > maxFreeCopies }

// releaseSlots calls release for each admission slot of w, which has one per operation.
func (w waiter) releaseSlots(release func(client string)) {
	if w.isDeferred {
		return
	}
	for range w.operationCount {
		release(w.submission.client)
	}
}

// addCopy adds w to the waiters of p.
func (set *pendingSet) addCopy(p *pendingTransaction, w waiter) {
	if !holdsSlot(len(p.waiters)) {
		w.releaseSlots(set.limiter.Cancel)
	}
	p.waiters = append(p.waiters, w)
}

// releaseSlots ends the admission of the waiters of p.
func (set *pendingSet) releaseSlots(p *pendingTransaction, isSealed bool) {
	for index, w := range p.waiters {
		if index == 0 && isSealed {
			w.releaseSlots(set.limiter.Complete)
		} else if holdsSlot(index) {
			w.releaseSlots(set.limiter.Cancel)
		}
	}
}
