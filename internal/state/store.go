package state

import (
	"encoding/binary"
	"math/bits"

	"github.com/remint/remint/internal/merkle"
)

// nodeID addresses a node in a store: a branch if positive, a leaf if negative.
type nodeID int32

// noNode stands for an empty trie or, in a Partial, for a subtree of which only the hash is known.
const noNode nodeID = 0

func (n nodeID) isBranch() bool { return n > 0 }

// branch is the part of an inner node that a lookup reads.
type branch struct {
	children [2]nodeID
	bit      uint8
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
}

// newStore returns an empty store. Full-size pages have 12 to 16 MiB, or several huge pages.
func newStore() *store {
	return &store{
		branches: slab[branch]{minShift: 4, maxShift: 20},
		hashes:   slab[hashPair]{minShift: 4, maxShift: 18},
		records:  slab[byte]{minShift: 10, maxShift: 24, padding: maxRecordBytes},
	}
}

// reserveNodes must precede the allocation of up to branchCount branches and recordSlotCount slots.
// It invalidates edges and other pointers into the store.
func (s *store) reserveNodes(branchCount, recordSlotCount int) {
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

// allocateBranch returns a branch with unspecified contents, or a zeroed one if none was ever freed.
func (s *store) allocateBranch() nodeID { return nodeID(s.branchSlots.allocateRun(1) + 1) }

func (s *store) freeBranch(node nodeID) { s.branchSlots.freeRun(int32(node)-1, 1) }

func (s *store) countBranches() int {
	return int(s.branchSlots.usedCount.Load() - s.branchSlots.freeCount.Load())
}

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
	s.recordSlots.freeRun(int32(^node), countRecordSlots(s.getLeaf(node)))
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
