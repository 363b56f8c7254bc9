// Package index locates executed transactions and state writes in the archive of sealed blocks.
//
// The store "index" is derived data and is never synced. Each flush ends by recording the height
// that it reached, so a start continues from the archive wherever a crash left it. Entries above that
// height are correct but may be incomplete.
//
//	'h'                      the last indexed height
//	't' transactionID[:16]   height, chunk index and index in the chunk of the executed copy
//	'w' key height           the first chunk of that height that wrote key (I13)
package index

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	heightTable      = 'h'
	transactionTable = 't'
	writeTable       = 'w'
	// idPrefixBytes leaves a second preimage at 2^128 work. A collision, at 2^64, can only hide a
	// transaction of whoever made it, because readers compare the whole ID.
	idPrefixBytes = 16
	// maxRecentChunks bounds the sealed data that waits in memory, and maxFlushChunks one flush. A
	// height counts as one more chunk.
	maxRecentChunks = 2048
	maxFlushChunks  = 256
	// The bounds of the concurrent parts of one flush.
	maxPartCount   = 4
	minPartEntries = 2048
)

// Archive is the source of sealed blocks. It must be safe for concurrent use.
type Archive interface {
	GetBlock(height uint64) (*protocol.SealedBlock, error)
}

// Location is the position of a transaction. Index is 0 for a write.
type Location struct {
	Height            uint64
	ChunkIndex, Index int
}

// Code implements wire.Coder.
func (l *Location) Code(c *wire.Codec) {
	wire.Uint(c, &l.Height)
	wire.Uint(c, &l.ChunkIndex)
	wire.Uint(c, &l.Index)
}

// Index is written from the loop. OpenView is safe for concurrent use.
type Index struct {
	env     node.Env
	store   storage.Store
	archive Archive
	// sealedHeight is the highest height that the archive is known to hold.
	sealedHeight uint64
	isFlushing   bool

	// mutex guards writes from the loop and reads from elsewhere.
	mutex sync.Mutex
	// storedHeight may exceed sealedHeight if a crash shortened the archive.
	storedHeight uint64
	// recent holds consecutive heights from storedHeight+1. Its elements are never overwritten.
	recent []*replica.Sealed
}

// Open opens the index and starts to bring it up to sealedHeight.
func Open(env node.Env, archive Archive, sealedHeight uint64) (*Index, error) {
	store, err := env.OpenStore("index", storage.Index)
	if err != nil {
		return nil, err
	}
	data, found, err := store.Get([]byte{heightTable})
	var last Location
	if err == nil && found {
		err = wire.Decode(data, &last)
	}
	if err != nil {
		return nil, fmt.Errorf("read the indexed height: %w", err)
	}
	x := &Index{env: env, store: store, archive: archive, sealedHeight: sealedHeight, storedHeight: last.Height}
	x.Flush()
	return x, nil
}

// Add makes the next sealed height visible from memory. A later Flush stores it.
func (x *Index) Add(sealed *replica.Sealed) {
	x.sealedHeight = sealed.Block.Block.Header.Height
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sealedHeight == x.getCoveredHeight()+1 {
		x.recent = append(x.recent, sealed)
	}
}

func (x *Index) getCoveredHeight() uint64 { return x.storedHeight + uint64(len(x.recent)) }

// IsCurrent reports whether the store and memory cover every sealed height.
func (x *Index) IsCurrent() bool { return x.getCoveredHeight() >= x.sealedHeight }

// IsBusy reports whether further heights should wait for the store.
func (x *Index) IsBusy() bool {
	chunkCount := 0
	for _, sealed := range x.recent {
		chunkCount += len(sealed.Checked) + 1
	}
	return !x.IsCurrent() || chunkCount > maxRecentChunks
}

