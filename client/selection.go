package client

import (
	"slices"
	"sync"
	"time"

	"github.com/remint/remint/internal/runtime/selector"
)

const (
	// maxSilenceFactor bounds the growth of Config.SilenceTimeout.
	maxSilenceFactor = 8
	// Lower latencies count as minLatency, so that the gateways of one site get equal shares.
	minLatency = 10 * time.Millisecond
	// fallbackLatency is assumed of a gateway that is not preferred, until it has answered.
	fallbackLatency = time.Second
	latencyLifetime = time.Minute
	minEjection     = 500 * time.Millisecond
	maxEjection     = 8 * time.Second
	// A misbehaving gateway passes the probe of readmit, so it first waits for misbehaviorEjection.
	misbehaviorEjection = 30 * time.Second
)

// gatewaySelector is the shared selector with a clock. It is safe for concurrent use.
type gatewaySelector struct {
	mutex      sync.Mutex
	peers      *selector.Selector[*gateway]
	candidates []*gateway
	// bans holds the end of each gateway's latest misbehaviorEjection.
	bans map[*gateway]time.Time
}

func newGatewaySelector() *gatewaySelector {
	estimateLatency := func(g *gateway) time.Duration {
		if g.isPreferred {
			return minLatency
		}
		return fallbackLatency
	}
	return &gatewaySelector{bans: map[*gateway]time.Time{}, peers: selector.New(selector.Config[*gateway]{
		MinEjection: minEjection, MaxEjection: maxEjection,
		LatencyLifetime: latencyLifetime, EstimateLatency: estimateLatency,
	})}
}

// getTier ranks preferred gateways first and ejected ones last.
func (g *gateway) getTier() int {
	switch {
	case g.isEjected.Load():
		return 2
	case g.isPreferred:
		return 0
	}
	return 1
}

// selectGateway returns the cheapest gateway of the first tier that has one outside excluded, or nil. Ties
// rotate by time, so that simultaneous calls share a request and new Clients spread out.
func (c *Client) selectGateway(excluded gatewaySet) *gateway {
	s, now := c.selector, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.candidates = s.candidates[:0]
	bestTier := 0
	for _, g := range c.gateways {
		switch tier := g.getTier(); {
		case excluded&g.bit != 0:
		case len(s.candidates) == 0 || tier < bestTier:
			s.candidates, bestTier = append(s.candidates[:0], g), tier
		case tier == bestTier:
			s.candidates = append(s.candidates, g)
		}
	}
	if len(s.candidates) == 0 {
		return nil
	}
	offset := now.UnixNano() / int64(coalesceDelay) % int64(len(s.candidates))
	s.candidates = append(s.candidates, s.candidates[:offset]...)
	best, _ := s.peers.Pick(now, s.candidates[offset:])
	return best
}

// hasHealthyGateway reports whether a gateway outside excluded is not ejected.
func (c *Client) hasHealthyGateway(excluded gatewaySet) bool {
	return slices.ContainsFunc(c.gateways, func(g *gateway) bool { return excluded&g.bit == 0 && !g.isEjected.Load() })
}

// startRequest counts a request to g until finish is called.
func (g *gateway) startRequest() (finish func()) {
	s := g.client.selector
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers.StartRequest(g)
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.peers.FinishRequest(g)
	}
}

// startLatencySample returns a function whose first call ends the sample of the request under w. A request without a
// response counts only if it timed out, so that timeouts grow on a slow link but a refused connection looks no faster.
func (g *gateway) startLatencySample(w *watchdog) func(hasResponse bool) {
	startTime, isRecorded := time.Now(), false
	return func(hasResponse bool) {
		if !isRecorded && (hasResponse || w.hasExpired()) {
			g.recordLatency(startTime)
		}
		isRecorded = true
	}
}

func (g *gateway) recordLatency(startTime time.Time) {
	s, now := g.client.selector, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers.RecordLatency(now, g, max(now.Sub(startTime), minLatency))
}

// getTimeout returns margin plus the latency of g, or more if that varies. It grows for a slow gateway, so that
// an overloaded one is not flooded with resubmissions.
func (g *gateway) getTimeout(margin time.Duration) time.Duration {
	s := g.client.selector
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(s.peers.GetTimeout(time.Now(), g, margin), maxSilenceFactor*margin)
}

func (g *gateway) getSilenceTimeout() time.Duration {
	return g.getTimeout(g.client.config.SilenceTimeout)
}

// eject ranks g last until it is readmitted.
func (g *gateway) eject(isMisbehavior bool) {
	s, now := g.client.selector, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isMisbehavior {
		s.bans[g] = now.Add(misbehaviorEjection)
	}
	if !g.isEjected.Swap(true) {
		s.peers.Eject(now, g)
		go g.readmit()
	}
}

func (g *gateway) getRemainingEjection() time.Duration {
	s, now := g.client.selector, time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return max(s.peers.GetRemainingEjection(now, g), s.bans[g].Sub(now))
}

// readmit ends the ejection once g has every seal that the Client had verified a moment before. Probing in the
// background keeps calls from paying a timeout to learn that the gateway is still down or cut off.
func (g *gateway) readmit() {
	c := g.client
	for {
		minHeight := c.SealedHeight()
		if sleep(c.ctx, minEjection) != nil {
			return
		}
		if g.getRemainingEjection() > 0 {
			continue
		}
		status, err := g.getConnection().getStatus(c.ctx)
		if err == nil && status.IsReady && status.SealedHeight >= minHeight {
			g.isEjected.Store(false)
			return
		}
	}
}
