// Package index locates executed transactions and state writes in sealed blocks, and lists items,
// listings, orders and drops.
//
// The store "index" is derived data. Postings collect in memory until their segment is full. It is then
// stored atomically with its heights and synced, and a start continues from the blocks above it.
// Repeating the changes to the ordered tables is harmless.
//
//	'm'                        the marker: format version, hash seed and stored height
//	's' table bucket height    the postings of one bucket in the segment that ends at height
//	'r' height                 the heights of that segment
//	'p'                        heights whose postings are being deleted
//	'u'                        heights whose segments lack the postings of unchanged items
//	'c' height                 a block with decisions
//	'o' owner drop serial      an item
//	'l' drop price serial      a listing
//	'd' drop                   a drop
//	'f' drop ^price buyer ID   an offer
//	'g' drop serial ^price buyer ID  the same, by its item
//	'O' account kind ID sub-ID an offer, a highest bid, an auction or a listing
//	'b'                        how far those six tables have been built from the state
//	'R'                        how far a converted store has added their rows again, while they answer
//	'k' key account            a key that was given to an account
//	'j' bucket state-key       the postings of one bucket of keys, in the state from that key on
//	'K'                        how far that table has been built from the state
//	'a' level number           the digest of an index object in the external archive
//	'e' level number           the digest of a supplement object
//	'A' 0                      the heights of the segments with an index object of level 0
//	'E' level                  the heights of the segments whose numbers have both objects
//	'F'                        the heights of segment 0, for which those four tables hold
//
// The latest heights are indexed in order. The index passes over those that it cannot replay, such as
// the heights of a snapshot: it then builds the lists and the keys from the state, and adds the postings of old
// blocks as they arrive. With an external archive, it writes the postings there and deletes its own.
package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// maxRecentChunks bounds the sealed data that waits in memory, and maxFlushChunks one flush. A
	// height counts as one more chunk.
	maxRecentChunks = 2048
	maxFlushChunks  = 256
	// A segment is full at either bound, which limits memory and the work of a restart.
	// maxSegmentBytes holds about 250,000 transactions.
	maxSegmentBytes   = 16 << 20
	maxSegmentHeights = 4096
	// maxReplayHeights bounds the heights that a start indexes before it answers.
	maxReplayHeights = 3 * maxSegmentHeights
)

// Ledger is the source of sealed blocks and state, with the methods of replica.Replica. All but
// ListHeights must be safe for concurrent use.
type Ledger interface {
	GetCheckedBlock(height uint64) (*replica.Sealed, error)
	GetLocalBlock(height uint64) (*replica.Sealed, error)
	GetFirstHeight() uint64
	ListHeights() (local, remote heights.Set)
	ListEntries(start state.Key, limit int) ([]state.Entry, error)
	ReadSealed(keys []state.Key, read func(*state.Trie, *protocol.Seal)) error
	GetExternalArchive() *segments.Archive
}

// Index is written from the loop. OpenView and OpenLists are safe for concurrent use.
type Index struct {
	env    node.Env
	store  storage.Store
	ledger Ledger
	// sealedHeight is the highest height that the ledger is known to hold.
	sealedHeight uint64
	// isFlushing is true while heights are indexed or the lists are built.
	isFlushing bool
	history    historyIndexer
	// archiveIndexer is nil without an external archive.
	archiveIndexer *archiveIndexer
	// keyBuffer belongs to the running flush.
	keyBuffer *keyBuffer

	// mutex guards writes from the loop and reads from elsewhere.
	mutex sync.Mutex
	// segment has the heights up to indexedHeight, which may exceed sealedHeight if a crash
	// shortened the ledger.
	indexedHeight uint64
	segment       *segment
	// stored holds the heights whose postings are in the store, and archived those whose postings in
	// the external archive are verified.
	stored, archived heights.Set
	// outdated is the part of stored without unchangedItemPostings, and supplemented the part of archived with them.
	outdated, supplemented heights.Set
	// damaged holds the archive's index objects that a lookup could not use, as archiveIndexer.levels does.
	damaged [segments.LevelCount]heights.Set
	// recent holds consecutive heights from indexedHeight+1. Its elements are never overwritten.
	recent []*replica.Sealed
	// build is the progress of the lists, keyBuild that of the keys, and repair that of a scan that adds the rows of a
	// converted store again.
	build, keyBuild, repair listBuild
	// sweeps take turns. Readers append to it, and a flush removes the first.
	sweeps []sweep
}