// Flush stores all sealed heights, off the loop.
func (x *Index) Flush() {
	if x.isFlushing || x.storedHeight >= x.sealedHeight {
		return
	}
	x.isFlushing = true
	height, sealedHeight, recent := x.storedHeight, x.sealedHeight, x.recent
	var err error
	x.env.Go(func() { height, err = x.storeHeights(height, sealedHeight, recent) }, func() {
		if err != nil {
			x.env.Fail(fmt.Errorf("index height %d: %w", height, err))
			return
		}
		x.mutex.Lock()
		x.recent = slices.Clone(x.recent[min(height-x.storedHeight, uint64(len(x.recent))):])
		x.storedHeight = height
		x.mutex.Unlock()
		x.isFlushing = false
		x.Flush()
	})
}

// storeHeights stores some heights above storedHeight and returns the last of them.
func (x *Index) storeHeights(storedHeight, sealedHeight uint64, recent []*replica.Sealed) (height uint64, err error) {
	var batch storage.Batch
	height = storedHeight
	for chunkCount := 0; height < sealedHeight && chunkCount < maxFlushChunks; {
		height++
		var sealed *replica.Sealed
		if len(recent) > 0 {
			sealed, recent = recent[0], recent[1:]
		} else if sealed, err = x.loadSealed(height); err != nil {
			return height, err
		}
		addEntries(&batch, sealed)
		chunkCount += len(sealed.Checked) + 1
	}
	if err := x.applyEntries(batch.Operations); err != nil {
		return height, err
	}
	var marker storage.Batch
	marker.Set([]byte{heightTable}, wire.Encode(&Location{Height: height}))
	return height, x.store.Apply(&marker)
}

// applyEntries applies entries in concurrent parts, because the store inserts a batch on one core.
func (x *Index) applyEntries(entries []storage.Operation) error {
	parts := slices.Collect(slices.Chunk(entries, max(len(entries)/maxPartCount+1, minPartEntries)))
	partErrors := make([]error, len(parts))
	parallel.ForEach(len(parts), func(index int) {
		// The store's skip list inserts ascending keys faster than random ones.
		slices.SortFunc(parts[index], func(a, b storage.Operation) int { return bytes.Compare(a.Key, b.Key) })
		partErrors[index] = x.store.Apply(&storage.Batch{Operations: parts[index]})
	})
	return errors.Join(partErrors...)
}

func (x *Index) loadSealed(height uint64) (*replica.Sealed, error) {
	block, err := x.archive.GetBlock(height)
	if err != nil {
		return nil, err
	}
	sealed := &replica.Sealed{Block: block, Checked: make([]protocol.CheckedEffects, len(block.Effects))}
	for index := range block.Effects {
		if sealed.Checked[index], err = block.Record.Approved.Result.Chunks[index].CheckEffects(&block.Effects[index]); err != nil {
			return nil, fmt.Errorf("archived chunk %d of height %d: %w", index, height, err)
		}
	}
	return sealed, nil
}

func addEntries(batch *storage.Batch, sealed *replica.Sealed) {
	height := sealed.Block.Block.Header.Height
	for chunkIndex, effects := range sealed.Block.Effects {
		location := Location{Height: height, ChunkIndex: chunkIndex}
		chunkValue := wire.Encode(&location)
		// One allocation holds the keys and values of the chunk.
		buffer := make([]byte, 0, 32*(len(effects.Outcomes)+len(effects.Writes)))
		for index, outcome := range effects.Outcomes {
			if outcome.Reason.Status() != protocol.StatusSkipped {
				location.Index = index
				key := appendTransactionKey(buffer, sealed.Checked[chunkIndex].TransactionIDs[index])
				value := wire.Append(key[len(key):], &location)
				batch.Set(key, value)
				buffer = value[len(value):]
			}
		}
		for index := range effects.Writes {
			if write := &effects.Writes[index]; write.Old.Height != height {
				key := appendWriteKey(buffer, write.Key, height)
				batch.Set(key, chunkValue)
				buffer = key[len(key):]
			}
		}
	}
}

func appendTransactionKey(buffer []byte, id protocol.Hash) []byte {
	return append(append(buffer, transactionTable), id[:idPrefixBytes]...)
}

func appendWriteKey(buffer []byte, key state.Key, height uint64) []byte {
	return binary.BigEndian.AppendUint64(append(append(buffer, writeTable), key[:]...), height)
}
