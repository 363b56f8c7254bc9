package transport

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	monitorInterval = 200 * time.Millisecond
	// A link is pinged after this long without an inbound frame: soon if the role reads its state
	// with GetLink, and otherwise only to notice a stale connection before it is needed.
	watchedIdleLimit   = 400 * time.Millisecond
	unwatchedIdleLimit = 5 * time.Second
	// undialableIdleLimit replaces the latter in a node that does not listen, whose peers cannot replace a dead connection.
	undialableIdleLimit = time.Second
	// roundTripRefreshInterval is how often a watched link is pinged although it is busy.
	roundTripRefreshInterval = 3 * time.Second
	// An unanswered ping marks the link down after downTimeout plus the round trip. The connection is
	// closed much later, since an overloaded peer gains nothing from a new one.
	downTimeout  = 500 * time.Millisecond
	closeTimeout = 10 * time.Second
	// maxGatewayIdleTime is the silence after which a gateway closes the connections to a member that it has not named in Connect,
	// because members have few slots for anonymous peers.
	maxGatewayIdleTime = 20 * time.Second

	roundTripSampleCount = 8
)

// probe measures the liveness and round trip of a control connection.
type probe struct {
	watched bool
	// onDemand ends the watch with each ping of an idle link, so that such a link is pinged no more
	// often than it is read. A busy link that falls silent is pinged as early as without it.
	onDemand     bool
	isUndialable bool
	receivedAt   time.Time
	pingSentAt   time.Time
	// silentSince is the time of the first ping after which nothing has arrived, or zero.
	silentSince  time.Time
	sequence     uint8
	awaitingPong bool
	samples      []time.Duration
}

// usesOnDemandProbes is true for the roles with hundreds of nodes, whose links are mostly idle. The
// others keep every watched link fresh, so that a failover does not select a peer that failed too.
func usesOnDemandProbes(role peer.Role) bool { return role == peer.Collector || role == peer.Verifier }

func (p *probe) restart(now time.Time) {
	*p = probe{watched: p.watched, onDemand: p.onDemand, isUndialable: p.isUndialable, sequence: p.sequence, receivedAt: now}
}

func (p *probe) getSilence(now time.Time) time.Duration {
	if p.silentSince.IsZero() {
		return 0
	}
	return now.Sub(p.silentSince)
}

func (p *probe) needsPing(now time.Time) bool {
	idleLimit := unwatchedIdleLimit
	if p.watched {
		idleLimit = watchedIdleLimit
	} else if p.isUndialable {
		idleLimit = undialableIdleLimit
	}
	isIdle := p.silentSince.IsZero() && now.Sub(p.receivedAt) >= idleLimit
	needsSample := (p.watched || len(p.samples) == 0) && now.Sub(p.pingSentAt) >= roundTripRefreshInterval
	return isIdle || needsSample
}

func (p *probe) makePing(now time.Time) []byte {
	if p.onDemand && now.Sub(p.receivedAt) >= watchedIdleLimit {
		p.watched = false
	}
	p.sequence++
	p.pingSentAt, p.awaitingPong = now, true
	if p.silentSince.IsZero() {
		p.silentSince = now
	}
	return makeEmptyFrame(pingFrame, p.sequence)
}

// recordFrame notes an inbound frame of the control lane.
func (r *remote) recordFrame(header frameHeader, now time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	p := &r.probe
	p.receivedAt, p.silentSince = now, time.Time{}
	if header.kind == pongFrame && header.tag == p.sequence && p.awaitingPong {
		p.awaitingPong = false
		p.samples = append(p.samples[max(0, len(p.samples)+1-roundTripSampleCount):], now.Sub(p.pingSentAt))
	}
}

func (r *remote) getLink(now time.Time) node.Link {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.probe.watched = true
	if r.links[controlLane].active == nil || len(r.probe.samples) == 0 {
		return node.Link{}
	}
	roundTrip := slices.Min(r.probe.samples)
	return node.Link{Up: r.probe.getSilence(now) < downTimeout+roundTrip, RoundTrip: roundTrip}
}

// checkLiveness pings a persistent peer or replaces its connections. The caller holds the mutex.
func (r *remote) checkLiveness(now time.Time) {
	switch control := r.links[controlLane]; {
	case control.active == nil:
	case !r.persistent:
		if r.transport.config.Self.Role == peer.Gateway && r.ID.Role < peer.Gateway && now.Sub(r.probe.receivedAt) > maxGatewayIdleTime {
			r.closeConnections()
		}
	case r.probe.getSilence(now) > closeTimeout:
		r.closeConnections()
	case r.probe.needsPing(now):
		control.enqueueFrame(r.probe.makePing(now), now)
	}
}

// monitorPeers checks all connections until the context ends.
func (t *Transport) monitorPeers() {
	var remotes []*remote
	for t.sleep(monitorInterval) {
		t.mutex.RLock()
		remotes = slices.AppendSeq(remotes[:0], maps.Values(t.remotes))
		t.mutex.RUnlock()
		for _, r := range remotes {
			r.mutex.Lock()
			r.checkLiveness(time.Now())
			for _, l := range r.links {
				l.checkStall()
			}
			r.mutex.Unlock()
		}
		clear(remotes)
	}
}
