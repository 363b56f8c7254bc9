package state

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/parallel"
)

// prefetchGroupKeys bounds the lookups under one hold of the read lock to about a millisecond.
const prefetchGroupKeys = 1024

// pageRequest is a stub that was found under the read lock, and then the result of reading its page.
type pageRequest struct {
	node nodeID
	stub stub
	page loadedPage
	err  error
}

// IsResident reports whether every page is in memory, so that a prefetch has no effect. It takes no lock.
func (d *Database) IsResident() bool { return d.stubCount.Load() == 0 }

// Prefetch loads the pages on the paths of keys, which may be in any order, and protects them from the next
// pass of the eviction. It holds no lock while it reads, so it delays no other user. It must be called
// without the lock.
func (d *Database) Prefetch(keys []Key) {
	if d.counters.prefetchedKeys.Add(int64(len(keys))); d.IsResident() {
		return
	}
	parallel.ForEach((len(keys)+prefetchGroupKeys-1)/prefetchGroupKeys, func(index int) {
		missing, requests := d.findMissingPages(keys[index*prefetchGroupKeys : min((index+1)*prefetchGroupKeys, len(keys))])
		d.counters.missedKeys.Add(int64(len(missing)))
		for ; len(requests) > 0; missing, requests = d.findMissingPages(missing) {
			byteCount, err := d.loadPages(requests)
			if d.counters.missedBytes.Add(byteCount); err != nil {
				return
			}
		}
	})
}

// findMissingPages marks the paths of keys as referenced. It returns the keys that lead to stubs, and a
// request for each distinct stub.
func (d *Database) findMissingPages(keys []Key) (missing []Key, requests []pageRequest) {
	d.lock.RLock()
	defer d.lock.RUnlock()
	var stubNodes []nodeID
	for group := range slices.Chunk(keys, interleavedKeyCount) {
		nodes := d.nodes.findLeaves(d.trie.root.node, group, false)
		for index := range group {
			if index == 0 || nodes[index] != nodes[index-1] {
				d.markPath(&group[index])
			}
			if d.nodes.isStub(nodes[index]) {
				missing, stubNodes = append(missing, group[index]), append(stubNodes, nodes[index])
			}
		}
	}
	slices.Sort(stubNodes)
	stubNodes = slices.Compact(stubNodes)
	requests = make([]pageRequest, len(stubNodes))
	for index, node := range stubNodes {
		requests[index] = pageRequest{node: node, stub: d.nodes.getStub(node)}
	}
	return missing, requests
}

// markPath marks the branches on the path of key as referenced, and returns the edge after the last.
func (d *Database) markPath(key *Key) edge {
	last, side := noNode, uint8(0)
	for node := d.trie.root.node; node.isBranch(); {
		current := d.nodes.getBranch(node)
		current.status.markReferenced()
		last, side = node, key.GetBit(current.bit)
		node = current.children[side].load()
	}
	if last == noNode {
		return d.trie.root.getEdge()
	}
	return d.nodes.getChildEdge(last, side)
}

// loadPages reads the pages of requests without the lock, and installs those whose stubs are unchanged. It
// returns their memory.
func (d *Database) loadPages(requests []pageRequest) (byteCount int64, err error) {
	d.readPages(requests)
	d.lock.RLock()
	defer d.lock.RUnlock()
	for index := range requests {
		request := &requests[index]
		top := d.markPath(&request.stub.id.prefix)
		if node := top.node.load(); node != request.node || !d.nodes.isStub(node) || d.nodes.getStub(node) != request.stub {
			d.freeSubtrees(request.page.node)
			continue
		}
		isInstalled, installErr := d.installPage(top, request.node, request.page, request.err)
		if err = cmp.Or(err, installErr); isInstalled {
			byteCount += request.page.byteCount
			d.markPath(&request.stub.id.prefix) // The eviction may have cleared the marks meanwhile.
		}
	}
	return byteCount, err
}

// PrefetchRange is Prefetch for the first entryCount entries of keys.
func (d *Database) PrefetchRange(keys KeyRange, entryCount int) {
	for err := error(nil); err == nil && !d.IsResident(); {
		var requests []pageRequest
		remainingCount := int64(entryCount)
		d.scanResident(&keys.Start, func(_ edge, node nodeID) bool {
			if d.nodes.isStub(node) {
				requests = append(requests, pageRequest{node: node, stub: d.nodes.getStub(node)})
			}
			remainingCount -= int64(d.nodes.getSummary(node).leafCount)
			return remainingCount > 0 && !keys.isPastEnd(*d.nodes.getKey(node))
		})
		if len(requests) == 0 {
			return
		}
		_, err = d.loadPages(requests)
	}
}

func (d *Database) scanResident(start *Key, visit residentVisitor) {
	d.Read(func(trie *Trie) {
		if trie.root.node != noNode {
			d.nodes.scanResident(trie.root.getEdge(), start, visit)
		}
	})
}
