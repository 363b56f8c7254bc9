package statesync

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// cacheBytesPerCapturedPage makes the captures of a tiny cache, which only tests have, correspondingly small.
const cacheBytesPerCapturedPage = 64 << 10

// State is the trie at the sealed height plus, on an executor, the writes of its unsealed results.
// It is safe for concurrent use. The event loop never takes the lock of database, which can be held for long.
type State struct {
	database  *state.Database
	writeBack *writeBack

	// undoMutex guards undoLog and changes of seal. It is taken after the lock of database.
	undoMutex sync.Mutex
	seal      atomic.Pointer[protocol.Seal]
	// undoLog holds the effects of each height above seal. Their Old leaves reverse them.
	undoLog [][]protocol.ChunkEffects

	// completeHeight is the sealed height from which the trie is a state. Below it, the trie holds
	// snapshot pages of several heights. It is blockstore.MaxHeight while pages are being fetched.
	completeHeight atomic.Uint64
	// snapshotHeight is the highest height of any snapshot page in the trie. The lock of database guards it.
	snapshotHeight uint64
	// reversal is nil unless the trie lacks the unsealed writes for the moment. The lock of database guards it.
	reversal *reversal
	// reversalCount counts the reversals.
	reversalCount atomic.Int64
}

// newState returns the state of the checkpoint of w, which has no seal until finishReplay.
func newState(w *writeBack) *State {
	s := &State{database: w.database, writeBack: w, snapshotHeight: w.manifest.CompleteHeight}
	s.completeHeight.Store(s.snapshotHeight)
	return s
}

// replayEntries writes entries of the durable block store up to height, before finishReplay.
func (s *State) replayEntries(entries []state.Entry, height uint64) error {
	if err := s.writeBack.raiseCompleteHeight(height); err != nil {
		return err
	}
	// A group loads a small part of the cache, even if each entry needs two pages.
	const cacheBytesPerEntry, minGroupLength = 64 << 10, 256
	for group := range slices.Chunk(entries, max(int(s.database.GetStatistics().CacheLimitBytes/cacheBytesPerEntry), minGroupLength)) {
		s.updateTrie(group, func(*state.Trie) {})
		if err := s.database.Trim(); err != nil {
			return err
		}
	}
	return nil
}

// finishReplay sets the seal, and checks the root unless snapshot pages are newer.
func (s *State) finishReplay(seal protocol.Seal) error {
	s.seal.Store(&seal)
	if !s.IsComplete() {
		return nil
	}
	s.database.FinishRecovery()
	return checkDatabaseRoot(s.database, &seal.Header)
}

// IsComplete reports whether the trie is a state, and not a mix of snapshot pages.
func (s *State) IsComplete() bool { return s.seal.Load().Header.Height >= s.completeHeight.Load() }

// IsResident reports whether the whole state is in memory, so that Prefetch is unnecessary.
func (s *State) IsResident() bool { return s.database.IsResident() }

// Prefetch loads the pages of keys without holding the lock, so that Read and Advance do not wait for the disk.
func (s *State) Prefetch(keys []state.Key) { s.database.Prefetch(keys) }

// Read calls read with the latest trie, unsealed writes included, under a read lock.
func (s *State) Read(read func(*state.Trie)) {
	for !s.tryReadLatest(read) {
		s.writeLatest(func(*state.Trie) {})
	}
}

// Advance calls advance under the write lock. advance applies the next block to the trie and
// returns it with the Writes of every chunk complete, or changes nothing and returns nil.
func (s *State) Advance(advance func(*state.Trie) *protocol.ExecutedBlock) {
	s.writeLatest(func(trie *state.Trie) {
		if executed := advance(trie); executed != nil {
			s.undoMutex.Lock()
			defer s.undoMutex.Unlock()
			s.undoLog = append(s.undoLog, executed.Effects)
		}
	})
}

// ConfirmSeal raises the seal to a height whose writes the trie already has.
func (s *State) ConfirmSeal(seal protocol.Seal) {
	s.undoMutex.Lock()
	defer s.undoMutex.Unlock()
	s.undoLog = slices.Clone(s.undoLog[seal.Header.Height-s.seal.Load().Header.Height:])
	s.seal.Store(&seal)
}

// updateTrie prefetches and writes entries, and calls finish under the same lock.
func (s *State) updateTrie(entries []state.Entry, finish func(*state.Trie)) {
	if !s.IsResident() {
		s.Prefetch(listKeys(entries))
	}
	s.writeLatest(func(trie *state.Trie) {
		trie.Update(entries)
		finish(trie)
	})
}

// ApplySealed writes entries, the net change from the sealed height to seal. The undo log must be
// empty.
func (s *State) ApplySealed(entries []state.Entry, seal protocol.Seal) (err error) {
	isComplete := seal.Header.Height >= s.completeHeight.Load()
	s.updateTrie(entries, func(trie *state.Trie) {
		if isComplete {
			err = checkRoot(trie, &seal.Header)
		}
		if err == nil {
			s.undoMutex.Lock()
			defer s.undoMutex.Unlock()
			s.seal.Store(&seal)
		}
	})
	if isComplete {
		s.database.FinishRecovery()
	}
	return err
}

