package statesync

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func openTestState(t *testing.T, store storage.Store, sealedHeight uint64) *State {
	database, err := state.Open(store, state.Options{CacheBytes: defaultCacheBytes})
	require.NoError(t, err)
	s := newState(&writeBack{database: database, store: store})
	s.seal.Store(&protocol.Seal{Header: protocol.ResultHeader{Height: sealedHeight}})
	return s
}

// The first snapshot has the only deletable key, and the second lacks it.
func TestSecondSnapshotRepairsTheHashesOfAnInterruptedOne(t *testing.T) {
	leaf := state.Leaf{Value: []byte{1}, Height: 1}
	var entries []state.Entry
	for index := range 2000 {
		entries = append(entries, state.Entry{Key: state.Key{1, byte(index >> 8), byte(index)}, Leaf: leaf})
	}
	entries = append(entries, state.Entry{Key: state.Key{protocol.ActivationTable}, Leaf: leaf}, state.Entry{Key: state.Key{protocol.LastDeletableTable + 1}, Leaf: leaf})
	trie, changed := state.NewTrie(), state.NewTrie()
	trie.Update(entries)
	for index := range 2000 {
		entries[index].Leaf.Height = 5
	}
	changed.Update(entries)
	header := protocol.ResultHeader{Height: 9, StateRoot: changed.Root()}
	order := state.Entry{Key: state.Key{protocol.ActivationTable + 1}, Leaf: state.Leaf{Value: []byte{1}, Height: 5}}

	for writtenCount, isFinished := 1, false; !isFinished; writtenCount++ {
		store := storage.NewMemory()
		_, err := state.Import(store, trie.EmitSections)
		require.NoError(t, err)
		s := openTestState(t, store, 1)
		s.applyPage(&state.RangePage{Entries: slices.Insert(slices.Clone(entries), len(entries)-1, order)}, 5)
		for range writtenCount {
			var changes *state.Changes
			s.Read(func(*state.Trie) { changes, isFinished = s.database.CaptureNext(1) })
			require.NoError(t, s.database.WriteChanges([]*state.Changes{changes}, &storage.Batch{}))
		}

		s = openTestState(t, store, 1)
		s.applyPage(&state.RangePage{Entries: entries}, header.Height)
		require.NoError(t, s.finishReplay(protocol.Seal{Header: header}), "crash after %d writes", writtenCount)
		require.ErrorIs(t, s.finishReplay(protocol.Seal{Header: protocol.ResultHeader{Height: 9}}), ErrWrongRoot)
	}
}
