package state

import (
	"slices"

	"github.com/remint/remint/internal/runtime/storage"
)

// MaxCapturePages is the number of pages that a capture encodes in about a millisecond.
const MaxCapturePages = 256

// Changes is the encoded changes of some pages and of all pages above them, at one moment.
type Changes struct {
	batch    storage.Batch
	sequence uint32
}

// CountBytes returns the size of the keys and values.
func (c *Changes) CountBytes() int { return c.batch.CountBytes() }

// CaptureNext continues the sweep, a pass over the changed pages in key order, by about pageCount pages.
// When it reports isFinished, the sweep's Changes hold every write from before its first capture, and the
// next call begins another sweep. The caller holds the lock.
func (d *Database) CaptureNext(pageCount int) (changes *Changes, isFinished bool) {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	cursor, isFinished := d.sweepCursor, true
	d.sweepCursor = Key{}
	c := d.newCapture()
	c.isSelected = func(id pageID) bool {
		if isFinished && len(c.changes.batch.Operations) >= pageCount && CompareKeys(id.prefix, cursor) > 0 {
			d.sweepCursor, isFinished = id.prefix, false
		}
		return isFinished && CompareKeys(id.getLastKey(), cursor) >= 0
	}
	if c.captureRoot(); isFinished {
		for _, id := range d.obsoletePages.finishSweep() {
			c.deletePage(id)
			c.changes.batch.Delete(makeObsoleteKey(id))
		}
	}
	return c.changes, isFinished
}

// CaptureKeys captures the changed pages that hold the ascending keys, or would hold them. If it is written
// together with earlier Changes, the store never has the values that those captured for keys. The caller
// holds the lock.
func (d *Database) CaptureKeys(keys []Key) *Changes {
	d.maintenanceMutex.Lock()
	defer d.maintenanceMutex.Unlock()
	c := d.newCapture()
	c.isSelected = func(id pageID) bool {
		index, _ := slices.BinarySearchFunc(keys, id.prefix, CompareKeys)
		return index < len(keys) && findCritBit(&keys[index], &id.prefix) >= id.bit
	}
	c.captureRoot()
	return c.changes
}

// WriteChanges applies changes and extra to the store atomically, without a sync. All Changes must be
// written, in the order of their capture. It needs no lock.
func (d *Database) WriteChanges(changes []*Changes, extra *storage.Batch) error {
	var batch storage.Batch
	for _, next := range changes {
		batch.Operations = append(batch.Operations, next.batch.Operations...)
		d.counters.writtenBytes.Add(int64(next.CountBytes()))
	}
	batch.Operations = append(batch.Operations, extra.Operations...)
	err := d.pages.Apply(&batch)
	if err == nil && len(changes) > 0 {
		d.writtenSequence.Store(changes[len(changes)-1].sequence)
	}
	return err
}

// capture divides the changed parts of some pages into pages again, and encodes them.
type capture struct {
	*Database
	// isSelected decides, in key order and from the top, whether a changed page is captured.
	isSelected func(pageID) bool
	changes    *Changes
	encoder    recordEncoder
	// rangeBits is that of the next item.
	rangeBits uint8
}

func (d *Database) newCapture() *capture {
	return &capture{Database: d, changes: &Changes{sequence: d.capturedSequence.Add(1)}}
}

func (c *capture) captureRoot() {
	var items []item
	if node := c.trie.root.node; node != noNode {
		if node.isBranch() && c.nodes.getBranch(node).flags&isDirty != 0 {
			c.divideBranch(node)
			c.writePage(node)
		}
		items = append(items, c.nodes.makeItem(c.trie.root.getEdge(), node))
	}
	c.encoder.appendRecord(pageID{}, items)
	c.changes.batch.Set([]byte{rootTable}, c.encoder.takeData())
	for _, id := range c.obsoletePages.takeUnrecorded() {
		c.changes.batch.Set(makeObsoleteKey(id), nil)
	}
}

// divideBranch updates the summary of the dirty branch at node, and captures the pages under it.
func (c *capture) divideBranch(node nodeID) {
	current := c.nodes.getBranch(node)
	var summaries [2]summary
	var isDivided [2]bool
	for side := range summaries {
		child := current.children[side].load()
		if current.flags&(isLeftDirty<<side) != 0 && c.nodes.isDirtyBranch(child) &&
			(c.nodes.getBranch(child).flags&isPageTop == 0 || c.isSelected(c.nodes.getPageID(child))) {
			c.divideBranch(child)
			isDivided[side] = true
		}
		summaries[side] = c.nodes.getSummary(child)
	}
	joined := joinSummaries(summaries)
	// A page that seems to merge into its parent is captured even if it is not selected. Its actual summary
	// may then make the other child merge.
	for _, side := range [...]int{0, 1, 0} {
		if child := current.children[side].load(); !isDivided[side] && !summaries[side].isPageUnder(joined.tier) && c.nodes.isDirtyBranch(child) {
			c.divideBranch(child)
			isDivided[side], summaries[side] = true, c.nodes.getSummary(child)
			joined = joinSummaries(summaries)
		}
	}
	current.shape, *c.nodes.getLeafCount(node) = joined.shape, joined.leafCount
	if joined.tier > 0 {
		current.status.markReferenced()
	}
	for side := range uint8(2) {
		if !summaries[side].isLeaf() {
			c.settleChild(node, side, summaries[side].isPageUnder(joined.tier), isDivided[side])
		}
	}
}

