package execution

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
)

// keySeeker is state.Trie.Seek on the state from which a transition starts.
type keySeeker func(start state.Key) (key state.Key, isFound bool)

// systemState is the contract.MigrationState of a transition. Every key that it uses enters the chunk's proof.
type systemState struct{ *transition }

func (s systemState) Get(key state.Key) []byte { return s.access(s.getSlot(key)).value }

func (s systemState) Set(key state.Key, value []byte) { s.access(s.getSlot(key)).value = value }

func (s systemState) Seek(start state.Key) (key state.Key, isFound bool) {
	s.Get(start)
	if key, isFound = s.seek(start); isFound {
		s.Get(key)
	}
	return key, isFound
}

// runSystemSteps commits what precedes the first transaction of chunk. It is idempotent.
func (t *transition) runSystemSteps(chunk *chunkExecution) {
	s := systemState{t}
	contract.MarkActivation(s.Get, s.Set, t.parameters.RulesVersion, t.height)
	contract.PayOperators(s.Get, s.Set, t.committee)
	if contract.HasMigration(t.committee) {
		contract.ContinueMigration(t.application, s, t.height, len(chunk.transactions))
	}
	t.commitJournal()
}

// prefetchingState is a contract.MigrationState that loads the page of each key without the state's lock. Its writes
// stay private.
type prefetchingState struct {
	state  State
	writes map[state.Key][]byte
}

func (s prefetchingState) Get(key state.Key) (value []byte) {
	if written, isWritten := s.writes[key]; isWritten {
		return written
	}
	s.state.Prefetch([]state.Key{key})
	s.state.Read(func(trie *state.Trie) { value = slices.Clone(trie.Get(key).Value) })
	return value
}

func (s prefetchingState) Set(key state.Key, value []byte) {
	s.state.Prefetch([]state.Key{key})
	s.writes[key] = value
}

func (s prefetchingState) Seek(start state.Key) (key state.Key, isFound bool) {
	s.state.Prefetch([]state.Key{start})
	s.state.Read(func(trie *state.Trie) { key, isFound = trie.Seek(start) })
	return key, isFound
}

// prefetchMigration starts to load the pages of the next migration steps, unless an earlier call is still loading.
// Their keys depend on values, so it finds them by running those steps on a private copy. No block waits for it.
func (e *Engine) prefetchMigration() {
	if e.skipsMigrationPrefetch || !contract.HasMigration(e.config.Committee) {
		return
	}
	e.skipsMigrationPrefetch = true
	isFinished := false
	e.env.Go(func() {
		if e.config.State.IsResident() {
			return
		}
		s := prefetchingState{e.config.State, map[state.Key][]byte{}}
		if isFinished = contract.IsMigrationFinished(s.Get(contract.MakeMigrationKey())); !isFinished {
			e.config.Application.RunMigrationStep(s, 2*contract.MaxMigrationBudget)
		}
	}, func() { e.skipsMigrationPrefetch = isFinished })
}
