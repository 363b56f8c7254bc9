package state

import (
	"encoding/binary"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/cpu"

	"github.com/remint/remint/internal/crypto/merkle"
)

// nodeID addresses a node in a store: a branch if positive, a leaf or a stub if negative.
type nodeID int32

// noNode stands for an empty trie or, in a Partial, for a subtree of which only the hash is known.
const noNode nodeID = 0

func (n nodeID) isBranch() bool { return n > 0 }

// load reads an ID that a concurrent reader may exchange between a stub and its page.
func (n *nodeID) load() nodeID { return nodeID(atomic.LoadInt32((*int32)(n))) }

func (n *nodeID) compareAndSwap(old, next nodeID) bool {
	return atomic.CompareAndSwapInt32((*int32)(n), int32(old), int32(next))
}

// branch is the part of an inner node that a lookup reads. Only a Database reads the fields after bit.
type branch struct {
	children [2]nodeID
	bit      uint8
	flags    branchFlags
	// shape is that of the last capture or load.
	shape  shape
	status pageStatus
}

// branchFlags records how a branch differs from the stored pages.
type branchFlags uint8

const (
	// isLeftDirty<<side is set if that child, or anything below it, has changes to capture.
	isLeftDirty branchFlags = 1 << iota
	isRightDirty
	// isMoved is set if the branch is new to its parent's page, or has replaced its parent.
	isMoved
	// isPageTop is set if the branch is the top of a captured page.
	isPageTop

	isDirty = isLeftDirty | isRightDirty | isMoved
)

// markDirty sets isLeftDirty<<side. It leaves a set flag alone, so that other cores keep their copies of the cache line.
func (b *branch) markDirty(side uint8) {
	if flag := isLeftDirty << side; b.flags&flag == 0 {
		b.flags |= flag
	}
}

// hashPair holds the hashes of the children of a branch in one cache line, so that neither
// hashing nor proving visits a sibling. The zero hash marks a child that must be rehashed.
type hashPair [2]merkle.Hash

// A leaf is a record of whole slots: key, varint value length, varint height, value.
const (
	recordSlotBytes = 8
	maxRecordBytes  = KeySize + binary.MaxVarintLen16 + binary.MaxVarintLen64 + MaxValueBytes
)

// store holds nodes without pointers. After reserveNodes, disjoint subtrees may be modified
// concurrently.
type store struct {
	branches    slab[branch]
	hashes      slab[hashPair] // Indexed like branches.
	records     slab[byte]
	branchSlots allocator
	recordSlots allocator
	// buffers is nil outside a Partial, which one goroutine at a time modifies.
	buffers *partialBuffers

	// The remaining fields are zero, except for leafCount, outside a Database.
	database *Database
	// leafCounts is indexed like branches: the entries under the branch at its last capture or load.
	leafCounts slab[uint64]
	_          cpu.CacheLinePad
	// leafCount is the number of entries, in memory or not. It is not maintained for a Partial.
	leafCount atomic.Int64
}

// branchBytes is the memory of one branch of a Database.
const branchBytes = int64(unsafe.Sizeof(branch{}) + unsafe.Sizeof(hashPair{}) + unsafe.Sizeof(uint64(0)))

// newStore returns an empty store. Full-size segments have 12 to 16 MiB, or several huge pages.
func newStore() *store {
	return &store{
		branches: slab[branch]{minShift: 4, maxShift: 20},
		hashes:   slab[hashPair]{minShift: 4, maxShift: 18},
		records:  slab[byte]{minShift: 10, maxShift: 24, padding: maxRecordBytes},
	}
}

// newCacheStore returns the store of database, in which nodes may be allocated at any time. A cache
// below 1 GiB gets smaller segments.
func newCacheStore(database *Database, cacheBytes int64) *store {
	const maxSlotCount, fullSizeBytes, maxScaleShift = 1 << 31, 1 << 30, 7
	s, scaleShift := newStore(), uint8(min(bits.Len64(uint64((fullSizeBytes-1)/cacheBytes)), maxScaleShift))
	s.database, s.leafCounts = database, slab[uint64]{maxShift: s.branches.maxShift}
	s.branches.fixSegments(maxSlotCount, scaleShift)
	s.hashes.fixSegments(maxSlotCount, scaleShift)
	s.leafCounts.fixSegments(maxSlotCount, scaleShift)
	s.records.fixSegments(maxSlotCount*recordSlotBytes, scaleShift)
	s.branchSlots.grower = &slabGrower{slotBytes: branchBytes, grow: func(count int) int {
		return min(s.branches.grow(count), s.hashes.grow(count), s.leafCounts.grow(count))
	}}
	s.recordSlots.grower = &slabGrower{slotBytes: recordSlotBytes, grow: func(count int) int {
		return s.records.grow(count*recordSlotBytes) / recordSlotBytes
	}}
	return s
}

