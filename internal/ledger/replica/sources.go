package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// firstHeightLifetime is the time for which a refusal's FirstHeight is used. A backfill lowers it.
const firstHeightLifetime = 5 * time.Second

// sourceSet holds the other executors, and what their refusals say about the heights that they keep.
type sourceSet struct {
	env       node.Env
	executors []peer.ID
	refusals  map[peer.ID]sourceRefusal
}

type sourceRefusal struct {
	firstHeight uint64
	receivedAt  time.Time
}

func newSourceSet(env node.Env, committee *protocol.Committee) *sourceSet {
	executors := slices.DeleteFunc(slices.Clone(committee.ListIDs(peer.Executor)), func(id peer.ID) bool { return id == env.Self() })
	env.Connect(executors...)
	return &sourceSet{env: env, executors: executors, refusals: map[peer.ID]sourceRefusal{}}
}

// recordRefusal notes the FirstHeight of refusal, which may be nil.
func (s *sourceSet) recordRefusal(id peer.ID, refusal *fetch.Refusal) {
	if refusal != nil && !refusal.IsBusy {
		s.refusals[id] = sourceRefusal{refusal.FirstHeight, s.env.Now()}
	}
}

// listSources returns the executors but those that have recently said that their stores start above height.
func (s *sourceSet) listSources(height uint64) []peer.ID {
	return slices.DeleteFunc(slices.Clone(s.executors), func(id peer.ID) bool {
		refusal := s.refusals[id]
		return height < refusal.firstHeight && s.env.Now().Sub(refusal.receivedAt) < firstHeightLifetime
	})
}

// countLacking returns the number of executors that say that they do not keep height.
func (s *sourceSet) countLacking(height uint64) int {
	return len(s.executors) - len(s.listSources(height))
}

// shuffleSlice shuffles elements in place and returns them.
func shuffleSlice[T any](env node.Env, elements []T) []T {
	env.Random().Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}
