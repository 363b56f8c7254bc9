package simulation

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// process is the node.Env of a Node from one start to the next crash.
type process struct {
	node.Router
	world     *World
	node      *Node
	random    *rand.Rand
	logger    *slog.Logger
	registry  *prometheus.Registry
	connected map[peer.ID]bool
	boundIDs  map[*Node]peer.ID
	stores    map[string]storage.Store
	syncers   map[storage.Store]*syncer
	stopped   bool
	paused    bool
	// backlog holds the callbacks that became due while paused.
	backlog []func()
	loop    meteredLoop
}

// syncer groups the syncs of one store.
type syncer struct {
	memory  *storage.Memory
	store   *node.WitnessedStore
	running bool
	// waiting holds the callbacks, possibly nil, of the batches that the next sync covers.
	waiting []func()
}

func newProcess(n *Node) *process {
	w := n.world
	return &process{
		world:     w,
		node:      n,
		random:    rand.New(rand.NewPCG(w.random.Uint64(), w.random.Uint64())),
		logger:    w.options.Logger.With("node", n.id.String()),
		registry:  prometheus.NewRegistry(),
		connected: map[peer.ID]bool{},
		boundIDs:  map[*Node]peer.ID{},
		stores:    map[string]storage.Store{},
		syncers:   map[storage.Store]*syncer{},
	}
}

func (p *process) Self() peer.ID                  { return p.node.id }
func (p *process) Now() time.Time                 { return p.world.Now().Add(p.node.clockSkew.load()) }
func (p *process) Random() *rand.Rand             { return p.random }
func (p *process) Logger() *slog.Logger           { return p.logger }
func (p *process) Metrics() prometheus.Registerer { return p.registry }
func (p *process) Post(callback func())           { p.scheduleCallback(0, callback) }

func (p *process) runCallback(callback func()) {
	switch {
	case p.stopped || callback == nil:
	case p.paused:
		p.backlog = append(p.backlog, callback)
	case p.node.machine != nil:
		p.runMetered(callback)
	default:
		callback()
	}
}

func (p *process) scheduleCallback(delay time.Duration, callback func()) {
	p.world.scheduleEvent(delay, func() { p.runCallback(callback) })
}

func (p *process) After(delay time.Duration, callback func()) func() {
	p.scheduleCallback(delay, func() { p.runCallback(callback) })
	return func() { callback = nil }
}

// Go runs work and done as separate events, so that other events can come before and between them.
func (p *process) Go(work, done func()) {
	if p.node.machine != nil {
		p.world.scheduleEvent(0, func() { p.startJob(work, done) })
		return
	}
	limit := p.world.options.MaxWorkDelay / 2
	p.scheduleCallback(p.world.drawDelay(limit), func() {
		work()
		p.scheduleCallback(p.world.drawDelay(limit), done)
	})
}

func (p *process) OpenStore(name string, _ storage.Profile) (storage.Store, error) {
	if store := p.stores[name]; store != nil {
		return store, nil
	}
	memory, isNew := p.node.disk.openStore(name)
	records, _ := p.node.disk.openStore(witnessStoreName)
	memory.SetWriteError(p.node.writeErr)
	storeWitness := &witness{records: records, key: []byte(name)}
	if isNew {
		if err := node.MarkNewStore(storeWitness); err != nil {
			return nil, err
		}
	}
	store, err := node.NewWitnessedStore(memory, storeWitness, p.logger.With("store", name))
	if err != nil {
		return nil, err
	}
	p.stores[name], p.syncers[store] = store, &syncer{memory: memory, store: store}
	return store, nil
}

func (p *process) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	if p.stopped {
		return
	}
	if err := store.Apply(batch); err != nil {
		p.Fail(fmt.Errorf("apply batch: %w", err))
		return
	}
	s := p.syncers[store]
	s.waiting = append(s.waiting, durable)
	p.startSync(s)
}

func (p *process) startSync(s *syncer) {
	if s.running || len(s.waiting) == 0 {
		return
	}
	writeWitness, err := s.store.BeginSync()
	if err != nil {
		p.Fail(fmt.Errorf("begin sync: %w", err))
		return
	}
	callbacks, finishSync := s.waiting, s.memory.BeginSync()
	finish := func() error {
		if err := finishSync(); err != nil {
			return err
		}
		return writeWitness()
	}
	s.running, s.waiting = true, nil
	p.scheduleCallback(p.world.drawDelay(p.world.options.MaxSyncDelay), func() {
		if err := finish(); err != nil {
			p.Fail(fmt.Errorf("sync store: %w", err))
		}
		for _, callback := range callbacks {
			p.runCallback(callback)
		}
		s.running = false
		p.startSync(s)
	})
}

func (p *process) Fail(err error) {
	if !p.stopped && p.world.err == nil {
		p.world.err = fmt.Errorf("%s failed at %s: %w", p.Self(), p.world.elapsed.load(), err)
	}
	p.stopped = true
}
