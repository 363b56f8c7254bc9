package client

import (
	"io"
	"math"
	"net/http"
	"sync/atomic"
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
		go g.detectStalls(&g.stalls, g.getStreamLimits)
	}
	return g.stalls.closeStream
}

func (g *connection) getStreamLimits() stallLimits {
	config := &g.client.config
	return stallLimits{
		silence: g.getTimeout(config.SilenceTimeout / silenceDivisor), maxSilence: g.getSilenceTimeout(),
		lag: config.HedgeDelay / lagDivisor, maxProbeInterval: config.HedgeDelay,
	}
}

// watchAttempt is watchStream for an attempt of a failover, whose own timeout must allow for the gateway's disk. A gateway
// that is only slow still answers a probe, so it fails early only if it sends no byte at all while another answers.
func (g *connection) watchAttempt() (finish func()) {
	if g.silence.openStream() {
		go g.detectStalls(g.silence, g.getAttemptLimits)
	}
	return g.silence.closeStream
}

func (g *connection) getAttemptLimits() stallLimits {
	silence := g.getTimeout(g.client.config.SilenceTimeout / silenceDivisor)
	return stallLimits{silence: silence, maxSilence: math.MaxInt64, lag: math.MaxInt64, maxProbeInterval: 2 * silence}
}

// activityReporter is an http.RoundTripper that reports each part of a response to detector.
type activityReporter struct {
	http.RoundTripper
	detector *stallDetector
}

// RoundTrip implements http.RoundTripper.
func (r activityReporter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := r.RoundTripper.RoundTrip(request)
	if err == nil {
		r.detector.recordMessage(0)
		response.Body = activityReader{response.Body, r.detector}
	}
	return response, err
}

type activityReader struct {
	io.ReadCloser
	detector *stallDetector
}

func (r activityReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.ReadCloser.Read(buffer)
	if byteCount > 0 {
		r.detector.recordMessage(0)
	}
	return byteCount, err
}

// detectStalls runs while detector has open requests, and abandons the connection if the gateway fails.
func (g *connection) detectStalls(detector *stallDetector, getLimits func() stallLimits) {
	c := g.client
	for sleep(g.ctx, stallTickInterval) == nil {
		others := g.listAlternatives()
		// Without an alternative, the transactions have nowhere to go.
		var verifiedHeight uint64
		if len(others) > 0 {
			verifiedHeight = c.SealedHeight()
		}
		switch verdict := detector.advanceClock(getLimits(), verifiedHeight); {
		case verdict.isIdle:
			return
		case verdict.failure != nil:
			g.abandon(verdict.failure)
		case verdict.probeCount > 0 && len(others) > 0:
			g.probe(func(status *NetworkStatus) { detector.recordMessage(status.SealedHeight) })
			for range min(verdict.probeCount, len(others)) {
				c.rotateProbe(others).probe(func(*NetworkStatus) { detector.recordWitness() })
			}
			if verdict.probesAll {
				g.ejectSilentAlternatives(detector.recordWitness)
			}
		}
	}
}

// ejectSilentAlternatives probes all alternatives of the silent g at once, so that a call need not wait for each in turn. Soon
// after the first answer, for which it calls recordWitness, it ejects those without one.
func (g *gateway) ejectSilentAlternatives(recordWitness func()) {
	c, others := g.client, g.listAlternatives()
	if len(others) < 2 || !c.surveyBudget.Allow() {
		return
	}
	var answered atomic.Uint64
	ejectOthers := func() {
		for _, other := range others {
			if gatewaySet(answered.Load())&other.bit == 0 {
				other.eject(false)
			}
		}
	}
	for _, other := range others {
		other.getConnection().probe(func(*NetworkStatus) {
			if recordWitness(); answered.Or(uint64(other.bit)) == 0 {
				time.AfterFunc(c.config.SilenceTimeout/silenceDivisor, ejectOthers)
			}
		})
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
