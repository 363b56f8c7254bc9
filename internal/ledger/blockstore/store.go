package blockstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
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
	// blockTable holds all blocks, so that keys are written in ascending order.
	// The key (height, 0) holds a SealedBlock without effects, and (height, 1+i) the ChunkEffects of
	// chunk i.
	blockTable = 'a'
	// extentTable and openExtentTable have one key each. Each sync writes the former, so it sorts after the blocks:
	// a flush then overlaps no older table.
	extentTable, openExtentTable = 'e', 'A'
	// MaxHeight exceeds every height.
	MaxHeight = math.MaxUint64
	// HeightOverheadBytes is what a height costs a replay, in addition to its effects.
	HeightOverheadBytes = 1 << 10
)

// Store holds the sealed blocks of a node. Its methods that read or append blocks are safe for concurrent use. Those
// that involve the extent may be called only from the loop.
type Store struct {
	env node.Env
	// Records is the underlying key-value store. Earlier releases have left a key in each of its tables 'f' and 'l'.
	Records storage.Store
	// GetHeight returns the node's sealed height.
	GetHeight func() uint64
	// retainedHeights is the least number of recent heights that the node keeps. 0 keeps all.
	retainedHeights uint64
	extent          extent
	// firstHeight is the height from which no block is missing. It rises before a deletion.
	firstHeight atomic.Uint64
	// uncheckedHeight is the highest height that the extent may name wrongly, or 0.
	uncheckedHeight atomic.Uint64
	// sealedHeight is the sealed height at the last publication of the extent.
	sealedHeight     atomic.Uint64
	firstHeightGauge prometheus.Gauge
}

// Open opens and syncs the store. The caller restores its sealed height from the blocks, and then calls LoadExtent.
func Open(env node.Env, retainedHeights uint64, getHeight func() uint64) (*Store, error) {
	records, err := env.OpenStore("archive", storage.Bulk)
	if err != nil {
		return nil, err
	}
	// After a process crash, the store can hold data that is not synced yet.
	if err := records.Sync(); err != nil {
		return nil, fmt.Errorf("sync the archive: %w", err)
	}
	return &Store{
		env: env, Records: records, GetHeight: getHeight, retainedHeights: retainedHeights,
		firstHeightGauge: node.NewGauge(env, "remint_replica_first_height", "Height from which the archive is complete."),
	}, nil
}

// MakeHeadKey returns the key of the block at height without its effects.
func MakeHeadKey(height uint64) []byte { return storage.MakeKey(blockTable, height, 0) }

// MakeChunkKey returns the key of the effects of a chunk.
func MakeChunkKey(height uint64, chunkIndex int) []byte {
	return storage.MakeKey(blockTable, height, uint64(chunkIndex)+1)
}

// AppendBlocks stores blocks atomically, without a sync, and returns their replay cost in bytes.
func (s *Store) AppendBlocks(blocks []*Sealed) (byteCount int, err error) {
	var batch storage.Batch
	for _, sealed := range blocks {
		block := sealed.Block
		height := block.Block.Header.Height
		batch.Set(MakeHeadKey(height), wire.Encode(&protocol.SealedBlock{Record: block.Record, Block: block.Block}))
		byteCount += HeightOverheadBytes
		for index := range block.Effects {
			data := sealed.GetEncodedEffects(index)
			batch.Set(MakeChunkKey(height, index), data)
			byteCount += len(data)
		}
	}
	if err := s.Records.Apply(&batch); err != nil {
		return 0, fmt.Errorf("archive %d blocks: %w", len(blocks), err)
	}
	return byteCount, nil
}