// applyPage writes the entries of a snapshot page of height that are newer than the seal, and deletes the keys of its range
// that it lacks. The undo log must be empty and the state incomplete.
func (s *State) applyPage(page *state.RangePage, height uint64) {
	sealedHeight := s.seal.Load().Header.Height
	raiseHeight := func(*state.Trie) { s.snapshotHeight = max(s.snapshotHeight, height) }
	// After a crash during an earlier snapshot, a stored hash may include a deletable key that neither the stored pages nor
	// page have. Its nearest neighbour in the trie is deletable too or the activation key, so the writes of those repair that hash.
	isUnchanged := func(entry state.Entry) bool {
		return entry.Leaf.Height <= sealedHeight && !entry.Key.IsDeletable() && entry.Key[0] != protocol.ActivationTable
	}
	s.updateTrie(slices.DeleteFunc(slices.Clone(page.Entries), isUnchanged), raiseHeight)
	for keys, hasMore := page.Keys.SelectDeletable(); hasMore; {
		var deletions []state.Entry
		s.database.PrefetchRange(keys, PageLeafCount)
		s.Read(func(trie *state.Trie) {
			deletions, keys, hasMore = trie.ListDeletions(keys, page.Entries, PageLeafCount)
		})
		s.updateTrie(deletions, raiseHeight)
	}
}

// proveRange returns the proof of a page of the latest trie, and the root that it is against.
func (s *State) proveRange(keys state.KeyRange) (proof []byte, root protocol.Hash) {
	s.database.PrefetchRange(keys, PageLeafCount)
	s.Read(func(trie *state.Trie) { proof, root = trie.ProveRange(keys, PageLeafCount), trie.Root() })
	return proof, root
}

// ExecuteSibling calls execute with the parent state of latest, the block of the last Advance, and returns the result
// of execute. The state is unchanged afterwards.
func (s *State) ExecuteSibling(latest *protocol.ExecutedBlock, execute func(*state.Trie) *protocol.ExecutedBlock) (result protocol.Result) {
	s.writeLatest(func(trie *state.Trie) {
		undone := [][]protocol.ChunkEffects{latest.Effects}
		trie.Update(listOldEntries(undone))
		sibling := execute(trie)
		trie.Update(listOldEntries([][]protocol.ChunkEffects{sibling.Effects}))
		trie.Update(listNewEntries(latest.Block.Header.Height-1, undone))
		result = sibling.Result
	})
	return result
}

// RollBack reverses the writes above the result with header, which is at least the sealed height.
func (s *State) RollBack(header *protocol.ResultHeader) (err error) {
	s.writeLatest(func(trie *state.Trie) {
		s.undoMutex.Lock()
		keptCount := header.Height - s.seal.Load().Header.Height
		undone := s.undoLog[keptCount:]
		s.undoLog = slices.Clone(s.undoLog[:keptCount])
		s.undoMutex.Unlock()

		entries := listOldEntries(undone)
		trie.Update(entries)
		if err = checkRoot(trie, header); err == nil {
			s.writeBack.revertWrites(header.Height, entries)
		}
	})
	return err
}

// listOldEntries returns the entries that reverse the consecutive blocks with effects.
func listOldEntries(blockEffects [][]protocol.ChunkEffects) []state.Entry {
	var runs [][]state.Entry
	for _, effects := range slices.Backward(blockEffects) {
		for _, chunk := range slices.Backward(effects) {
			run := make([]state.Entry, len(chunk.Writes))
			for index, write := range chunk.Writes {
				run[index] = state.Entry{Key: write.Key, Leaf: write.Old}
			}
			runs = append(runs, run)
		}
	}
	return mergeRuns(runs)
}

// listNewEntries returns the entries that the consecutive blocks with effects write, which follow baseHeight.
func listNewEntries(baseHeight uint64, blockEffects [][]protocol.ChunkEffects) []state.Entry {
	var runs [][]state.Entry
	for index, effects := range blockEffects {
		for _, chunk := range effects {
			runs = append(runs, listEntries(baseHeight+1+uint64(index), chunk.Writes))
		}
	}
	return mergeRuns(runs)
}

// captureNext queues the next changes of the current sweep, and returns their size.
func (s *State) captureNext() (byteCount int) {
	pageCount := min(state.MaxCapturePages, 1+int(s.database.GetStatistics().CacheLimitBytes/cacheBytesPerCapturedPage))
	s.Read(func(*state.Trie) {
		s.undoMutex.Lock()
		height := s.seal.Load().Header.Height + uint64(len(s.undoLog))
		s.undoMutex.Unlock()
		byteCount = s.writeBack.captureNext(queuedWrite{height: height, snapshotHeight: s.snapshotHeight}, pageCount)
	})
	return byteCount
}

// ErrWrongRoot reports that the stored state, with the blocks after it, differs from the sealed one. Only a new state repairs that.
var ErrWrongRoot = errors.New("state root")

func checkRoot(trie *state.Trie, header *protocol.ResultHeader) error {
	if trie.Root() != header.StateRoot {
		return fmt.Errorf("%w at height %d is %s, expected %s", ErrWrongRoot, header.Height, trie.Root(), header.StateRoot)
	}
	return nil
}
