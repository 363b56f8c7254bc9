package state

import (
	"slices"

	"github.com/remint/remint/internal/parallel"
)

const (
	// maxEvictionVisits bounds the branches that are visited under one hold of the read lock.
	maxEvictionVisits = 4096
	// An eviction frees 1/evictionSlackDivisor of the cache more than the excess.
	evictionSlackDivisor = 128
	// itemWeightBytes is the least memory of a page per unit of its weight, unless its values are long.
	itemWeightBytes = 38
	// subtreesPerFreeJob is the number of retired subtrees that one core frees at a time.
	subtreesPerFreeJob = 1024
)

// Evict frees pages while the cache exceeds its limit, by the CLOCK algorithm over the key order, in at
// most one pass. It keeps the pages that were referenced since the previous pass, and those with changes
// that are not written yet. It also frees the stubs of loaded pages. Calls must be without the lock,
// and not concurrent.
func (d *Database) Evict() {
	start, hasWrapped := d.evictionCursor, false
	isPassFinished := func() bool { return hasWrapped && CompareKeys(d.evictionCursor, start) >= 0 }
	for d.freeRetired(); !isPassFinished() && d.nodes.countLiveBytes() > d.options.CacheBytes; d.freeRetired() {
		e := evictor{Database: d, excessBytes: d.nodes.countLiveBytes() - d.options.CacheBytes + d.options.CacheBytes/evictionSlackDivisor}
		for e.excessBytes > 0 && !isPassFinished() {
			if e.evictNext(); d.evictionCursor == (Key{}) && !e.isStopped {
				if hasWrapped {
					start = Key{}
				}
				hasWrapped = true
			}
		}
	}
}

// evictor is one step of the pass over the pages in memory. It examines a page after those below it.
type evictor struct {
	*Database
	excessBytes int64
	visitCount  int
	// isPastCursor is set once the traversal has reached evictionCursor, and isStopped once it has moved it.
	isPastCursor, isStopped bool
}

// evictNext continues the pass. It leaves the zero cursor, without isStopped, at the end of the keys.
func (e *evictor) evictNext() {
	e.Read(func(trie *Trie) {
		e.maintenanceMutex.Lock()
		defer e.maintenanceMutex.Unlock()
		if e.visitCount, e.isPastCursor, e.isStopped = 0, false, false; trie.root.node.isBranch() {
			e.visitChildren(trie.root.node)
		}
		if !e.isStopped {
			e.evictionCursor = Key{}
		}
	})
}

// visitChildren evicts pages under the branch at node, and reports whether one may remain in memory.
// Inside a page, only the marked and the dirty branches lead to other pages in memory.
func (e *evictor) visitChildren(node nodeID) (hasPages bool) {
	for side := range uint8(2) {
		child := e.nodes.getBranch(node).children[side].load()
		switch {
		case !child.isBranch():
		case e.isStopped:
			return true
		case e.nodes.getBranch(child).flags&isPageTop != 0:
			hasPages = e.visitPage(e.nodes.getChildEdge(node, side), child) || hasPages
		case e.nodes.getBranch(child).status.clearReferenced() || e.nodes.isDirtyBranch(child):
			if e.visitChildren(child) {
				hasPages = true
				e.nodes.getBranch(child).status.markReferenced()
			}
		}
	}
	if e.isPastCursor {
		e.visitCount++
	}
	return hasPages
}

