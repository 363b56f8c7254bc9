package state

import (
	"crypto/sha256"
	"encoding/binary"
	"sync"

	"github.com/remint/remint/internal/merkle"
)

// The domain bytes differ from those of package merkle.
const (
	leafDomain   = 0x10
	branchDomain = 0x11
)

func hashLeaf(key *Key, leaf Leaf) merkle.Hash {
	// Values of up to 101 bytes need no heap allocation.
	input := append(make([]byte, 0, 2*sha256.BlockSize), leafDomain)
	input = append(input, key[:]...)
	input = binary.BigEndian.AppendUint64(input, leaf.Height)
	return sha256.Sum256(append(input, leaf.Value...))
}

func hashBranch(bit uint8, hashes *hashPair) merkle.Hash {
	input := [2 + 2*sha256.Size]byte{branchDomain, bit}
	*(*merkle.Hash)(input[2:]) = hashes[0]
	*(*merkle.Hash)(input[2+sha256.Size:]) = hashes[1]
	return sha256.Sum256(input[:])
}

// staleBranch is a branch whose hash, at output, must be recomputed.
type staleBranch struct {
	output *merkle.Hash
	hashes *hashPair
	bit    uint8
}

// rehasher holds stale branches by the length of the longest stale path below them. The branches
// of one level do not depend on each other, so they can be hashed in pairs.
type rehasher struct {
	levels [keyBits][]staleBranch
}

var rehashers = sync.Pool{New: func() any { return new(rehasher) }}

// rehashSubtree recomputes the hashes that writes have zeroed, in the subtree at top.
func (s *store) rehashSubtree(top edge) {
	r := rehashers.Get().(*rehasher)
	defer rehashers.Put(r)
	var hasher merkle.PairHasher
	for level := range r.collectBranches(s, top) {
		for _, stale := range r.levels[level] {
			hasher.AddNode(stale.output, []byte{branchDomain, stale.bit}, &stale.hashes[0], &stale.hashes[1])
		}
		hasher.Flush()
		clear(r.levels[level])
		r.levels[level] = r.levels[level][:0]
	}
}

// collectBranches hashes the stale leaves of the subtree at top, adds its stale branches and returns
// the number of levels that they occupy.
func (r *rehasher) collectBranches(s *store, top edge) (levelCount int) {
	node := *top.node
	if *top.hash != (merkle.Hash{}) || node == noNode {
		return 0
	}
	if !node.isBranch() {
		*top.hash = hashLeaf(s.getKey(node), s.getLeaf(node))
		return 0
	}
	current, hashes := s.getBranch(node), s.getHashes(node)
	for side := range hashes {
		if hashes[side] == (merkle.Hash{}) {
			levelCount = max(levelCount, r.collectBranches(s, edge{&current.children[side], &hashes[side]}))
		}
	}
	r.levels[levelCount] = append(r.levels[levelCount], staleBranch{top.hash, hashes, current.bit})
	return levelCount + 1
}
