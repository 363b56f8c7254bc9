package state

import (
	"fmt"
	"sync"
)

// loadedPage is the nodes of a page that is not attached to the trie yet.
type loadedPage struct {
	subtree
	byteCount int64
}

// pageBuilder turns the items of a page into nodes.
type pageBuilder struct {
	nodes *store
	items []item
	// records has an element for each item, and branches one for each boundary between two items.
	records, branches []run
	serial            uint32
}

var pageBuilders = sync.Pool{New: func() any { return new(pageBuilder) }}

// buildPage decodes and hashes the page with id. It needs no lock.
func (d *Database) buildPage(id pageID, stored storedPage) (page loadedPage, err error) {
	b := pageBuilders.Get().(*pageBuilder)
	defer pageBuilders.Put(b)
	appendedWeight := 0
	if err = stored.err; err == nil {
		b.items, appendedWeight, err = decodePage(b.items, id, stored.data)
	}
	if err != nil {
		return page, fmt.Errorf("read the state page with prefix=%x and bit=%d: %w", id.prefix, id.bit, err)
	}
	b.nodes, b.serial = d.nodes, d.stubSerial.Add(1)
	byteCount, stubCount := b.allocateNodes()
	d.stubCount.Add(stubCount)
	top, _ := b.buildSubtree(0, len(b.items))
	b.nodes = nil
	topBranch := d.nodes.getBranch(top.node)
	topBranch.flags = isPageTop
	topBranch.status.setStored(appendedWeight, uint16(d.writtenSequence.Load()))
	topBranch.status.markReferenced()
	return loadedPage{top, byteCount}, nil
}

// allocateNodes fills records and branches.
func (b *pageBuilder) allocateNodes() (byteCount, stubCount int64) {
	b.records, b.branches = b.records[:0], b.branches[:0]
	for index := range b.items {
		size := stubSlots
		if next := &b.items[index]; next.isLeaf() {
			size = countRecordSlots(next.leaf)
		} else {
			stubCount++
		}
		if b.records = append(b.records, run{size: int32(size)}); index > 0 {
			b.branches = append(b.branches, run{size: 1})
		}
		byteCount += int64(size * recordSlotBytes)
	}
	b.nodes.recordSlots.allocateRuns(b.records)
	b.nodes.branchSlots.allocateRuns(b.branches)
	return byteCount + int64(len(b.branches))*branchBytes, stubCount
}

// buildSubtree returns the subtree of items[start:end].
func (b *pageBuilder) buildSubtree(start, end int) (subtree, summary) {
	if end-start == 1 {
		only, node := &b.items[start], ^nodeID(b.records[start].slot)
		if only.isLeaf() {
			b.nodes.writeRecord(node, &Entry{only.id.prefix, only.leaf})
		} else {
			b.nodes.writeStub(node, stub{only.id, only.summary, b.serial})
		}
		return subtree{node, only.computeHash()}, only.summary
	}
	bit, leftCount := splitItems(b.items[start:end])
	left, leftSummary := b.buildSubtree(start, start+leftCount)
	right, rightSummary := b.buildSubtree(start+leftCount, end)
	node, joined := nodeID(b.branches[start+leftCount-1].slot+1), joinSummaries([2]summary{leftSummary, rightSummary})
	hashes := hashPair{left.hash, right.hash}
	*b.nodes.getBranch(node) = branch{children: [2]nodeID{left.node, right.node}, bit: bit, shape: joined.shape}
	*b.nodes.getHashes(node), *b.nodes.getLeafCount(node) = hashes, joined.leafCount
	return subtree{node, hashBranch(bit, &hashes)}, joined
}

// installPage replaces stubNode at top with page, the result of a readPage that returned readErr. If another
// reader has replaced the stub first, it frees page and ignores readErr. The caller holds the lock.
func (d *Database) installPage(top edge, stubNode nodeID, page loadedPage, readErr error) (isInstalled bool, err error) {
	if err = readErr; err == nil && page.hash != *top.hash && !d.isRecovering.Load() {
		id := d.nodes.getStub(stubNode).id
		err = fmt.Errorf("%w: the page with prefix=%x and bit=%d has hash %s, expected %s", ErrCorruptPage, id.prefix, id.bit, page.hash, *top.hash)
	}
	if err == nil && top.node.compareAndSwap(stubNode, page.node) {
		d.retireSubtree(stubNode)
		return true, nil
	}
	if d.freeSubtrees(page.node); err == nil || top.node.load() != stubNode {
		return false, nil
	}
	if d.options.OnReadError != nil {
		d.options.OnReadError(err)
	}
	return false, err
}