// visitPage reports whether the page with the top branch at node remains in memory.
func (e *evictor) visitPage(top edge, node nodeID) (isKept bool) {
	if !e.isPastCursor {
		id := e.nodes.getPageID(node)
		if CompareKeys(id.getLastKey(), e.evictionCursor) < 0 {
			return true
		}
		e.isPastCursor = CompareKeys(id.prefix, e.evictionCursor) > 0
	}
	if e.isPastCursor && (e.excessBytes <= 0 || e.visitCount >= maxEvictionVisits) {
		e.evictionCursor, e.isStopped = e.nodes.getPageID(node).prefix, true
		return true
	}
	current := e.nodes.getBranch(node)
	hasPages := current.shape.tier > 0 && e.visitChildren(node)
	if e.isStopped || current.status.clearReferenced() || hasPages || current.flags&isDirty != 0 || e.isUnwritten(current.status.getSequence()) {
		return true
	}
	stubNode := ^nodeID(e.nodes.recordSlots.allocateRun(stubSlots))
	e.nodes.writeStub(stubNode, stub{e.nodes.getPageID(node), e.nodes.getSummary(node), e.stubSerial.Add(1)})
	e.stubCount.Add(1)
	top.node.compareAndSwap(node, stubNode)
	e.retireSubtree(node)
	e.counters.evictedPages.Add(1)
	const pathLength = 8 // The nodes that getPageID visits.
	e.excessBytes, e.visitCount = e.excessBytes-int64(current.shape.weight)*itemWeightBytes, e.visitCount+pathLength
	return false
}

// isUnwritten reports whether sequence may be that of Changes that are captured and not written.
func (d *Database) isUnwritten(sequence uint16) bool {
	written := d.writtenSequence.Load()
	return uint32(sequence-uint16(written)-1) < d.capturedSequence.Load()-written
}

func (d *Database) retireSubtree(node nodeID) {
	d.retiredMutex.Lock()
	defer d.retiredMutex.Unlock()
	d.retired = append(d.retired, node)
}

// markLater makes the next Evict mark the path of key, which a writer may be modifying now.
func (d *Database) markLater(key Key) {
	d.retiredMutex.Lock()
	defer d.retiredMutex.Unlock()
	d.unmarkedKeys = append(d.unmarkedKeys, key)
}

// NeedsEviction reports whether Evict has anything to do. It does not take the lock.
func (d *Database) NeedsEviction() bool {
	d.retiredMutex.Lock()
	defer d.retiredMutex.Unlock()
	return len(d.retired) > 0 || d.nodes.countLiveBytes() > d.options.CacheBytes
}

// freeRetired frees the retired subtrees, after the readers that may be visiting them have finished.
func (d *Database) freeRetired() {
	d.retiredMutex.Lock()
	retired, unmarkedKeys := d.retired, d.unmarkedKeys
	d.retired, d.unmarkedKeys = nil, nil
	d.retiredMutex.Unlock()
	if len(retired)+len(unmarkedKeys) == 0 {
		return
	}
	d.Write(func(*Trie) {})
	for keys := range slices.Chunk(unmarkedKeys, prefetchGroupKeys) {
		d.findMissingPages(keys)
	}
	jobs := slices.Collect(slices.Chunk(retired, subtreesPerFreeJob))
	parallel.ForEach(len(jobs), func(index int) { d.freeSubtrees(jobs[index]...) })
}

// freeSubtrees frees subtrees that nobody can reach. It needs no lock.
func (d *Database) freeSubtrees(tops ...nodeID) {
	list := freeList{nodes: d.nodes}
	for _, top := range tops {
		list.branches, list.records = list.branches[:0], list.records[:0]
		list.addSubtree(top)
		d.nodes.branchSlots.freeRuns(list.branches...)
		d.nodes.recordSlots.freeRuns(list.records...)
	}
	d.stubCount.Add(-list.stubCount)
}

// freeList collects the slots of a subtree in key order, in which a pageBuilder allocates them.
type freeList struct {
	nodes             *store
	branches, records []run
	stubCount         int64
}

func (f *freeList) addSubtree(node nodeID) {
	switch {
	case node.isBranch():
		children := f.nodes.getBranch(node).children
		f.addSubtree(children[0])
		f.branches = append(f.branches, run{int32(node) - 1, 1})
		f.addSubtree(children[1])
	case f.nodes.isStub(node):
		f.records, f.stubCount = append(f.records, run{int32(^node), stubSlots}), f.stubCount+1
	case node != noNode:
		f.records = append(f.records, run{int32(^node), int32(countRecordSlots(f.nodes.getLeaf(node)))})
	}
}