// Open opens the index and starts to bring it up to sealedHeight.
func Open(env node.Env, ledger Ledger, sealedHeight uint64) (*Index, error) {
	store, err := env.OpenStore("index", storage.Index)
	if err != nil {
		return nil, err
	}
	x := &Index{env: env, store: store, ledger: ledger, sealedHeight: sealedHeight}
	if err := x.loadRecords(); err != nil {
		return nil, fmt.Errorf("read the indexed heights: %w", err)
	}
	if err := x.skipGenesisItems(); err != nil {
		return nil, fmt.Errorf("index the genesis: %w", err)
	}
	if err := startArchiveIndexer(x); err != nil {
		return nil, fmt.Errorf("read the archived heights: %w", err)
	}
	x.history.index = x
	node.Repeat(env, backgroundInterval, func() {
		x.Flush()
		x.history.handleTick()
	})
	x.Flush()
	return x, nil
}

// Add makes the next sealed height visible from memory. A later Flush indexes it.
func (x *Index) Add(sealed *replica.Sealed) {
	x.sealedHeight = sealed.Block.Block.Header.Height
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.sealedHeight == x.getCoveredHeight()+1 {
		x.recent = append(x.recent, sealed)
	}
}

// SkipTo records that a snapshot has moved the ledger to sealedHeight. A later Flush catches up with it.
func (x *Index) SkipTo(sealedHeight uint64) { x.sealedHeight = sealedHeight }

func (x *Index) getCoveredHeight() uint64 { return x.indexedHeight + uint64(len(x.recent)) }

// IsCurrent reports whether the store and memory cover the latest sealed heights.
func (x *Index) IsCurrent() bool { return x.getCoveredHeight() >= x.sealedHeight }

// IsBusy reports whether further heights should wait for the store.
func (x *Index) IsBusy() bool {
	chunkCount := 0
	for _, sealed := range x.recent {
		chunkCount += len(sealed.Checked) + 1
	}
	return !x.IsCurrent() || chunkCount > maxRecentChunks
}

// CheckComplete returns an error while the lists are being built or blocks wait to be indexed.
func (x *Index) CheckComplete() error {
	checkHeights := func(pending heights.Set) error {
		if len(pending) > 0 {
			return fmt.Errorf("%w: it lacks heights %s", replica.ErrIndexLagging, pending)
		}
		return nil
	}
	lists := x.OpenLists()
	if err := cmp.Or(checkHeights(x.history.listPendingHeights()), lists.checkItems()); err != nil {
		return err
	}
	err := cmp.Or(checkHeights(x.history.listOutdatedHeights()), checkHeights(x.archiveIndexer.listPendingHeights()), lists.checkKeys())
	if err == nil && !x.repair.isComplete {
		err = fmt.Errorf("%w: it is checking the converted lists against the state", replica.ErrIndexLagging)
	}
	if err != nil {
		return fmt.Errorf("%w (%w)", err, replica.ErrIndexPartial)
	}
	return nil
}

// Flush indexes all sealed heights and builds the lists, off the loop.
func (x *Index) Flush() {
	// The installation of a snapshot raises the first height before SkipTo is called.
	x.sealedHeight = max(x.sealedHeight, x.ledger.GetFirstHeight()-1)
	switch _, hasSweep := x.findSweep(); {
	case x.isFlushing:
	case len(x.recent) == 0 && (x.indexedHeight+1 < x.ledger.GetFirstHeight() || x.indexedHeight+maxReplayHeights < x.sealedHeight):
		x.skipHeights()
	case x.indexedHeight < x.sealedHeight || !x.build.isComplete || !x.keyBuild.isComplete || !x.repair.isComplete || hasSweep:
		height, sealedHeight, recent, current := x.indexedHeight, x.sealedHeight, x.recent, x.segment
		result := flushResult{build: x.build, keyBuild: x.keyBuild, repair: x.repair}
		x.runFlush(func() (_ flushResult, err error) {
			if result.height, err = x.indexHeights(current, height, sealedHeight, recent); err != nil {
				return result, err
			}
			result.segment, err = x.storeFullSegment(current, result.height)
			switch {
			case err != nil || result.height > sealedHeight:
				// A state below the indexed height lacks writes that no later flush adds.
			case !result.build.isComplete:
				result.build, err = x.buildLists(buildTable, result.build)
			case !result.keyBuild.isComplete:
				result.keyBuild, err = x.buildKeyRows(result.keyBuild, current.seed)
			case !result.repair.isComplete:
				result.repair, err = x.buildLists(repairTable, result.repair)
			default:
				result.hasSwept, err = x.continueSweeps()
			}
			return result, err
		})
	}
}