// countLiveBytes returns the memory of the nodes that are in use.
func (s *store) countLiveBytes() int64 {
	return s.branchSlots.countLiveSlots()*branchBytes + s.recordSlots.countLiveSlots()*recordSlotBytes
}

// countAllocatedBytes returns the memory of the nodes and of the free slots.
func (s *store) countAllocatedBytes() int64 {
	return s.branchSlots.usedCount.Load()*branchBytes + s.recordSlots.usedCount.Load()*recordSlotBytes
}

// reserveNodes must precede the allocation of up to branchCount branches and recordSlotCount slots.
// It invalidates edges and other pointers into the store.
func (s *store) reserveNodes(branchCount, recordSlotCount int) {
	if s.database != nil {
		return
	}
	branchCount += int(s.branchSlots.usedCount.Load())
	s.branches.grow(branchCount)
	s.hashes.grow(branchCount)
	s.records.grow((int(s.recordSlots.usedCount.Load()) + recordSlotCount) * recordSlotBytes)
}

// reserveWrites reserves nodes for the case that each of writes inserts a key.
func (s *store) reserveWrites(writes ...[]Entry) {
	branchCount, recordSlotCount := 0, 0
	for _, entries := range writes {
		branchCount += len(entries)
		for index := range entries {
			recordSlotCount += countRecordSlots(entries[index].Leaf)
		}
	}
	s.reserveNodes(branchCount, recordSlotCount)
}

func (s *store) getBranch(node nodeID) *branch { return s.branches.getElement(int(node) - 1) }

func (s *store) getHashes(node nodeID) *hashPair { return s.hashes.getElement(int(node) - 1) }

func (s *store) getLeafCount(node nodeID) *uint64 { return s.leafCounts.getElement(int(node) - 1) }

// allocateBranch returns a branch with unspecified contents, or a zeroed one if none was ever freed.
func (s *store) allocateBranch() nodeID { return nodeID(s.branchSlots.allocateRun(1) + 1) }

func (s *store) freeBranch(node nodeID) { s.branchSlots.freeRuns(run{int32(node) - 1, 1}) }

func (s *store) countBranches() int { return int(s.branchSlots.countLiveSlots()) }

func (s *store) getRecord(node nodeID) []byte { return s.records.getRun(int(^node) * recordSlotBytes) }

func (s *store) getKey(node nodeID) *Key { return (*Key)(s.getRecord(node)) }

// getLeaf returns the leaf at node, whose Value aliases the store.
func (s *store) getLeaf(node nodeID) Leaf {
	record := s.getRecord(node)[KeySize:]
	length, lengthSize := binary.Uvarint(record)
	height, heightSize := binary.Uvarint(record[lengthSize:])
	return Leaf{Value: record[lengthSize+heightSize:][:length:length], Height: height}
}

func (s *store) allocateLeaf(entry *Entry) nodeID {
	node := ^nodeID(s.recordSlots.allocateRun(countRecordSlots(entry.Leaf)))
	s.writeRecord(node, entry)
	return node
}

// replaceLeaf overwrites the leaf at node, or moves it if its size changes, and returns its ID.
func (s *store) replaceLeaf(node nodeID, entry *Entry) nodeID {
	if countRecordSlots(s.getLeaf(node)) != countRecordSlots(entry.Leaf) {
		s.freeLeaf(node)
		return s.allocateLeaf(entry)
	}
	s.writeRecord(node, entry)
	return node
}

func (s *store) freeLeaf(node nodeID) {
	s.recordSlots.freeRuns(run{int32(^node), int32(countRecordSlots(s.getLeaf(node)))})
}

func (s *store) writeRecord(node nodeID, entry *Entry) {
	record := s.getRecord(node)
	offset := copy(record, entry.Key[:])
	offset += binary.PutUvarint(record[offset:], uint64(len(entry.Leaf.Value)))
	offset += binary.PutUvarint(record[offset:], entry.Leaf.Height)
	copy(record[offset:], entry.Leaf.Value)
}

func countRecordSlots(leaf Leaf) int {
	size := KeySize + countVarintBytes(uint64(len(leaf.Value))) + countVarintBytes(leaf.Height) + len(leaf.Value)
	return (size + recordSlotBytes - 1) / recordSlotBytes
}

func countVarintBytes(value uint64) int { return (bits.Len64(value|1) + 6) / 7 }
