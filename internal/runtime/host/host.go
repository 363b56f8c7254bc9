// Package host is the production node.Env: an event loop, the TLS transport and Pebble stores.
package host

import (
	"cmp"
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/transport"
)

// maxPostedCount bounds the callbacks from Post that wait for the loop.
const maxPostedCount = 1024

// Config configures a node. Self, Key and ChainID are required.
type Config struct {
	Self    peer.ID
	Key     ed25519.PrivateKey
	ChainID [32]byte
	// ListenAddress is empty for a node that only dials, such as a gateway.
	ListenAddress string
	// Peers is the directory, in which IDs and keys are unique. It may include Self.
	Peers []transport.Peer
	// AllowAnonymous admits inbound keys that are not in Peers, as gateways.
	AllowAnonymous bool
	// DataDirectory holds one subdirectory per store. It may be empty for a node without stores.
	DataDirectory string
	// OnStorageFailure is the onFailure of pebblestore.Open for each store.
	OnStorageFailure func(error)
	Logger           *slog.Logger
	Registry         *prometheus.Registry
	// GetDelay returns a constant delay for every frame to a peer. It emulates regions in experiments
	// on one machine, and is nil in a deployment. See journal/transport.md.
	GetDelay func(to transport.Peer) time.Duration
	transport.QueryHooks
}

// host implements node.Env.
type host struct {
	node.Router
	*transport.Transport
	config Config
	ctx    context.Context
	stop   context.CancelCauseFunc
	random *rand.Rand
	loop   *eventLoop
	inbox  *inbox
	stores []*openStore
	// posted holds one element per callback from Post that has not run.
	posted     chan struct{}
	goroutines sync.WaitGroup
}

// failure is the cause of a stop by Fail, as opposed to the end of Run's context.
type failure struct{ error }

// Run calls start, the role's constructor, on the event loop and serves until ctx ends or the role
// calls Fail. It then waits for work started with Go and closes the stores. It returns nil after ctx
// has ended, and otherwise the error from start or Fail.
func Run(ctx context.Context, config Config, start func(env node.Env) error) (err error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.Registry = cmp.Or(config.Registry, prometheus.NewRegistry())
	if config.DataDirectory != "" {
		lock, lockErr := lockDirectory(config.DataDirectory)
		if lockErr != nil {
			return lockErr
		}
		defer func() { err = errors.Join(err, lock.Close()) }()
	}
	var listener net.Listener
	if config.ListenAddress != "" {
		if listener, err = net.Listen("tcp", config.ListenAddress); err != nil {
			return fmt.Errorf("listen for peers: %w", err)
		}
		defer listener.Close()
	}
	h, err := newHost(ctx, config, listener)
	if err != nil {
		return err
	}
	return h.serve(start)
}

func newHost(ctx context.Context, config Config, listener net.Listener) (*host, error) {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never returns an error.
	h := &host{
		config: config,
		random: rand.New(rand.NewChaCha8(seed)),
		loop:   newEventLoop(config.Registry),
		posted: make(chan struct{}, maxPostedCount),
	}
	h.inbox = newInbox(h.loop)
	h.ctx, h.stop = context.WithCancelCause(ctx)
	var err error
	h.Transport, err = transport.New(h.ctx, transport.Config{
		Self: config.Self, Key: config.Key, ChainID: config.ChainID,
		Listener: listener, Peers: config.Peers, AllowAnonymous: config.AllowAnonymous, GetDelay: config.GetDelay,
		Router: &h.Router, Receive: h.receiveMessage, Logger: config.Logger, Metrics: config.Registry, QueryHooks: config.QueryHooks,
	})
	if err != nil {
		h.stop(err)
		return nil, err
	}
	return h, nil
}

func (h *host) serve(start func(env node.Env) error) (err error) {
	if err := start(h); err != nil {
		h.Fail(err)
	}
	h.goroutines.Go(h.Run)
	h.loop.run(h.ctx)
	h.goroutines.Wait()
	if failed, found := errors.AsType[failure](context.Cause(h.ctx)); found {
		err = failed.error
	}
	return errors.Join(err, h.closeStores())
}

func (h *host) receiveMessage(sender peer.ID, message node.Message, release func()) {
	class := highPriority
	if message.Spec().Bulk {
		class = lowPriority
	}
	h.inbox.addMessage(inboxKey{sender, class}, func() {
		h.Deliver(sender, message)
		release()
	})
}

func (h *host) Self() peer.ID                  { return h.config.Self }
func (h *host) Now() time.Time                 { return time.Now() }
func (h *host) Random() *rand.Rand             { return h.random }
func (h *host) Logger() *slog.Logger           { return h.config.Logger }
func (h *host) Metrics() prometheus.Registerer { return h.config.Registry }
func (h *host) Fail(err error)                 { h.stop(failure{err}) }

func (h *host) After(delay time.Duration, callback func()) func() {
	// The timer may have fired before the cancellation, so the loop checks again.
	runUnlessCancelled := func() {
		if callback != nil {
			callback()
		}
	}
	timer := time.AfterFunc(delay, func() { h.loop.push(highPriority, runUnlessCancelled) })
	return func() {
		callback = nil
		timer.Stop()
	}
}

func (h *host) Go(work, done func()) {
	h.goroutines.Go(func() {
		work()
		h.loop.push(highPriority, done)
	})
}

// Post has the priority of bulk messages, so that client load does not delay control messages.
// After the node has stopped, it returns without running callback.
func (h *host) Post(callback func()) {
	select {
	case h.posted <- struct{}{}:
		h.loop.push(lowPriority, func() {
			<-h.posted
			callback()
		})
	case <-h.ctx.Done():
	}
}

// Directory is implemented by the Env that Run passes to start.
type Directory interface {
	UpdatePeers(peers []transport.Peer) error
}
