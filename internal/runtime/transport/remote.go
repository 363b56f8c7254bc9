package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// remote is the state of one peer.
type remote struct {
	Peer
	transport *Transport
	// delay is the emulated one-way delay to the peer.
	delay time.Duration
	links [laneCount]*link
	// sourceAddress is the address of an anonymous peer's first connection.
	sourceAddress netip.Addr
	// referenceCount is the number of connections of an anonymous peer, under the transport's mutex.
	referenceCount int
	// isBound is true for a peer of BindPeer, under the transport's mutex.
	isBound bool

	// mutex guards Address, Key, the fields below, the links and their connections. It is never held during
	// I/O that can block, and the transport's mutex is never taken under it.
	mutex       sync.Mutex
	persistent  bool
	incarnation uint64
	probe       probe
}

func newRemote(t *Transport, entry Peer, limits *[laneCount]laneLimits) *remote {
	r := &remote{Peer: entry, transport: t, probe: probe{onDemand: usesOnDemandProbes(t.config.Self.Role), isUndialable: t.config.Listener == nil || t.config.Self.Role == peer.Gateway}}
	r.updateDelay()
	for index := range r.links {
		r.links[index] = newLink(r, lane(index), &limits[index])
	}
	return r
}

// updateDelay follows each change of Key. The caller holds the mutex.
func (r *remote) updateDelay() {
	getDelay := r.transport.config.GetDelay
	if getDelay != nil {
		r.delay = getDelay(r.Peer)
	}
}

// keepConnected makes the peer persistent.
func (r *remote) keepConnected() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.persistent = true
	for _, l := range r.links {
		if l.lane == controlLane || opensBulkLaneEarly(r.transport.config.Self.Role, r.ID.Role) {
			l.used = true
			l.advance()
		}
	}
}

// opensBulkLaneEarly reports whether Connect opens the bulk lane too, which saves its first message two round
// trips. The exception is the feed: every node connects to all consensus nodes, and subscribes to only a few.
func opensBulkLaneEarly(self, other peer.Role) bool {
	return (self == peer.Consensus) == (other == peer.Consensus)
}

func (r *remote) getEntry() Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.Peer
}

// setAddress applies to the next dial.
func (r *remote) setAddress(address string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.Address, r.persistent = address, r.persistent && address != ""
}

// closeConnections closes all connections. The caller holds the mutex.
func (r *remote) closeConnections() {
	for _, l := range r.links {
		if l.active != nil {
			l.active.close()
		}
		for _, c := range l.draining {
			c.close()
		}
		l.active, l.draining = nil, nil
	}
}
