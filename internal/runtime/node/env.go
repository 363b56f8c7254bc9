// Package node is the boundary between a role's state machine and its I/O.
//
// A role is a single-threaded state machine. It reaches the clock, randomness, network, disk and
// other cores only through an Env, so that production (package host) and the deterministic
// simulator (package simulation) run the same code. A role must not start goroutines that outlive
// a call, read the system clock, or let map iteration order decide what it sends or stores.
package node

import (
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// Env is the environment of one node. Message handlers, timers and completion callbacks all run on
// the node's event loop, one at a time. Methods may be called only from that loop (which includes
// the role's constructor), unless documented otherwise.
type Env interface {
	// Self returns the node's own ID.
	Self() peer.ID
	// Now returns the node's clock, which may be skewed. It is safe for concurrent use.
	Now() time.Time
	// Random returns the node's random source, which is cryptographically strong in production.
	Random() *rand.Rand
	// Logger is safe for concurrent use.
	Logger() *slog.Logger
	// Metrics returns the node's own registry.
	Metrics() prometheus.Registerer

	// Send encodes message once, before it returns, and queues it for each recipient. It never
	// blocks. Delivery is best effort: a message may be lost, delayed, reordered or duplicated.
	// A message to Self is delivered by a later event. Send is safe for use inside Go's work.
	Send(message Message, recipients ...peer.ID)
	// Register adds a route. Roles call it through Handle, from their constructor.
	Register(route Route)
	// Connect keeps connections to peers open, so that a later Send needs no handshake.
	Connect(peers ...peer.ID)
	// Disconnect undoes Connect. A later Send dials again.
	Disconnect(peers ...peer.ID)
	// GetLink returns the state of the connection to a peer named in Connect.
	GetLink(id peer.ID) Link
	// BindPeer makes id name the node with key, which is dialled at address unless that is empty. It
	// is for peers that the node's directory does not list: workers at a verifier, verifiers at a worker,
	// and the joining nodes of a resharing. It ends the previous bindings of id and of key, and the zero
	// key only does that. It fails if the directory lists id or key.
	BindPeer(id peer.ID, key [32]byte, address string) error

	// After calls callback on the loop after delay, unless cancel is called first.
	After(delay time.Duration, callback func()) (cancel func())
	// Go runs work off the loop, then done (if not nil) on the loop. Calls may run concurrently and
	// finish in any order, and the caller bounds their number. work must not wait for the loop.
	Go(work, done func())
	// Post runs callback on the loop. It is safe for concurrent use and blocks while the loop's queue
	// is full, so it is for API servers only, never for the loop itself or for Go's work.
	Post(callback func())

	// OpenStore opens the node's durable store of that name. The Env closes it.
	OpenStore(name string, profile storage.Profile) (storage.Store, error)
	// Persist applies batch at once and calls durable (if not nil) on the loop after it is synced.
	// Concurrent syncs are grouped, and the callbacks of one store run in call order. A storage error
	// stops the node.
	Persist(store storage.Store, batch *storage.Batch, durable func())
	// Fail stops the node after corruption or an I/O error: nothing more is sent and no further
	// callback runs. It is safe for concurrent use.
	Fail(err error)
}

// Link is the transport's view of a peer.
type Link struct {
	// Up is false before the first handshake and within about a second of the peer falling silent.
	Up bool
	// RoundTrip is the smallest recent round-trip time, valid while Up.
	RoundTrip time.Duration
	// Address is the peer.ParseAddress of a connected anonymous gateway, which needs no Connect.
	Address netip.Addr
}

// Message is a value that nodes exchange.
type Message interface {
	wire.Coder
	Spec() wire.MessageSpec
}

// Route delivers one message type from the roles that may send it.
type Route struct {
	Spec    wire.MessageSpec
	Senders []peer.Role
	// New returns a zero message to decode into.
	New     func() Message
	Deliver func(sender peer.ID, message Message)
}

// Handle routes messages of type M from the senders roles to handler. The sender is authenticated,
// and the message is well-formed but otherwise unchecked. The handler owns the message. Several
// handlers for one type run in registration order and share the message, read-only.
func Handle[M any, P interface {
	*M
	Message
}](env Env, handler func(sender peer.ID, message *M), senders ...peer.Role) {
	env.Register(Route{
		Spec:    P(new(M)).Spec(),
		Senders: senders,
		New:     func() Message { return P(new(M)) },
		Deliver: func(sender peer.ID, message Message) { handler(sender, message.(P)) },
	})
}

// Repeat calls callback every interval, for the life of the node.
func Repeat(env Env, interval time.Duration, callback func()) {
	env.After(interval, func() {
		callback()
		Repeat(env, interval, callback)
	})
}
