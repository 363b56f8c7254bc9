package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/upstream"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// firstHeightLifetime is the time for which a refusal's FirstHeight is used. A backfill lowers it.
const firstHeightLifetime = 5 * time.Second

// sourceSet holds the peers that serve new heights, and what their refusals say about the heights that they keep.
type sourceSet struct {
	env node.Env
	// executors holds the other executors. upstreams is nil on an executor.
	executors []peer.ID
	upstreams *upstream.Set
	refusals  map[peer.ID]sourceRefusal
}

type sourceRefusal struct {
	firstHeight uint64
	receivedAt  time.Time
}

func newSourceSet(env node.Env, committee *protocol.Committee, upstreams *upstream.Set) *sourceSet {
	executors := slices.DeleteFunc(slices.Clone(committee.ListIDs(peer.Executor)), func(id peer.ID) bool { return id == env.Self() })
	s := &sourceSet{env: env, executors: executors, upstreams: upstreams, refusals: map[peer.ID]sourceRefusal{}}
	s.updateConnections()
	return s
}

func (s *sourceSet) updateConnections() {
	if len(s.upstreams.ListActive()) > 0 {
		s.env.Disconnect(s.executors...)
	} else {
		s.env.Connect(s.executors...)
	}
}

// listPeers returns the upstreams in use, or else the other executors.
func (s *sourceSet) listPeers() []peer.ID {
	if active := s.upstreams.ListActive(); len(active) > 0 {
		return active
	}
	return slices.Clone(s.executors)
}

// recordRefusal notes the FirstHeight of refusal, which may be nil.
func (s *sourceSet) recordRefusal(id peer.ID, refusal *fetch.Refusal) {
	if refusal != nil && !refusal.IsBusy {
		s.refusals[id] = sourceRefusal{refusal.FirstHeight, s.env.Now()}
	}
}

// isLacking reports whether id has recently said that its store starts above height.
func (s *sourceSet) isLacking(id peer.ID, height uint64) bool {
	refusal := s.refusals[id]
	return height < refusal.firstHeight && s.env.Now().Sub(refusal.receivedAt) < firstHeightLifetime
}

// listSources returns the peers that may have height. The executors take the place of upstreams that have all pruned it.
func (s *sourceSet) listSources(height uint64) []peer.ID {
	isLacking := func(id peer.ID) bool { return s.isLacking(id, height) }
	if ids := slices.DeleteFunc(s.listPeers(), isLacking); len(ids) > 0 {
		return ids
	}
	return slices.DeleteFunc(slices.Clone(s.executors), isLacking)
}

// countLacking returns the number of executors that say that they do not keep height.
func (s *sourceSet) countLacking(height uint64) (count int) {
	for _, id := range s.executors {
		if s.isLacking(id, height) {
			count++
		}
	}
	return count
}

// shuffleSlice shuffles elements in place and returns them.
func shuffleSlice[T any](env node.Env, elements []T) []T {
	env.Random().Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}
