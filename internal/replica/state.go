package replica

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// unknownHeight exceeds every height.
const unknownHeight = math.MaxUint64

// State is the trie at the sealed height plus, on an executor, the writes of its unsealed results.
// It is safe for concurrent use. The event loop never takes trieMutex, which can be held for long.
type State struct {
	trieMutex sync.RWMutex
	trie      *state.Trie

	// undoMutex guards undoLog and changes of seal. It is taken after trieMutex.
	undoMutex sync.Mutex
	seal      atomic.Pointer[protocol.Seal]
	// undoLog holds the effects of each height above seal. Their Old leaves reverse them.
	undoLog [][]protocol.ChunkEffects

	// completeHeight is the sealed height from which the trie is a state. Below it, the trie holds
	// snapshot pages of several heights. It is unknownHeight while pages are being fetched.
	completeHeight atomic.Uint64
	// entryCount is the size of the trie, for the event loop.
	entryCount atomic.Int64
}

func newState(trie *state.Trie, seal protocol.Seal, completeHeight uint64) *State {
	s := &State{trie: trie}
	s.seal.Store(&seal)
	s.completeHeight.Store(completeHeight)
	s.entryCount.Store(int64(trie.Len()))
	return s
}

func (s *State) isComplete() bool { return s.seal.Load().Header.Height >= s.completeHeight.Load() }

// Read calls read with the latest trie, unsealed writes included, under a read lock.
func (s *State) Read(read func(*state.Trie)) {
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	read(s.trie)
}

// Advance calls advance under the write lock. advance applies the next block to the trie and
// returns it with the Writes of every chunk complete, or changes nothing and returns nil.
func (s *State) Advance(advance func(*state.Trie) *protocol.ExecutedBlock) {
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	if executed := advance(s.trie); executed != nil {
		s.entryCount.Store(int64(s.trie.Len()))
		s.undoMutex.Lock()
		defer s.undoMutex.Unlock()
		s.undoLog = append(s.undoLog, executed.Effects)
	}
}

// confirmSeal raises the seal to a height whose writes the trie already has.
func (s *State) confirmSeal(seal protocol.Seal) {
	s.undoMutex.Lock()
	defer s.undoMutex.Unlock()
	s.undoLog = slices.Clone(s.undoLog[seal.Header.Height-s.seal.Load().Header.Height:])
	s.seal.Store(&seal)
}

// applySealed writes entries, the net change from the sealed height to seal. The undo log must be
// empty.
func (s *State) applySealed(entries []state.Entry, seal protocol.Seal) error {
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	s.trie.Update(entries)
	s.entryCount.Store(int64(s.trie.Len()))
	if err := checkRoot(s.trie, &seal.Header); err != nil && seal.Header.Height >= s.completeHeight.Load() {
		return err
	}
	s.undoMutex.Lock()
	defer s.undoMutex.Unlock()
	s.seal.Store(&seal)
	return nil
}

// applyPage writes the entries of a snapshot page that are newer than the seal. The undo log must be
// empty and the state incomplete.
func (s *State) applyPage(entries []state.Entry) {
	sealedHeight := s.seal.Load().Header.Height
	changed := slices.DeleteFunc(slices.Clone(entries), func(entry state.Entry) bool { return entry.Leaf.Height <= sealedHeight })
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	s.trie.Update(changed)
	s.entryCount.Store(int64(s.trie.Len()))
}

// proveRange returns the proof of a page of the latest trie, and the root that it is against.
func (s *State) proveRange(keys state.KeyRange) (proof []byte, root protocol.Hash) {
	s.Read(func(trie *state.Trie) { proof, root = trie.ProveRange(keys, pageLeafCount), trie.Root() })
	return proof, root
}

// rollBack reverses the writes above the result with header, which is at least the sealed height.
func (s *State) rollBack(header *protocol.ResultHeader) error {
	s.trieMutex.Lock()
	defer s.trieMutex.Unlock()
	s.undoMutex.Lock()
	keptCount := header.Height - s.seal.Load().Header.Height
	undone := s.undoLog[keptCount:]
	s.undoLog = slices.Clone(s.undoLog[:keptCount])
	s.undoMutex.Unlock()

	var runs [][]state.Entry
	for _, effects := range slices.Backward(undone) {
		for _, chunk := range slices.Backward(effects) {
			run := make([]state.Entry, len(chunk.Writes))
			for index, write := range chunk.Writes {
				run[index] = state.Entry{Key: write.Key, Leaf: write.Old}
			}
			runs = append(runs, run)
		}
	}
	s.trie.Update(mergeRuns(runs))
	return checkRoot(s.trie, header)
}

// scanSealed visits the entries of the sealed state from start, in ascending order, until visit
// returns false. An entry is valid only during the call.
func (s *State) scanSealed(start state.Key, visit func(state.Entry) bool) {
	s.trieMutex.RLock()
	defer s.trieMutex.RUnlock()
	s.undoMutex.Lock()
	sealedHeight, undoLog := s.seal.Load().Header.Height, s.undoLog
	s.undoMutex.Unlock()
	s.trie.Scan(start, func(entry state.Entry) bool {
		for entry.Leaf.Height > sealedHeight {
			entry.Leaf = findOldLeaf(undoLog[entry.Leaf.Height-sealedHeight-1], entry.Key)
		}
		return !entry.Leaf.Exists() || visit(entry)
	})
}

// findOldLeaf returns the leaf of key before the block with effects, which wrote key.
func findOldLeaf(effects []protocol.ChunkEffects, key state.Key) state.Leaf {
	for _, chunk := range effects {
		index, found := slices.BinarySearchFunc(chunk.Writes, key, func(write protocol.Write, key state.Key) int {
			return state.CompareKeys(write.Key, key)
		})
		if found {
			return chunk.Writes[index].Old
		}
	}
	panic(fmt.Sprintf("find old leaf: the block that last wrote key %x has no write of it", key))
}

func checkRoot(trie *state.Trie, header *protocol.ResultHeader) error {
	if trie.Root() != header.StateRoot {
		return fmt.Errorf("state root at height %d is %s, expected %s", header.Height, trie.Root(), header.StateRoot)
	}
	return nil
}
