package state

import (
	"encoding/binary"
	"sort"
)

const (
	proofVersion = 1
	// rootOnlyHeader replaces the top node in a proof that reveals nothing.
	rootOnlyHeader = 0

	// The low bits of a header say which children of a branch are revealed. A leaf has none.
	kindBits = 2
	kindMask = 1<<kindBits - 1
	leafKind = 0
)

// keyPath is what the ancestors of a node imply about the keys under it.
type keyPath struct {
	branchBits Key   // The bits that the ancestors branch on.
	rightBits  Key   // Those of branchBits at which the path goes right.
	firstBit   uint8 // The lowest bit that the node can branch on.
}

// descend extends the path by the child on side of a branch on bit.
func (p *keyPath) descend(bit, side uint8) {
	p.branchBits[bit/8] |= 0x80 >> (bit % 8)
	p.rightBits[bit/8] |= side << (7 - bit%8)
	p.firstBit = bit + 1
}

// ascend removes the branch on bit from the end of the path. firstBit is stale until descend.
func (p *keyPath) ascend(bit uint8) {
	p.branchBits[bit/8] &^= 0x80 >> (bit % 8)
	p.rightBits[bit/8] &^= 0x80 >> (bit % 8)
}

// appendProofHeader appends what precedes the top node, or the whole proof if it reveals no node.
func appendProofHeader(proof []byte, root subtree, keyCount int) []byte {
	proof = append(proof, proofVersion)
	if keyCount == 0 || root.node == noNode {
		proof = append(append(proof, rootOnlyHeader), root.hash[:]...)
	}
	return proof
}

func appendBranchHeader(proof []byte, bitDelta uint8, leftKeyCount, rightKeyCount int) []byte {
	kind := min(leftKeyCount, 1) | min(rightKeyCount, 1)<<1
	return binary.AppendUvarint(proof, uint64(bitDelta)<<kindBits|uint64(kind))
}

func appendLeaf(proof []byte, path *keyPath, key *Key, leaf Leaf) []byte {
	var mask uint64
	residual := make([]byte, 0, KeySize)
	for index := range key {
		if remainder := key[index] &^ path.branchBits[index]; remainder != 0 {
			mask |= 1 << index
			residual = append(residual, remainder)
		}
	}
	proof = binary.AppendUvarint(proof, uint64(len(leaf.Value))<<kindBits|leafKind)
	proof = append(binary.AppendUvarint(proof, mask), residual...)
	return append(binary.AppendUvarint(proof, leaf.Height), leaf.Value...)
}

// splitKeys partitions ascending keys by bit and keeps their order.
func splitKeys(keys []Key, bit uint8) (left, right []Key) {
	if len(keys) == 0 {
		return nil, nil
	}
	critBit := findCritBit(&keys[0], &keys[len(keys)-1])
	if critBit > bit {
		leftCount := len(keys) * int(1-keys[0].GetBit(bit))
		return keys[:leftCount], keys[leftCount:]
	}
	if critBit == bit {
		leftCount := countLeftKeys(len(keys), bit, func(index int) *Key { return &keys[index] })
		return keys[:leftCount], keys[leftCount:]
	}
	// Absent keys that differ in a bit which the trie skips interleave the two sides.
	leftCount := len(keys)
	for index := range keys {
		leftCount -= int(keys[index].GetBit(bit))
	}
	if leftCount == 0 || leftCount == len(keys) {
		return keys[:leftCount], keys[leftCount:]
	}
	buffer := make([]Key, len(keys))
	next := [2]int{0, leftCount}
	for index := range keys {
		side := keys[index].GetBit(bit)
		buffer[next[side]] = keys[index]
		next[side]++
	}
	return buffer[:leftCount], buffer[leftCount:]
}

// countLeftKeys returns how many of count ascending keys, equal in all earlier bits, have 0 at bit.
func countLeftKeys(count int, bit uint8, getKey func(index int) *Key) int {
	return sort.Search(count, func(index int) bool { return getKey(index).GetBit(bit) == 1 })
}
