// Package simulation runs nodes in one thread, in virtual time, over a faulty network and disks.
//
// Everything is derived from one seed: two runs of the same scenario have the same TraceHash unless
// a role is nondeterministic. Messages are encoded, admitted and decoded as in production. Nothing
// in this package but the clocks is safe for concurrent use, so work passed to Go must call Send from
// its own goroutine only.
//
// Computation and bandwidth are free, except for the nodes of a Machine.
package simulation

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Options configures a World. A zero field selects its default.
type Options struct {
	// Network is the initial condition of the network. The default is 5 ms of delay, 2 ms of jitter.
	Network Network
	// MaxWorkDelay bounds the time from Go to its completion. The default is 2 ms.
	MaxWorkDelay time.Duration
	// MaxSyncDelay bounds the duration of one sync. The default is 2 ms.
	MaxSyncDelay time.Duration
	// StartTime is the initial virtual time. The default is 2030-01-01 UTC.
	StartTime time.Time
	// Logger receives the logs of all nodes. The default discards them.
	Logger *slog.Logger
}

type atomicDuration struct{ nanoseconds atomic.Int64 }

func (d *atomicDuration) load() time.Duration       { return time.Duration(d.nanoseconds.Load()) }
func (d *atomicDuration) store(value time.Duration) { d.nanoseconds.Store(int64(value)) }

// World is a set of nodes, the network between them and the virtual clock.
type World struct {
	options    Options
	random     *rand.Rand
	elapsed    atomicDuration
	events     eventQueue
	nodes      []*Node
	nodesByID  map[peer.ID][]*Node
	nodesByKey map[[32]byte]*Node
	traceHash  uint64
	err        error

	blocked   map[[2]*Node]bool
	stalled   map[connectionKey]*stalledConnection
	filter    func(from, to peer.ID, message node.Message) bool
	observers []func(from, to peer.ID, message node.Message)
	linkDelay func(from, to peer.ID) time.Duration
}

// NewWorld returns a world without nodes.
func NewWorld(seed uint64, options Options) *World {
	options.Network = cmp.Or(options.Network, Network{Delay: 5 * time.Millisecond, Jitter: 2 * time.Millisecond})
	options.MaxWorkDelay = cmp.Or(options.MaxWorkDelay, 2*time.Millisecond)
	options.MaxSyncDelay = cmp.Or(options.MaxSyncDelay, 2*time.Millisecond)
	options.StartTime = cmp.Or(options.StartTime, time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &World{
		options:    options,
		random:     rand.New(rand.NewPCG(seed, 0)),
		nodesByID:  map[peer.ID][]*Node{},
		nodesByKey: map[[32]byte]*Node{},
		stalled:    map[connectionKey]*stalledConnection{},
		blocked:    map[[2]*Node]bool{},
	}
}

// Now returns the virtual time, without any node's skew.
func (w *World) Now() time.Time { return w.options.StartTime.Add(w.elapsed.load()) }

// Random returns the world's seeded source, for scenarios that draw their faults.
func (w *World) Random() *rand.Rand { return w.random }

// TraceHash returns a digest of the time of every event and the content of every message so far.
func (w *World) TraceHash() uint64 { return w.traceHash }

// Err returns the first error passed to Fail or returned by a start function.
func (w *World) Err() error { return w.err }

// ClearErr resets Err after a failure that the scenario injected.
func (w *World) ClearErr() { w.err = nil }

// After calls callback after delay, independently of any node.
func (w *World) After(delay time.Duration, callback func()) { w.scheduleEvent(delay, callback) }

// RunFor advances virtual time by duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(func() bool { return false }, duration)
}

// RunUntil runs until condition, which is evaluated after every event, is true or limit has
// elapsed. It reports whether condition became true.
func (w *World) RunUntil(condition func() bool, limit time.Duration) bool {
	deadline := w.elapsed.load() + limit
	for !condition() {
		if w.events.isEmpty() || w.events.getNextTime() > deadline {
			w.elapsed.store(deadline)
			return condition()
		}
		next := w.events.pop()
		w.elapsed.store(next.time)
		w.extendTrace(uint64(next.time))
		next.callback()
	}
	return true
}

func (w *World) scheduleEvent(delay time.Duration, callback func()) {
	w.events.push(w.elapsed.load()+min(max(delay, 0), maxEventDelay), callback)
}

// drawDelay returns a uniform duration in [0, limit].
func (w *World) drawDelay(limit time.Duration) time.Duration {
	return time.Duration(w.random.Int64N(int64(limit) + 1))
}

func (w *World) drawOutcome(probability float64) bool {
	return probability > 0 && w.random.Float64() < probability
}

func (w *World) extendTrace(value uint64) {
	const fnvPrime = 1099511628211
	w.traceHash = (w.traceHash ^ value) * fnvPrime
}
