package statesync

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// reversal records that the trie of a State is that of seal, because the writes of undone have been reversed. Behind a
// full window that takes longer than a page request may wait, so it lasts until anything else needs the trie.
type reversal struct {
	seal   *protocol.Seal
	undone [][]protocol.ChunkEffects
}

// endReversal applies the reversed writes again. The caller holds the write lock.
func (s *State) endReversal(trie *state.Trie) {
	if r := s.reversal; r != nil {
		trie.Update(listNewEntries(r.seal.Header.Height, r.undone))
		s.reversal = nil
	}
}

// writeLatest calls write with the latest trie, unsealed writes included, under the write lock.
func (s *State) writeLatest(write func(*state.Trie)) {
	s.database.Write(func(trie *state.Trie) {
		s.endReversal(trie)
		write(trie)
	})
}

// tryReadLatest calls read under the read lock and returns true, unless there is a reversal.
func (s *State) tryReadLatest(read func(*state.Trie)) (isRead bool) {
	s.database.Read(func(trie *state.Trie) {
		if isRead = s.reversal == nil; isRead {
			read(trie)
		}
	})
	return isRead
}

// ProveSealedRanges returns the proof of a page for each of ranges, against seal. That is nil if the state is incomplete.
func (s *State) ProveSealedRanges(ranges []state.KeyRange) (proofs [][]byte, seal *protocol.Seal) {
	proofs = make([][]byte, len(ranges))
	for _, keys := range ranges {
		s.database.PrefetchRange(keys, PageLeafCount)
	}
	s.database.Write(func(trie *state.Trie) {
		if !s.IsComplete() {
			return
		}
		s.undoMutex.Lock()
		seal = s.seal.Load()
		undone := s.undoLog
		s.undoMutex.Unlock()
		if s.reversal == nil || s.reversal.seal != seal {
			s.endReversal(trie)
			trie.Update(listOldEntries(undone))
			s.reversal = &reversal{seal, undone}
			s.reversalCount.Add(1)
		}
		for index, keys := range ranges {
			proofs[index] = trie.ProveRange(keys, PageLeafCount)
		}
	})
	return proofs, seal
}

// CountReversals returns the number of times that the unsealed writes were reversed for pages.
func (s *State) CountReversals() int64 { return s.reversalCount.Load() }
