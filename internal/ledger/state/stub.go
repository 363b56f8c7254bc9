package state

import (
	"encoding/binary"
	"sync/atomic"
)

// A stub stands for a page that is not in memory. It is a record like a leaf's, with a value length of 0:
//
//	prefix:18 0x00 bit:1 serial:4 (tier:8 bits, weight:8 bits, leafCount:48 bits)
const (
	stubSlots    = 4
	maxLeafCount = 1<<48 - 1
)

// stub is the content of a stub record.
type stub struct {
	id pageID
	summary
	// serial differs between the stubs of one page, so an equal stub means that the stored page is unchanged.
	serial uint32
}

func (s *store) isStub(node nodeID) bool { return node < 0 && s.getRecord(node)[KeySize] == 0 }

func (s *store) getStub(node nodeID) stub {
	record := s.getRecord(node)
	packed := binary.LittleEndian.Uint64(record[KeySize+6:])
	return stub{
		id: pageID{Key(record), record[KeySize+1]}, serial: binary.LittleEndian.Uint32(record[KeySize+2:]),
		summary: summary{shape{uint8(packed), uint8(packed >> 8)}, packed >> 16},
	}
}

func (s *store) writeStub(node nodeID, value stub) {
	record := append(append(s.getRecord(node)[:0], value.id.prefix[:]...), 0, value.id.bit)
	record = binary.LittleEndian.AppendUint32(record, value.serial)
	binary.LittleEndian.AppendUint64(record, uint64(value.tier)|uint64(value.weight)<<8|value.leafCount<<16)
}

// getPrefixBits returns the number of leading bits that the keys under node share.
func (s *store) getPrefixBits(node nodeID) uint8 {
	switch {
	case node.isBranch():
		return s.getBranch(node).bit
	case s.isStub(node):
		return s.getStub(node).id.bit
	}
	return keyBits
}

// getSummary returns the summary of node, which for a branch is that of its last capture or load.
func (s *store) getSummary(node nodeID) summary {
	switch {
	case node.isBranch():
		return summary{s.getBranch(node).shape, *s.getLeafCount(node)}
	case s.isStub(node):
		return s.getStub(node).summary
	}
	return summary{makeLeafShape(s.getLeaf(node)), 1}
}

// resolveNode returns the node at top, after it has replaced a stub with its page. It panics if the page
// cannot be read.
func (s *store) resolveNode(top edge) nodeID {
	if node := top.node.load(); node > 0 {
		return node
	}
	return s.resolveRecord(top)
}

// resolveRecord is the part of resolveNode that is not inlined.
func (s *store) resolveRecord(top edge) nodeID {
	for {
		node := top.node.load()
		if !s.isStub(node) {
			return node
		}
		s.database.counters.blockingReads.Add(1)
		page, err := s.database.readPage(s.getStub(node).id)
		if isInstalled, err := s.database.installPage(top, node, page, err); err != nil {
			panic(err)
		} else if isInstalled {
			s.database.counters.missedBytes.Add(page.byteCount)
			s.database.markLater(s.getStub(node).id.prefix)
			return page.node
		}
	}
}

// pageStatus is the part of the state of a page in memory that readers modify, and two fields that share
// its word. From the lowest bit: isReferenced (1), appendedWeight (15) and sequence (16).
type pageStatus uint32

const isReferenced = 1

func (p *pageStatus) load() uint32 { return atomic.LoadUint32((*uint32)(p)) }

// markReferenced protects the page of a top branch from the next pass of the eviction. On another branch,
// it leads that pass to the pages below.
func (p *pageStatus) markReferenced() {
	if p.load()&isReferenced == 0 {
		atomic.OrUint32((*uint32)(p), isReferenced)
	}
}

func (p *pageStatus) clearReferenced() (wasReferenced bool) {
	return p.load()&isReferenced != 0 && atomic.AndUint32((*uint32)(p), ^uint32(isReferenced)) != 0
}

// getAppendedWeight returns the weight of the records of the stored page after the first.
func (p *pageStatus) getAppendedWeight() int { return int(uint16(p.load()) >> 1) }

// getSequence returns the sequence number of the last capture of the page.
func (p *pageStatus) getSequence() uint16 { return uint16(p.load() >> 16) }

// setStored sets both fields. It may lose a concurrent markReferenced.
func (p *pageStatus) setStored(appendedWeight int, sequence uint16) {
	atomic.StoreUint32((*uint32)(p), p.load()&isReferenced|uint32(min(appendedWeight, 1<<15-1))<<1|uint32(sequence)<<16)
}
