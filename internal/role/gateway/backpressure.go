package gateway

import "github.com/remint/remint/internal/role/gateway/admission"

// applyBackpressure gives the limiter the queue times of all stages, and polls for the next ones.
func (g *Gateway) applyBackpressure() {
	signal := admission.Signal{NetworkBacklog: g.replica.Follower().GetBacklog()}
	if g.limiter.NeedsQueueTime(signal.NetworkBacklog) {
		signal.QueueTime = g.screenQueue.getWaitTime() + g.router.GetAuthorQueueTime()
		g.monitor.AddReports(&signal)
		g.monitor.RequestReports()
	}
	g.limiter.ApplySignal(g.env.Now(), signal)
	g.router.SetQueueTime(g.limiter.GetQueueTime())
	g.metrics.queueTime.Set(signal.QueueTime.Seconds())
	g.metrics.inFlight.Set(float64(g.limiter.CountInFlight()))
	g.metrics.inFlightLimit.Set(float64(g.limiter.GetLimit()))
}
