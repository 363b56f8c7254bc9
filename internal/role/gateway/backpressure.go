package gateway

// applyBackpressure lets the limiter decide on its queue, and publishes its state.
func (g *Gateway) applyBackpressure() {
	now := g.env.Now()
	g.limiter.Update(now)
	g.metrics.queueTime.Set(g.limiter.GetQueueTime(now).Seconds())
	g.metrics.inFlight.Set(float64(g.limiter.CountInFlight()))
	g.metrics.inFlightLimit.Set(float64(g.limiter.GetLimit(now)))
}

// releaseSlot ends the admission of the waiter at waiterIndex of a sealed transaction. Only the first has taken
// capacity of the pipeline.
func (g *Gateway) releaseSlot(waiterIndex int) {
	if waiterIndex == 0 {
		g.limiter.Complete()
	} else {
		g.limiter.Cancel()
	}
}
