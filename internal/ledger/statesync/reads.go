package statesync

import (
	"errors"
	"slices"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// ListEntries returns the first limit entries of the sealed state from start on, or ErrIncomplete.
func (s *State) ListEntries(start state.Key, limit int) (entries []state.Entry, err error) {
	s.database.PrefetchRange(state.KeyRange{Start: start}, limit)
	err = s.ReadSealed(nil, func(trie *state.Trie, _ *protocol.Seal) {
		trie.Scan(start, func(entry state.Entry) bool {
			entry.Leaf.Value = slices.Clone(entry.Leaf.Value)
			entries = append(entries, entry)
			return len(entries) < limit
		})
	})
	return entries, err
}

// ProveLatestRange is state.Trie.ProveRange for the sealed state, with the condition and the error of ReadSealed.
func (s *State) ProveLatestRange(keys state.KeyRange, leafCount int) (proof []byte, seal *protocol.Seal, err error) {
	s.database.PrefetchRange(keys, leafCount)
	err = s.ReadSealed(nil, func(trie *state.Trie, latest *protocol.Seal) { proof, seal = trie.ProveRange(keys, leafCount), latest })
	return proof, seal, err
}

// ErrIncomplete reports that a snapshot is being applied, so that there is no state to read.
var ErrIncomplete = errors.New("the state is being synchronized from a snapshot")

// ReadSealed calls read with the sealed state and its seal, under a read lock that delays the next
// height, or returns ErrIncomplete. It first loads the keys that read will access. The state must have no unsealed writes.
func (s *State) ReadSealed(keys []state.Key, read func(trie *state.Trie, seal *protocol.Seal)) error {
	err := ErrIncomplete
	s.Prefetch(keys)
	s.Read(func(trie *state.Trie) {
		if s.IsComplete() {
			err = nil
			read(trie, s.seal.Load())
		}
	})
	return err
}

// GetSeal returns the seal of the state without its unsealed writes.
func (s *State) GetSeal() protocol.Seal { return *s.seal.Load() }

// GetStatistics returns those of the state's database.
func (s *State) GetStatistics() state.Statistics { return s.database.GetStatistics() }

// ListUndoEntries returns the entries that reverse the unsealed writes.
func (s *State) ListUndoEntries() []state.Entry {
	s.undoMutex.Lock()
	defer s.undoMutex.Unlock()
	return listOldEntries(s.undoLog)
}