func (s *Store) getValue(key []byte) ([]byte, error) {
	sealedHeight := s.sealedHeight.Load()
	data, found, err := s.Records.Get(key)
	if err != nil || found {
		return data, err
	}
	height, firstHeight := binary.BigEndian.Uint64(key[1:]), max(s.uncheckedHeight.Load()+1, s.firstHeight.Load())
	if height > 0 && height < firstHeight {
		return nil, fmt.Errorf("%w: first_height=%d", ErrNotRetained, firstHeight)
	}
	// ErrNotFound would deny a sealed block.
	if height > 0 && height <= sealedHeight && bytes.Equal(key, MakeHeadKey(height)) {
		return nil, fmt.Errorf("%w: the disk lacks it although first_height=%d", ErrNotRetained, firstHeight)
	}
	return nil, ErrNotFound
}

func (s *Store) decodeValue(key []byte, value wire.Coder) error {
	data, err := s.getValue(key)
	if err != nil {
		return err
	}
	return s.reportCorruption(key, wire.Decode(data, value))
}

// reportCorruption stops the node and returns the reason, unless cause is nil.
func (s *Store) reportCorruption(key []byte, cause error) error {
	if cause == nil {
		return nil
	}
	err := fmt.Errorf("store archive: corrupt record with key=%x: %w", key, cause)
	s.env.Fail(err)
	return err
}

// GetHead returns the block at height without its effects.
func (s *Store) GetHead(height uint64) (*protocol.SealedBlock, error) {
	var block protocol.SealedBlock
	if err := s.decodeValue(MakeHeadKey(height), &block); err != nil {
		return nil, fmt.Errorf("read sealed block %d: %w", height, err)
	}
	return &block, nil
}

// GetEncodedEffects returns the encoded ChunkEffects of a chunk.
func (s *Store) GetEncodedEffects(height uint64, chunkIndex int) ([]byte, error) {
	return s.getValue(MakeChunkKey(height, chunkIndex))
}

// GetEffects returns the effects of a chunk.
func (s *Store) GetEffects(height uint64, chunkIndex int) (*protocol.ChunkEffects, error) {
	var effects protocol.ChunkEffects
	err := ErrNotFound
	if chunkIndex >= 0 {
		err = s.decodeValue(MakeChunkKey(height, chunkIndex), &effects)
	}
	if err != nil {
		return nil, fmt.Errorf("read chunk %d of sealed block %d: %w", chunkIndex, height, err)
	}
	return &effects, nil
}

// GetBlock returns the block at height. Its error wraps ErrNotFound or ErrNotRetained if the store lacks it.
func (s *Store) GetBlock(height uint64) (*protocol.SealedBlock, error) {
	block, err := s.GetHead(height)
	if err != nil {
		return nil, err
	}
	for index := range block.Record.Approved.Result.Chunks {
		effects, err := s.GetEffects(height, index)
		if err != nil {
			return nil, err
		}
		block.Effects = append(block.Effects, *effects)
	}
	return block, nil
}

// GetCheckedBlock is GetBlock, after a check of the block against the hashes of its seal.
func (s *Store) GetCheckedBlock(height uint64) (*Sealed, error) {
	block, err := s.GetBlock(height)
	if err != nil {
		return nil, err
	}
	checked, err := block.CheckEffects()
	return &Sealed{Block: block, Checked: checked}, s.reportCorruption(MakeHeadKey(height), errors.Join(err, block.CheckHead(height)))
}

// ScanEffects passes to visit the encoded ChunkEffects of the consecutive blocks above baseHeight, until visit returns false.
// data is valid only during the call.
func (s *Store) ScanEffects(baseHeight uint64, visit func(height uint64, data []byte) bool) (lastHeight uint64, err error) {
	lastHeight = baseHeight
	err = s.Records.Scan(MakeHeadKey(baseHeight+1), MakeHeadKey(MaxHeight), func(key, value []byte) bool {
		// The blocks above a gap belong to a state that the node has lost.
		if binary.BigEndian.Uint64(key[1:]) > lastHeight+1 {
			return false
		}
		lastHeight = binary.BigEndian.Uint64(key[1:])
		return binary.BigEndian.Uint64(key[9:]) == 0 || visit(lastHeight, value)
	})
	return lastHeight, err
}