// settleChild makes the branch or stub on side of parent the top of a page, or a part of parent's page.
func (c *capture) settleChild(parent nodeID, side uint8, isPage, isDivided bool) {
	child := c.nodes.getBranch(parent).children[side].load()
	wasPage := !child.isBranch() || c.nodes.getBranch(child).flags&isPageTop != 0
	if isPage != wasPage {
		c.nodes.getBranch(parent).flags |= isLeftDirty << side
	}
	if isPage && (isDivided || !wasPage) {
		c.writePage(child)
	} else if wasPage && !isPage {
		child = c.nodes.resolveNode(c.nodes.getChildEdge(parent, side))
		c.deletePage(c.nodes.getPageID(child))
		merged := c.nodes.getBranch(child)
		merged.flags = merged.flags&^isPageTop | isMoved
	}
}

// writePage encodes the page with the top branch at node. It appends the changes to the stored page, until
// those outweigh the page. That bounds the stored bytes to twice the page, and the written to twice the changes.
func (c *capture) writePage(node nodeID) {
	current, id := c.nodes.getBranch(node), c.nodes.getPageID(node)
	key, appendedWeight := c.encoder.encodeStoreKey(id), current.status.getAppendedWeight()
	isWhole := current.flags&isPageTop == 0 || appendedWeight >= int(current.shape.weight)*3/4
	if current.flags&isPageTop == 0 && c.obsoletePages.removePage(id) {
		c.changes.batch.Delete(makeObsoleteKey(id))
	}
	c.encoder.beginRecord(id)
	c.rangeBits = noRange
	c.encodeChildren(node, isWhole)
	c.encoder.endRecord()
	if record := c.encoder.takeData(); isWhole {
		appendedWeight = 0
		c.changes.batch.Set(key, record)
	} else {
		appendedWeight += (len(record) + weightUnitBytes - 1) / weightUnitBytes
		c.changes.batch.Append(key, record)
	}
	current.flags |= isPageTop
	current.status.setStored(appendedWeight, uint16(c.changes.sequence))
}

// encodeChildren encodes the changed items under the branch at node, or all with isWhole. It clears the
// flags of the changes, except on the paths to pages that are not captured.
func (c *capture) encodeChildren(node nodeID, isWhole bool) {
	current := c.nodes.getBranch(node)
	for side := range uint8(2) {
		if !isWhole {
			if current.flags&(isLeftDirty<<side) == 0 {
				continue
			}
			c.rangeBits = current.bit + 1
		}
		child := current.children[side].load()
		if child.isBranch() && c.nodes.getBranch(child).flags&isPageTop == 0 {
			c.encodeChildren(child, isWhole || c.nodes.getBranch(child).flags&isMoved != 0)
		} else {
			next := c.nodes.makeItem(c.nodes.getChildEdge(node, side), child)
			c.encoder.appendItem(&next, c.rangeBits)
			c.rangeBits = noRange
		}
		if !c.nodes.isDirtyBranch(child) {
			current.flags &^= isLeftDirty << side
		}
	}
	current.flags &^= isMoved
}

func (c *capture) deletePage(id pageID) { c.changes.batch.Delete(c.encoder.encodeStoreKey(id)) }

func (s *store) isDirtyBranch(node nodeID) bool {
	return node.isBranch() && s.getBranch(node).flags&isDirty != 0
}

// getPageID returns the ID of the branch at node. It prefers a dirty path, which a capture visits anyway.
func (s *store) getPageID(node nodeID) pageID {
	bit := s.getBranch(node).bit
	for node.isBranch() {
		current := s.getBranch(node)
		node = current.children[current.flags&isRightDirty/isRightDirty].load()
	}
	return makePageID(s.getKey(node), bit)
}

// makeItem returns the leaf at node, or a reference to the page at node, which is attached at top.
func (s *store) makeItem(top edge, node nodeID) item {
	switch {
	case node.isBranch():
		return item{id: s.getPageID(node), summary: s.getSummary(node), hash: *top.hash}
	case s.isStub(node):
		found := s.getStub(node)
		return item{id: found.id, summary: found.summary, hash: *top.hash}
	}
	return makeLeafItem(s.getKey(node), s.getLeaf(node))
}
