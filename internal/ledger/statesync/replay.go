package statesync

import (
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// replayGroupBytes is the amount of stored effects that a replay merges into one trie update.
const replayGroupBytes = 32 << 20

// storedChunk is the encoded ChunkEffects of a chunk at height.
type storedChunk struct {
	height uint64
	data   []byte
}

// replayWrites applies to target the writes of all heights above baseHeight. It returns the last
// height and the replay cost in bytes.
func replayWrites(store *blockstore.Store, target *State, baseHeight uint64) (lastHeight uint64, byteCount int, err error) {
	var group []storedChunk
	var groupErr error
	nextUpdateBytes := replayGroupBytes
	lastHeight, err = store.ScanEffects(baseHeight, func(height uint64, value []byte) bool {
		group = append(group, storedChunk{height, slices.Clone(value)})
		if byteCount += len(value); byteCount >= nextUpdateBytes {
			group, groupErr = nil, replayGroup(target, group)
			nextUpdateBytes = byteCount + replayGroupBytes
		}
		return groupErr == nil
	})
	if err = errors.Join(err, groupErr); err == nil {
		err = replayGroup(target, group)
	}
	if err != nil {
		return 0, 0, fmt.Errorf("replay the archive up to height %d: %w", lastHeight, err)
	}
	return lastHeight, byteCount + int(lastHeight-baseHeight)*blockstore.HeightOverheadBytes, nil
}

// replayGroup applies the net change of chunks, on all cores.
func replayGroup(target *State, chunks []storedChunk) error {
	runs, errs := make([][]state.Entry, len(chunks)), make([]error, len(chunks))
	parallel.ForEach(len(chunks), func(index int) {
		var effects protocol.ChunkEffects
		errs[index] = wire.Decode(chunks[index].data, &effects)
		runs[index] = listEntries(chunks[index].height, effects.Writes)
	})
	if err := errors.Join(errs...); err != nil || len(chunks) == 0 {
		return err
	}
	return target.replayEntries(mergeRuns(runs), chunks[len(chunks)-1].height)
}
