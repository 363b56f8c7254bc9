// Package index locates executed transactions, state writes, items and listings in the archive of
// sealed blocks.
//
// The store "index" is derived data and is never synced. Postings collect in memory until their
// segment is full. It is then stored atomically with the height that it reached, and a start
// continues from the archive at that height. Repeating the changes to the ordered tables is harmless.
//
//	'm'                        the marker: format version, hash seed and stored height
//	's' table bucket height    the postings of one bucket in the segment that ends at height
//	'l' drop price serial      a listing
//	'd' drop                   a created drop
//	'c' height                 a block with decisions
//
// Heights are indexed in order, so the index waits at those that a snapshot skipped until the
// archive is backfilled. Meanwhile its tail, a second Index in the store "index-tail", answers for
// the heights from the snapshot on.
package index

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	markerTable   = 'm'
	segmentTable  = 's'
	listingTable  = 'l'
	dropTable     = 'd'
	decisionTable = 'c'

	formatVersion = 1
	// maxRecentChunks bounds the sealed data that waits in memory, and maxFlushChunks one flush. A
	// height counts as one more chunk.
	maxRecentChunks = 2048
	maxFlushChunks  = 256
	// A segment is full at either bound, which limits memory and the work of a restart.
	// maxSegmentBytes holds about 200,000 transactions.
	maxSegmentBytes   = 16 << 20
	maxSegmentHeights = 4096
)

// Archive is the source of sealed blocks. It must be safe for concurrent use.
type Archive interface {
	GetBlock(height uint64) (*protocol.SealedBlock, error)
	// GetFirstHeight returns the height below which GetBlock may return replica.ErrNotRetained.
	GetFirstHeight() uint64
}

// marker records how far the stored segments reach.
type marker struct{ seed, height uint64 }

// Code implements wire.Coder.
func (m *marker) Code(c *wire.Codec) {
	c.Version("index", formatVersion)
	wire.Uint(c, &m.seed)
	wire.Uint(c, &m.height)
}

// Index is written from the loop. OpenView and OpenLists are safe for concurrent use.
type Index struct {
	env     node.Env
	store   storage.Store
	archive Archive
	// firstHeight is the lowest height to index. It exceeds 1 only in a tail.
	firstHeight uint64
	// sealedHeight is the highest height that the archive is known to hold.
	sealedHeight uint64
	isFlushing   bool

	// mutex guards writes from the loop and reads from elsewhere.
	mutex sync.Mutex
	// The store and segment are complete up to indexedHeight. It may exceed sealedHeight if a crash
	// shortened the archive.
	indexedHeight uint64
	segment       *segment
	// recent holds consecutive heights from indexedHeight+1. Its elements are never overwritten.
	recent []*replica.Sealed
	// tail is nil unless the index is behind because of a snapshot.
	tail *Index
}

// Open opens the index and starts to bring it up to sealedHeight.
func Open(env node.Env, archive Archive, sealedHeight uint64) (*Index, error) {
	store, err := env.OpenStore("index", storage.Index)
	if err != nil {
		return nil, err
	}
	data, found, err := store.Get([]byte{markerTable})
	stored := marker{seed: env.Random().Uint64()}
	if err == nil && found {
		err = wire.Decode(data, &stored)
	}
	if err != nil {
		return nil, fmt.Errorf("read the indexed height: %w", err)
	}
	x := &Index{
		env: env, store: store, archive: archive, firstHeight: 1, sealedHeight: sealedHeight,
		indexedHeight: stored.height, segment: &segment{seed: stored.seed, baseHeight: stored.height},
	}
	x.Flush()
	return x, nil
}

