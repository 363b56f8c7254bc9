package statesync

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// ApplyWrites writes the effects of block to trie, the state of its parent, without executing it.
// It returns an error if they are out of order or do not give the block's state root.
func ApplyWrites(trie *state.Trie, block *protocol.SealedBlock) error {
	for chunkIndex, effects := range block.Effects {
		for index := 1; index < len(effects.Writes); index++ {
			if state.CompareKeys(effects.Writes[index-1].Key, effects.Writes[index].Key) >= 0 {
				return fmt.Errorf("chunk %d: write %d has key %x, expected ascending keys", chunkIndex, index, effects.Writes[index].Key)
			}
		}
	}
	trie.Update(MergeWrites([]*blockstore.Sealed{{Block: block}}))
	return checkRoot(trie, &block.Record.Approved.Result.Header)
}

// ListWrittenKeys returns the key of every write of effects, for a prefetch.
func ListWrittenKeys(effects []protocol.ChunkEffects) (keys []state.Key) {
	for _, chunk := range effects {
		keys = slices.Grow(keys, len(chunk.Writes))
		for index := range chunk.Writes {
			keys = append(keys, chunk.Writes[index].Key)
		}
	}
	return keys
}

func listKeys(entries []state.Entry) []state.Key {
	keys := make([]state.Key, len(entries))
	for index := range entries {
		keys[index] = entries[index].Key
	}
	return keys
}

// MergeWrites returns the net change of consecutive blocks. One trie update for all of them hashes
// each shared branch once.
func MergeWrites(blocks []*blockstore.Sealed) []state.Entry {
	var runs [][]state.Entry
	for _, sealed := range blocks {
		for index := range sealed.Block.Effects {
			runs = append(runs, listEntries(sealed.Block.Block.Header.Height, sealed.Block.Effects[index].Writes))
		}
	}
	return mergeRuns(runs)
}

// listEntries returns the new leaves of the writes of a chunk at height.
func listEntries(height uint64, writes []protocol.Write) []state.Entry {
	entries := make([]state.Entry, len(writes))
	for index := range writes {
		entries[index] = state.Entry{Key: writes[index].Key, Leaf: state.Leaf{Value: writes[index].Value, Height: height}}
	}
	return entries
}

// mergeRuns merges strictly ascending runs into one, on all cores. The last entry of a key wins.
func mergeRuns(runs [][]state.Entry) []state.Entry {
	if len(runs) == 0 {
		return nil
	}
	for len(runs) > 1 {
		merged := make([][]state.Entry, len(runs)/2, len(runs)/2+1)
		parallel.ForEach(len(merged), func(index int) { merged[index] = mergePair(runs[2*index], runs[2*index+1]) })
		runs = append(merged, runs[2*len(merged):]...)
	}
	return runs[0]
}

func mergePair(earlier, later []state.Entry) []state.Entry {
	merged := make([]state.Entry, 0, len(earlier)+len(later))
	for len(earlier) > 0 && len(later) > 0 {
		switch order := state.CompareKeys(earlier[0].Key, later[0].Key); {
		case order < 0:
			merged, earlier = append(merged, earlier[0]), earlier[1:]
		case order > 0:
			merged, later = append(merged, later[0]), later[1:]
		default:
			earlier = earlier[1:]
		}
	}
	return append(append(merged, earlier...), later...)
}
