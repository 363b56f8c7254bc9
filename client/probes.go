package client

import (
	"time"
)

// A gateway is suspect after Config.SilenceTimeout divided by silenceDivisor, or Config.HedgeDelay by lagDivisor.
const (
	silenceDivisor = 4
	lagDivisor     = 7
)

// watchStream includes a new Submit stream in the connection's stallDetector, until finish is called.
func (g *connection) watchStream() (finish func()) {
	if g.stalls.openStream() {
		go g.detectStalls()
	}
	return g.stalls.closeStream
}

// detectStalls runs while the connection has Submit streams, and abandons it if the gateway fails.
func (g *connection) detectStalls() {
	c := g.client
	for sleep(g.ctx, stallTickInterval) == nil {
		limits := stallLimits{
			silence: g.getTimeout(c.config.SilenceTimeout / silenceDivisor), maxSilence: g.getSilenceTimeout(),
			lag: c.config.HedgeDelay / lagDivisor, maxProbeInterval: c.config.HedgeDelay,
		}
		others := g.listAlternatives()
		// Without an alternative, the transactions have nowhere to go.
		var verifiedHeight uint64
		if len(others) > 0 {
			verifiedHeight = c.SealedHeight()
		}
		switch verdict := g.stalls.advanceClock(limits, verifiedHeight); {
		case verdict.isIdle:
			return
		case verdict.failure != nil:
			g.abandon(verdict.failure)
		case verdict.probeCount > 0 && len(others) > 0:
			g.probe(func(status *NetworkStatus) { g.stalls.recordMessage(status.SealedHeight) })
			for range min(verdict.probeCount, len(others)) {
				c.rotateProbe(others).probe(func(*NetworkStatus) { g.stalls.recordWitness() })
			}
		}
	}
}

// listAlternatives returns the other gateways that are not ejected.
func (g *gateway) listAlternatives() (others []*gateway) {
	for _, other := range g.client.gateways {
		if other != g && !other.isEjected.Load() {
			others = append(others, other)
		}
	}
	return others
}

// rotateProbe returns the connection of the next of candidates.
func (c *Client) rotateProbe(candidates []*gateway) *connection {
	return candidates[(c.probeCount.Add(1)-1)%uint64(len(candidates))].getConnection()
}

// probe asks for the gateway's status in the background, and calls handleReady if that is verified and ready. The
// probe raises the Client's sealed height, and prepares a connection for the calls that may move there.
func (g *connection) probe(handleReady func(*NetworkStatus)) {
	go func() {
		startTime := time.Now()
		status, err := g.requestStatus(g.ctx, g.client.getArchiveTimeout())
		if err != nil {
			return
		}
		g.recordLatency(startTime)
		if status.IsReady {
			handleReady(status)
		}
	}()
}

// probeElsewhere looks for a higher seal for one stream. With one URL it uses a new connection, which a load
// balancer may give to another gateway.
func (g *connection) probeElsewhere() {
	if !g.client.probeBudget.Allow() {
		return
	}
	others := g.listAlternatives()
	if len(others) == 0 {
		g.getConnection().reconnect()
		others = g.client.gateways
	}
	g.client.rotateProbe(others).probe(func(*NetworkStatus) {})
}
