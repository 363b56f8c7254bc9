package state

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/runtime/storage"
)

// ErrNoState reports a store in which no Import has completed.
var ErrNoState = errors.New("the store has no state")

// Options configures a Database.
type Options struct {
	// CacheBytes is the memory for nodes, above which Evict frees pages. It must be positive.
	CacheBytes int64
	// OnReadError, if not nil, receives each failure to load a page, on any goroutine. A prefetch then
	// returns, and a method of the trie panics.
	OnReadError func(error)
}

// Database is a trie whose pages are in a store, with a cache of them in memory. It schedules no
// maintenance: its owner calls Evict, the capture methods and WriteChanges. It is safe for concurrent use.
//
// Pages are written at different times, so the stored ones are a trie but not necessarily a state. They
// become the current state again if the owner repeats, before FinishRecovery, every write since the
// beginning of the last sweep that it has written completely. That rehashes every path that may be stale.
type Database struct {
	options Options
	pages   storage.Store
	// lock guards trie. A holder of the read lock may exchange a stub and its page, but frees neither.
	lock         sync.RWMutex
	trie         *Trie
	nodes        *store
	isRecovering atomic.Bool

	// maintenanceMutex is taken after lock. It guards sweepCursor and, between readers, the flags and shapes.
	maintenanceMutex                           sync.Mutex
	sweepCursor, evictionCursor, preloadCursor Key
	obsoletePages                              obsoletePages
	// A page stays in memory while its sequence is above writtenSequence. Only the low 16 bits are compared.
	capturedSequence, writtenSequence atomic.Uint32

	stubSerial atomic.Uint32
	// stubCount includes the stubs in retired.
	stubCount atomic.Int64
	// retired holds the subtrees that are detached, but that a reader may still be visiting.
	retiredMutex sync.Mutex
	retired      []nodeID
	unmarkedKeys []Key

	preloadStage preloadStage
	readGroups   readGroupSizer
	counters     counters
}

type counters struct {
	prefetchedKeys, missedKeys, pageReads, blockingReads, readBytes, missedBytes, evictedPages, writtenBytes atomic.Int64
}

// Statistics holds the gauges of a Database and its totals since Open.
type Statistics struct {
	EntryCount int64
	// AllocatedBytes is CachedBytes plus the free slots, which are kept for reuse.
	AllocatedBytes int64
	// CachedBytes is the memory of the nodes, and CacheLimitBytes is Options.CacheBytes.
	CachedBytes, CacheLimitBytes int64
	// MissedKeys counts those of PrefetchedKeys that needed a read.
	PrefetchedKeys, MissedKeys int64
	// BlockingReads counts those of PageReads that a method of the trie made, under the lock.
	PageReads, BlockingReads, ReadBytes int64
	// MissedBytes is the memory of the pages that were loaded for keys, and not by Preload.
	MissedBytes                int64
	EvictedPages, WrittenBytes int64
}

// Open returns the database in pages, in time that does not depend on its size, or ErrNoState.
func Open(pages storage.Store, options Options) (*Database, error) {
	if options.CacheBytes <= 0 {
		return nil, fmt.Errorf("open state: CacheBytes=%d, expected a positive number", options.CacheBytes)
	}
	data, found, err := pages.Get([]byte{rootTable})
	if err != nil {
		return nil, fmt.Errorf("read the state's root: %w", err)
	} else if !found {
		return nil, ErrNoState
	}
	items, _, err := decodeItems(nil, pageID{}, data)
	if err == nil && len(items) > 1 {
		err = fmt.Errorf("%w: it has %d items, expected at most 1", ErrCorruptPage, len(items))
	}
	if err != nil {
		return nil, fmt.Errorf("read the state's root: %w", err)
	}
	d := &Database{options: options, pages: pages}
	if err := d.deleteUnreachablePages(items); err != nil {
		return nil, fmt.Errorf("delete obsolete state pages: %w", err)
	}
	d.nodes = newCacheStore(d, options.CacheBytes)
	d.trie = &Trie{store: d.nodes}
	d.isRecovering.Store(true)
	switch {
	case len(items) == 0:
	case items[0].isLeaf():
		d.trie.Update([]Entry{{items[0].id.prefix, items[0].leaf}})
	default:
		var page loadedPage
		page, err = d.readPage(items[0].id)
		d.trie.root = page.subtree
		d.nodes.leafCount.Store(int64(items[0].leafCount))
	}
	return d, err
}

// FinishRecovery declares that the trie is a state. From then on Len is exact, and each page that is
// loaded is checked against the hash in its parent.
func (d *Database) FinishRecovery() {
	if !d.isRecovering.Load() {
		return
	}
	d.Write(func(trie *Trie) {
		d.nodes.leafCount.Store(int64(d.nodes.countLeaves(trie.root.node)))
		d.isRecovering.Store(false)
	})
}

// countLeaves returns the number of entries under node. It visits only the dirty branches.
func (s *store) countLeaves(node nodeID) uint64 {
	if node == noNode {
		return 0
	}
	if !node.isBranch() || s.getBranch(node).flags&isDirty == 0 {
		return s.getSummary(node).leafCount
	}
	children := &s.getBranch(node).children
	return s.countLeaves(children[0]) + s.countLeaves(children[1])
}

// Read calls read under the read lock. read may call only the capture methods and the getters of d.
func (d *Database) Read(read func(*Trie)) {
	d.lock.RLock()
	defer d.lock.RUnlock()
	read(d.trie)
}

// Write calls write under the write lock. write may call only the capture methods and the getters of d.
func (d *Database) Write(write func(*Trie)) {
	d.lock.Lock()
	defer d.lock.Unlock()
	write(d.trie)
}

// Trim is all the maintenance that an owner needs whose writes are final: if the cache is over its limit,
// it writes every change and evicts. It must not be called while captured Changes are unwritten.
func (d *Database) Trim() error {
	if d.nodes.countLiveBytes() <= d.options.CacheBytes {
		d.freeRetired()
		return nil
	}
	for isFinished := false; !isFinished; {
		var changes *Changes
		d.Read(func(*Trie) { changes, isFinished = d.CaptureNext(MaxCapturePages) })
		if err := d.WriteChanges([]*Changes{changes}, &storage.Batch{}); err != nil {
			return err
		}
	}
	// The first pass may find every page referenced.
	d.Evict()
	d.Evict()
	return nil
}

// GetStatistics takes no lock.
func (d *Database) GetStatistics() Statistics {
	c := &d.counters
	return Statistics{
		EntryCount: d.nodes.leafCount.Load(), CachedBytes: d.nodes.countLiveBytes(), CacheLimitBytes: d.options.CacheBytes,
		AllocatedBytes: d.nodes.countAllocatedBytes(), PrefetchedKeys: c.prefetchedKeys.Load(), MissedKeys: c.missedKeys.Load(),
		PageReads: c.pageReads.Load(), BlockingReads: c.blockingReads.Load(), ReadBytes: c.readBytes.Load(),
		MissedBytes: c.missedBytes.Load(), EvictedPages: c.evictedPages.Load(), WrittenBytes: c.writtenBytes.Load(),
	}
}
