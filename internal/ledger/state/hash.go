package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/remint/remint/internal/crypto/merkle"
)

// The domain bytes differ from those of package merkle.
const (
	leafDomain   = 0x10
	branchDomain = 0x11
)

// hashInput is the buffer of a node's encoding. Values of up to 101 bytes need no heap allocation.
type hashInput [2 * sha256.BlockSize]byte

func (i *hashInput) encodeLeaf(key *Key, leaf Leaf) []byte {
	input := append(append(i[:0], leafDomain), key[:]...)
	return append(binary.BigEndian.AppendUint64(input, leaf.Height), leaf.Value...)
}

func (i *hashInput) encodeBranch(bit uint8, hashes *hashPair) []byte {
	i[0], i[1] = branchDomain, bit
	*(*merkle.Hash)(i[2:]), *(*merkle.Hash)(i[2+sha256.Size:]) = hashes[0], hashes[1]
	return i[:2+2*sha256.Size]
}

func hashLeaf(key *Key, leaf Leaf) merkle.Hash {
	return merkle.SumInPlace(new(hashInput).encodeLeaf(key, leaf))
}

func hashBranch(bit uint8, hashes *hashPair) merkle.Hash {
	return merkle.SumInPlace(new(hashInput).encodeBranch(bit, hashes))
}

// staleBranch is a branch whose hash is zero.
type staleBranch struct {
	hash     *merkle.Hash
	branch   *branch
	children *hashPair
}

// rehasher holds the buffers of rehashSubtree.
type rehasher struct {
	// branches is in ascending order of depth, and levelEnds has the end of each depth in it.
	branches  []staleBranch
	levelEnds []int
	// edges holds the stale children of one depth.
	edges []edge
}

var rehashers = sync.Pool{New: func() any { return new(rehasher) }}

// countZero returns 1 for the zero hash, and otherwise 0.
func countZero(hash *merkle.Hash) (count int) {
	order := binary.NativeEndian
	if order.Uint64(hash[:])|order.Uint64(hash[8:])|order.Uint64(hash[16:])|order.Uint64(hash[24:]) == 0 {
		count = 1
	}
	return count
}

// rehashSubtree computes the hashes that are zero, in the subtree at top. The branches of one depth are
// independent, so they share the lanes of a merkle.Hasher, and so do all leaves.
func (s *store) rehashSubtree(top edge) {
	var r *rehasher
	if s.buffers != nil {
		r = &s.buffers.rehasher
	} else {
		r = rehashers.Get().(*rehasher)
		defer rehashers.Put(r)
	}
	hasher := merkle.NewHasher()
	branches, levelEnds, edges := r.branches[:0], append(r.levelEnds[:0], 0), append(r.edges[:0], top)
	for edges = edges[:countZero(top.hash)]; len(edges) > 0; levelEnds = append(levelEnds, len(branches)) {
		levelStart := len(branches)
		for _, stale := range edges {
			if node := *stale.node; node.isBranch() {
				branches = append(branches, staleBranch{stale.hash, s.getBranch(node), s.getHashes(node)})
			} else if node != noNode {
				hasher.Add(stale.hash, new(hashInput).encodeLeaf(s.getKey(node), s.getLeaf(node)))
			}
		}
		level, count := branches[levelStart:], 0
		edges = slices.Grow(edges[:0], 2*len(level))[:2*len(level)]
		for _, parent := range level {
			edges[count] = edge{&parent.branch.children[0], &parent.children[0]}
			count += countZero(&parent.children[0])
			edges[count] = edge{&parent.branch.children[1], &parent.children[1]}
			count += countZero(&parent.children[1])
		}
		edges = edges[:count]
	}
	for depth := len(levelEnds) - 1; depth > 0; depth-- {
		hasher.Flush()
		for _, next := range branches[levelEnds[depth-1]:levelEnds[depth]] {
			hasher.AddPair(next.hash, branchDomain, next.branch.bit, (*[2]merkle.Hash)(next.children))
		}
	}
	hasher.Release()
	*r = rehasher{branches, levelEnds, edges}
}
