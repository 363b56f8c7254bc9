package gateway

// maxFreeCopies is the number of copies of a pending transaction that wait without an admission slot.
const maxFreeCopies = 4

// applyBackpressure lets the limiter decide on its queue, and publishes its state.
func (g *Gateway) applyBackpressure() {
	now := g.env.Now()
	g.limiter.SetUnsealedCount(g.countUnsealed())
	g.limiter.Update(now)
	g.metrics.queueTime.Set(g.limiter.GetQueueTime(now).Seconds())
	g.metrics.inFlight.Set(float64(g.limiter.CountInFlight()))
	g.metrics.inFlightLimit.Set(float64(g.limiter.GetLimit(now)))
}

// countUnsealed returns the ordered transactions above the answered block, or 0 before the first one.
func (g *Gateway) countUnsealed() int {
	answered, tip := &g.answered.Load().header, g.replica.Follower().GetTip()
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
func (g *Gateway) addCopy(p *pendingTransaction, w waiter) {
	if !holdsSlot(len(p.waiters)) {
		w.releaseSlots(g.limiter.Cancel)
	}
	p.waiters = append(p.waiters, w)
}

// releaseSlots ends the admission of the waiters of p.
func (g *Gateway) releaseSlots(p *pendingTransaction, isSealed bool) {
	for index, w := range p.waiters {
		if index == 0 && isSealed {
			w.releaseSlots(g.limiter.Complete)
		} else if holdsSlot(index) {
			w.releaseSlots(g.limiter.Cancel)
		}
	}
}
