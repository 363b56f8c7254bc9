package epoch

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// scope is the node.Env of a role in one epoch. It translates between the IDs of the epoch and those
// of the process. After stop, no callback runs and nothing is sent, as after a crash.
type scope struct {
	node.Env
	router   node.Router
	registry registry
	// addRoute makes the process accept the messages of a route.
	addRoute func(node.Route)

	epoch uint64
	self  peer.ID
	// processIDs is indexed by role and index in the epoch, and indexes is its inverse.
	processIDs [peer.Gateway][]peer.ID
	indexes    map[peer.ID]int

	isStopped atomic.Bool
	workCount atomic.Int64
}

// registry remembers its collectors, so that the next epoch can register the same names.
type registry struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *registry) Register(collector prometheus.Collector) error {
	err := r.Registerer.Register(collector)
	if err == nil {
		r.collectors = append(r.collectors, collector)
	}
	return err
}

func (r *registry) MustRegister(collectors ...prometheus.Collector) {
	r.collectors = append(r.collectors, collectors...)
	r.Registerer.MustRegister(collectors...)
}

func (s *scope) stop() {
	s.isStopped.Store(true)
	for _, collector := range s.registry.collectors {
		s.registry.Unregister(collector)
	}
	s.registry.collectors = nil
}

func (s *scope) getProcessID(id peer.ID) peer.ID {
	if id.Role < peer.Gateway && id.Index < len(s.processIDs[id.Role]) {
		return s.processIDs[id.Role][id.Index]
	}
	return id
}

func (s *scope) listProcessIDs(ids []peer.ID) []peer.ID {
	translated := make([]peer.ID, len(ids))
	for index, id := range ids {
		translated[index] = s.getProcessID(id)
	}
	return translated
}

// deliverMessage passes on a message of this epoch, unless its sender is not a member.
func (s *scope) deliverMessage(sender peer.ID, message node.Message) {
	if sender.Role < peer.Gateway {
		index, isMember := s.indexes[sender]
		if sender.Index = index; !isMember {
			return
		}
	}
	s.router.Deliver(sender, message)
}

func (s *scope) guardCallback(callback func()) func() {
	if callback == nil {
		return nil
	}
	return func() {
		if !s.isStopped.Load() {
			callback()
		}
	}
}

func (s *scope) Self() peer.ID                  { return s.self }
func (s *scope) Metrics() prometheus.Registerer { return &s.registry }
func (s *scope) Connect(peers ...peer.ID)       { s.Env.Connect(s.listProcessIDs(peers)...) }
func (s *scope) Disconnect(peers ...peer.ID)    { s.Env.Disconnect(s.listProcessIDs(peers)...) }
func (s *scope) GetLink(id peer.ID) node.Link   { return s.Env.GetLink(s.getProcessID(id)) }
func (s *scope) Post(callback func())           { s.Env.Post(s.guardCallback(callback)) }

func (s *scope) Register(route node.Route) {
	s.router.Register(route)
	s.addRoute(route)
}

func (s *scope) Send(message node.Message, recipients ...peer.ID) {
	switch {
	case s.isStopped.Load() || len(recipients) == 0:
	case s.epoch == 0 || recipients[0].Role == peer.Worker:
		s.Env.Send(message, recipients...)
	default:
		s.Env.Send(&Envelope{Message: message, Epoch: s.epoch}, s.listProcessIDs(recipients)...)
	}
}

func (s *scope) After(delay time.Duration, callback func()) func() {
	return s.Env.After(delay, s.guardCallback(callback))
}

func (s *scope) Go(work, done func()) {
	s.workCount.Add(1)
	s.Env.Go(func() {
		work()
		s.workCount.Add(-1)
	}, s.guardCallback(done))
}

func (s *scope) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	s.Env.Persist(store, batch, s.guardCallback(durable))
}
