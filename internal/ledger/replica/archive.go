package replica

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

var (
	// ErrNotFound reports a height that is not archived yet, or a chunk that does not exist.
	ErrNotFound = errors.New("not in the archive")
	// ErrNotRetained reports a sealed height that another node may have.
	ErrNotRetained = errors.New("this node has pruned the height or has not backfilled it yet")
)

const (
	// archiveTable holds all blocks, so that keys are written in ascending order.
	// The key (height, 0) holds a SealedBlock without effects, and (height, 1+i) the ChunkEffects of
	// chunk i.
	archiveTable = 'a'
	// extentTable and openExtentTable have one key each. Each sync writes the former, so it sorts after the blocks:
	// a flush then overlaps no older table.
	extentTable, openExtentTable = 'e', 'A'
	// replayGroupBytes is the amount of archived effects that a replay merges into one trie update.
	replayGroupBytes = 32 << 20
	// heightOverheadBytes is what a height costs a replay, in addition to its effects.
	heightOverheadBytes = 1 << 10
)

// archive holds the sealed blocks. It is safe for concurrent use.
type archive struct {
	store storage.Store
	// firstHeight is the height from which no block is missing. It rises before a deletion.
	firstHeight *atomic.Uint64
	// uncheckedHeight is the highest height that the extent may name wrongly, or 0.
	uncheckedHeight *atomic.Uint64
	// sealedHeight is the sealed height at the last publication of the extent.
	sealedHeight *atomic.Uint64
	// failNode stops the node after a stored record has proved to be corrupt.
	failNode func(error)
}

func makeHeadKey(height uint64) []byte { return storage.MakeKey(archiveTable, height, 0) }

func makeChunkKey(height uint64, chunkIndex int) []byte {
	return storage.MakeKey(archiveTable, height, uint64(chunkIndex)+1)
}

// appendBlocks stores blocks atomically, without a sync, and returns their replay cost in bytes.
func (a archive) appendBlocks(blocks []*Sealed) (byteCount int, err error) {
	var batch storage.Batch
	for _, sealed := range blocks {
		block := sealed.Block
		height := block.Block.Header.Height
		batch.Set(makeHeadKey(height), wire.Encode(&protocol.SealedBlock{Record: block.Record, Block: block.Block}))
		byteCount += heightOverheadBytes
		for index := range block.Effects {
			data := sealed.getEncodedEffects(index)
			batch.Set(makeChunkKey(height, index), data)
			byteCount += len(data)
		}
	}
	if err := a.store.Apply(&batch); err != nil {
		return 0, fmt.Errorf("archive %d blocks: %w", len(blocks), err)
	}
	return byteCount, nil
}

func (a archive) getValue(key []byte) ([]byte, error) {
	sealedHeight := a.sealedHeight.Load()
	data, found, err := a.store.Get(key)
	if err != nil || found {
		return data, err
	}
	height, firstHeight := binary.BigEndian.Uint64(key[1:]), max(a.uncheckedHeight.Load()+1, a.firstHeight.Load())
	if height > 0 && height < firstHeight {
		return nil, fmt.Errorf("%w: first_height=%d", ErrNotRetained, firstHeight)
	}
	// ErrNotFound would deny a sealed block.
	if height > 0 && height <= sealedHeight && bytes.Equal(key, makeHeadKey(height)) {
		return nil, fmt.Errorf("%w: the disk lacks it although first_height=%d", ErrNotRetained, firstHeight)
	}
	return nil, ErrNotFound
}

func (a archive) decodeValue(key []byte, value wire.Coder) error {
	data, err := a.getValue(key)
	if err != nil {
		return err
	}
	return a.reportCorruption(key, wire.Decode(data, value))
}

// reportCorruption stops the node and returns the reason, unless cause is nil.
func (a archive) reportCorruption(key []byte, cause error) error {
	if cause == nil {
		return nil
	}
	err := fmt.Errorf("store archive: corrupt record with key=%x: %w", key, cause)
	a.failNode(err)
	return err
}

// getHead returns the block at height without its effects.
func (a archive) getHead(height uint64) (*protocol.SealedBlock, error) {
	var block protocol.SealedBlock
	if err := a.decodeValue(makeHeadKey(height), &block); err != nil {
		return nil, fmt.Errorf("read sealed block %d: %w", height, err)
	}
	return &block, nil
}

func (a archive) getEffects(height uint64, chunkIndex int) (*protocol.ChunkEffects, error) {
	var effects protocol.ChunkEffects
	err := ErrNotFound
	if chunkIndex >= 0 {
		err = a.decodeValue(makeChunkKey(height, chunkIndex), &effects)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %d of sealed block %d: %w", chunkIndex, height, err)
	}
	return &effects, nil
}

func (a archive) getBlock(height uint64) (*protocol.SealedBlock, error) {
	block, err := a.getHead(height)
	if err != nil {
		return nil, err
	}
	for index := range block.Record.Approved.Result.Chunks {
		effects, err := a.getEffects(height, index)
		if err != nil {
			return nil, err
		}
		block.Effects = append(block.Effects, *effects)
	}
	return block, nil
}

// getCheckedBlock is getBlock, after a check of the block against the hashes of its seal.
func (a archive) getCheckedBlock(height uint64) (*Sealed, error) {
	block, err := a.getBlock(height)
	if err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &Sealed{Block: block, Checked: checked}, a.reportCorruption(makeHeadKey(height), errors.Join(err, block.CheckHead(height)))
}

// getPart returns the part that request names, without decoding its effects.
func (a archive) getPart(request *PartRequest) (*BlockPart, error) {
	head, err := a.getHead(request.Height)
	if err != nil {
		return nil, err
	}
	part := &BlockPart{Block: head.Block, Result: head.Record.Approved.Result, PartIndex: request.PartIndex}
	if !request.matchesResult(&part.Result) {
		return nil, ErrNotFound
	}
	start, end := getPartRange(request.PartIndex, len(part.Result.Chunks))
	for index := start; index < end; index++ {
		data, err := a.getValue(makeChunkKey(request.Height, index))
		if err != nil {
			return nil, fmt.Errorf("read chunk %d of sealed block %d: %w", index, request.Height, err)
		}
		part.Effects = append(part.Effects, data)
	}
	return part, nil
}

func (m *PartRequest) matchesResult(result *protocol.Result) bool {
	return m.PartIndex < countParts(len(result.Chunks)) && m.ResultID == result.Header.ComputeID()
}

// archivedChunk is the encoded ChunkEffects of a chunk at height.
type archivedChunk struct {
	height uint64
	data   []byte
}

// replayWrites applies to target the writes of all heights above baseHeight. It returns the last
// height and the replay cost in bytes.
func (a archive) replayWrites(target *State, baseHeight uint64) (lastHeight uint64, byteCount int, err error) {
	var group []archivedChunk
	var groupErr error
	lastHeight = baseHeight
	nextUpdateBytes := replayGroupBytes
	err = a.store.Scan(makeHeadKey(baseHeight+1), makeHeadKey(unknownHeight), func(key, value []byte) bool {
		// The blocks above a gap belong to a state that the node has lost.
		if binary.BigEndian.Uint64(key[1:]) > lastHeight+1 {
			return false
		}
		lastHeight = binary.BigEndian.Uint64(key[1:])
		if binary.BigEndian.Uint64(key[9:]) == 0 {
			byteCount += heightOverheadBytes
			return true
		}
		group = append(group, archivedChunk{lastHeight, slices.Clone(value)})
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
	return lastHeight, byteCount, nil
}

// replayGroup applies the net change of chunks, on all cores.
func replayGroup(target *State, chunks []archivedChunk) error {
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
