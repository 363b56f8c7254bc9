// Package transport carries messages between nodes over mutually authenticated TLS 1.3.
//
// Each pair of nodes shares at most one connection per lane (control and bulk), which either side
// may dial. Delivery is best effort: Send never blocks, and drops what exceeds a peer's queue.
// Receivers apply backpressure per peer and lane, so a peer can slow only its own messages. A connection
// that stalls is replaced as soon as a new one gets through: see stallTimeout.
//
// A peer is identified by the Ed25519 key of its self-signed certificate. The certificate's serial
// number is random per process and reveals a restart. The ALPN protocol name carries the protocol
// version, the chain ID and the lane, so no round trip follows the TLS handshake. A Query is the only
// exchange between different versions.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Config configures a Transport. Listener, GetDelay and QueryHooks are optional.
type Config struct {
	Self    peer.ID
	Key     ed25519.PrivateKey
	ChainID [32]byte
	// Listener accepts inbound connections. The Transport closes it.
	Listener net.Listener
	// Peers is the directory, in which IDs and keys are unique. It may include Self.
	Peers []Peer
	// AllowAnonymous admits inbound keys that are not in Peers, as gateways.
	AllowAnonymous bool
	// GetDelay returns a constant delay for every frame to a peer, to emulate distance.
	GetDelay func(to Peer) time.Duration
	Router   *node.Router
	// Receive is called concurrently for each decoded message and must not block. The sender's
	// later messages are held back once too many are unreleased, so release must be called once.
	Receive func(sender peer.ID, message node.Message, release func())
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	QueryHooks
	// extraTimeout extends each timeout that drops frames, for the tests of lossless delivery on a starved machine.
	extraTimeout time.Duration
}

// QueryHooks connect a node with those of other protocol versions. Both are called concurrently.
type QueryHooks struct {
	// AnswerQuery returns the answer to a Query, which may be empty. An anonymous sender is a gateway.
	AnswerQuery func(sender peer.ID, request []byte) []byte
	// OnProtocolMismatch follows each dial that the peer refuses for its version, and delays the next.
	OnProtocolMismatch func(ctx context.Context, entry Peer)
}

// Transport is one node's end of the network. It is safe for concurrent use.
type Transport struct {
	config      Config
	publicKey   [32]byte
	certificate tls.Certificate
	metrics     *metrics
	selfBudget  *semaphore.Weighted
	answerRate  *rate.Limiter
	oversize    *AddressLimiter
	warnings    rate.Sometimes
	started     chan struct{}
	ctx         context.Context
	goroutines  sync.WaitGroup

	mutex              sync.RWMutex
	directory          map[peer.ID]*Peer
	idsByKey           map[[32]byte]peer.ID
	remotes            map[peer.ID]*remote
	anonymous          map[[32]byte]*remote
	nextAnonymousIndex int
	// registeredAddresses holds the IP addresses that the directory has ever listed.
	registeredAddresses map[netip.Addr]bool
}

// New returns a Transport that queues messages until Run is called, and stops when ctx ends.
func New(ctx context.Context, config Config) (*Transport, error) {
	certificate, err := makeCertificate(config.Key)
	if err != nil {
		return nil, err
	}
	t := &Transport{
		config:      config,
		directory:   make(map[peer.ID]*Peer, len(config.Peers)),
		idsByKey:    make(map[[32]byte]peer.ID, len(config.Peers)),
		publicKey:   [32]byte(config.Key.Public().(ed25519.PublicKey)),
		certificate: certificate,
		metrics:     newMetrics(config.Metrics),
		selfBudget:  semaphore.NewWeighted(selfPendingBytes),
		answerRate:  rate.NewLimiter(answerBytesPerSecond, maxAnswerBytes),
		oversize:    NewAddressLimiter(maxOversizeMessages, maxOversizeMessagesPerAddress),
		warnings:    rate.Sometimes{First: 8, Interval: 5 * time.Second},
		started:     make(chan struct{}),
		ctx:         ctx,
		remotes:     map[peer.ID]*remote{},
		anonymous:   map[[32]byte]*remote{},

		registeredAddresses: map[netip.Addr]bool{},
	}
	for index := range config.Peers {
		if err := t.addPeer(&config.Peers[index]); err != nil {
			return nil, err
		}
	}
	return t, nil
}

// Run dials, accepts and monitors connections until the context ends, and returns once all are
// closed. Routes are registered before it, so that no early message is refused.
func (t *Transport) Run() {
	close(t.started)
	if t.config.Listener != nil {
		context.AfterFunc(t.ctx, func() { _ = t.config.Listener.Close() })
		t.goroutines.Go(t.acceptConnections)
	}
	t.monitorPeers()
	// A remote starts no goroutine once the context has ended. Taking each lock waits for the
	// callers that checked earlier.
	t.mutex.RLock()
	for _, r := range t.remotes {
		r.mutex.Lock()
		r.closeConnections()
		r.mutex.Unlock()
	}
	t.mutex.RUnlock()
	t.goroutines.Wait()
}

// Send implements node.Env.
func (t *Transport) Send(message node.Message, recipients ...peer.ID) {
	if t.ctx.Err() != nil || len(recipients) == 0 {
		return
	}
	spec, frame, now := message.Spec(), encodeFrame(message), time.Now()
	if size := len(frame) - headerBytes; size > spec.MaxBytes {
		t.metrics.countDrop(dropTooLarge)
		t.logWarning("outgoing message exceeds MaxBytes", "type", spec.Type, "bytes", size, "max_bytes", spec.MaxBytes)
		return
	}
	queuedCount := 0
	for _, id := range recipients {
		if id == t.config.Self {
			t.sendToSelf(frame)
		} else if r := t.getRemote(id); r == nil {
			t.metrics.countDrop(dropUnknownPeer)
		} else if r.links[getLane(spec)].sendFrame(frame, now) {
			queuedCount++
		}
	}
	t.metrics.countMessages(directionSent, spec.Type, queuedCount, len(frame))
}

// Connect implements node.Env. It ignores peers that are not in the directory.
func (t *Transport) Connect(peers ...peer.ID) {
	for _, id := range peers {
		if t.findPeer(id) != nil && id != t.config.Self {
			t.getRemote(id).keepConnected()
		}
	}
}

// Disconnect implements node.Env. A gateway closes the connections once they are idle: see maxGatewayIdleTime.
func (t *Transport) Disconnect(peers ...peer.ID) {
	for _, id := range peers {
		if r := t.getRemote(id); r != nil {
			r.mutex.Lock()
			r.persistent = false
			r.mutex.Unlock()
		}
	}
}

// GetLink implements node.Env. A call raises the rate at which the peer is probed: see probe.onDemand.
func (t *Transport) GetLink(id peer.ID) node.Link {
	if id == t.config.Self {
		return node.Link{Up: true}
	}
	if r := t.getRemote(id); r != nil {
		state := r.getLink(time.Now())
		state.Address = r.sourceAddress
		return state
	}
	return node.Link{}
}

// logWarning is rate-limited, because peers can trigger it.
func (t *Transport) logWarning(message string, attributes ...any) {
	t.warnings.Do(func() { t.config.Logger.Warn(message, attributes...) })
}

// waitUntilStarted blocks until Run is called or the context ends.
func (t *Transport) waitUntilStarted() {
	select {
	case <-t.started:
	case <-t.ctx.Done():
	}
}

// sleep waits for duration and reports whether the Transport is still running.
func (t *Transport) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.ctx.Done():
		return false
	}
}