// Add makes the next sealed height visible from memory. A later Flush indexes it.
func (x *Index) Add(sealed *replica.Sealed) {
	x.sealedHeight = sealed.Block.Block.Header.Height
	if x.tail != nil {
		x.tail.Add(sealed)
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sealedHeight == x.getCoveredHeight()+1 {
		x.recent = append(x.recent, sealed)
	}
}

func (x *Index) getCoveredHeight() uint64 { return x.indexedHeight + uint64(len(x.recent)) }

// IsCurrent reports whether the store and memory cover every sealed height from the
// archive's first one.
func (x *Index) IsCurrent() bool {
	if x.tail != nil {
		return x.tail.IsCurrent()
	}
	return x.getCoveredHeight() >= x.sealedHeight
}

// IsBusy reports whether further heights should wait for the store.
func (x *Index) IsBusy() bool {
	if x.tail != nil {
		return x.tail.IsBusy()
	}
	chunkCount := 0
	for _, sealed := range x.recent {
		chunkCount += len(sealed.Checked) + 1
	}
	return !x.IsCurrent() || chunkCount > maxRecentChunks
}

// Flush indexes all sealed heights, off the loop.
func (x *Index) Flush() {
	x.flushTail()
	if x.isFlushing || x.indexedHeight >= x.sealedHeight || x.isBlocked() {
		return
	}
	x.isFlushing = true
	height, sealedHeight, recent, current := x.indexedHeight, x.sealedHeight, x.recent, x.segment
	var err error
	x.env.Go(func() {
		if height, err = x.indexHeights(current, height, sealedHeight, recent); err == nil {
			current, err = x.storeFullSegment(current, height)
		}
	}, func() {
		if err != nil {
			x.env.Fail(fmt.Errorf("index height %d: %w", height, err))
			return
		}
		x.mutex.Lock()
		x.recent = slices.Clone(x.recent[min(height-x.indexedHeight, uint64(len(x.recent))):])
		x.indexedHeight, x.segment = height, current
		x.mutex.Unlock()
		x.isFlushing = false
		x.Flush()
	})
}

// indexHeights indexes some heights above indexedHeight and returns the last of them.
func (x *Index) indexHeights(current *segment, indexedHeight, sealedHeight uint64, recent []*replica.Sealed) (height uint64, err error) {
	writer := entryWriter{segment: current}
	height = indexedHeight
	for chunkCount := 0; height < sealedHeight && chunkCount < maxFlushChunks; {
		height++
		var sealed *replica.Sealed
		if len(recent) > 0 {
			sealed, recent = recent[0], recent[1:]
		} else if sealed, err = x.loadSealed(height); errors.Is(err, replica.ErrNotRetained) {
			height--
			break
		} else if err != nil {
			return height, err
		}
		writer.addBlock(sealed)
		chunkCount += len(sealed.Checked) + 1
	}
	if len(writer.rows.Operations) == 0 {
		return height, nil
	}
	return height, x.store.Apply(&writer.rows)
}

// storeFullSegment stores current, which ends at height, if it is full. It returns the segment for
// the next heights.
func (x *Index) storeFullSegment(current *segment, height uint64) (*segment, error) {
	if current.byteCount < maxSegmentBytes && height-current.baseHeight < maxSegmentHeights {
		return current, nil
	}
	var batch storage.Batch
	batch.Set([]byte{markerTable}, wire.Encode(&marker{seed: current.seed, height: height}))
	current.addRows(&batch, height)
	return &segment{seed: current.seed, baseHeight: height}, x.store.Apply(&batch)
}

// loadSealed returns an archived height with its transaction IDs, and without outcome trees.
func (x *Index) loadSealed(height uint64) (*replica.Sealed, error) {
	block, err := x.archive.GetBlock(height)
	if err != nil {
		return nil, err
	}
	sealed := &replica.Sealed{Block: block, Checked: make([]protocol.CheckedEffects, len(block.Effects))}
	for index := range block.Effects {
		checked := &sealed.Checked[index]
		for _, transaction := range protocol.ListTransactions(block.Effects[index].Batches) {
			checked.TransactionIDs = append(checked.TransactionIDs, transaction.ComputeID())
		}
	}
	return sealed, nil
}