// skipHeights continues at the sealed height, with empty lists.
func (x *Index) skipHeights() {
	x.mutex.Lock()
	x.build, x.keyBuild, x.keyBuffer = listBuild{}, listBuild{}, nil
	x.mutex.Unlock()
	height, current, next := x.indexedHeight, x.segment, &segment{seed: x.segment.seed, baseHeight: x.sealedHeight}
	x.runFlush(func() (flushResult, error) {
		var batch storage.Batch
		current.addRows(&batch, height)
		addMarker(&batch, next)
		clearLists(&batch)
		return flushResult{height: next.baseHeight, segment: next, repair: listBuild{isComplete: true}, isSkip: true}, x.store.Apply(&batch)
	})
}

// flushResult is the state of the index after a flush.
type flushResult struct {
	height                  uint64
	segment                 *segment
	build, keyBuild, repair listBuild
	isSkip, hasSwept        bool
}

func (x *Index) runFlush(work func() (flushResult, error)) {
	x.isFlushing = true
	var result flushResult
	var err error
	x.env.Go(func() { result, err = work() }, func() {
		if err != nil {
			x.env.Fail(fmt.Errorf("index height %d: %w", result.height, err))
			return
		}
		hasProgress := result.height != x.indexedHeight || result.build != x.build || result.keyBuild != x.keyBuild || result.repair != x.repair
		storedHeight := result.segment.baseHeight
		if result.isSkip {
			storedHeight = x.indexedHeight
		}
		x.mutex.Lock()
		x.stored = x.stored.AddRange(heights.Range{First: x.segment.baseHeight + 1, Last: storedHeight})
		x.recent = slices.Clone(x.recent[min(result.height-x.indexedHeight, uint64(len(x.recent))):])
		x.indexedHeight, x.segment, x.build, x.keyBuild = result.height, result.segment, result.build, result.keyBuild
		x.repair = result.repair
		x.mutex.Unlock()
		if x.isFlushing = false; hasProgress || result.hasSwept || x.indexedHeight < x.sealedHeight {
			x.Flush()
		}
	})
}

// indexHeights adds some heights above indexedHeight to current, and returns the last of them.
func (x *Index) indexHeights(current *segment, indexedHeight, lastHeight uint64, recent []*replica.Sealed) (height uint64, err error) {
	writer := postingWriter{addPosting: current.addPosting}
	var rows storage.Batch
	height = indexedHeight
	for chunkCount := 0; height < lastHeight && chunkCount < maxFlushChunks; {
		height++
		var sealed *replica.Sealed
		if len(recent) > 0 {
			sealed, recent = recent[0], recent[1:]
		} else if sealed, err = x.ledger.GetLocalBlock(height); errors.Is(err, replica.ErrNotRetained) {
			height--
			break
		} else if err != nil {
			return height, err
		}
		for chunkIndex := range sealed.Checked {
			current.mutex.Lock()
			writer.addChunk(sealed, chunkIndex)
			current.mutex.Unlock()
			writes := sealed.Block.Effects[chunkIndex].Writes
			addKeyRows(&rows, writer.events)
			addRenewedListings(&rows, writer.events, writes)
			addListChanges(&rows, writes)
		}
		addDecisionRow(&rows, sealed.Block)
		chunkCount += len(sealed.Checked) + 1
	}
	if len(rows.Operations) == 0 {
		return height, nil
	}
	return height, x.store.Apply(&rows)
}

// storeFullSegment stores current, which ends at height, if it is full. It returns the segment for
// the next heights.
func (x *Index) storeFullSegment(current *segment, height uint64) (*segment, error) {
	if current.byteCount < maxSegmentBytes && height-current.baseHeight < maxSegmentHeights {
		return current, nil
	}
	var batch storage.Batch
	next := &segment{seed: current.seed, baseHeight: height}
	current.addRows(&batch, height)
	addMarker(&batch, next)
	// A crash that lost several segments would make the next start build the lists from the whole state.
	return next, errors.Join(x.store.Apply(&batch), x.store.Sync())
}
