package state

import (
	"crypto/sha256"
	"encoding/binary"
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

// staleNode is a node whose hash is zero. depth counts its ancestors in the rehashed subtree.
type staleNode struct {
	hash  *merkle.Hash
	node  nodeID
	depth uint8
}

// staleLists holds the *[]staleNode buffers of rehashSubtree.
var staleLists = sync.Pool{New: func() any { return new([]staleNode) }}

// rehashSubtree computes the hashes that are zero, in the subtree at top. The branches of one depth are
// independent, so they share the lanes of a merkle.Hasher, and so do all leaves.
func (s *store) rehashSubtree(top edge) {
	hasher, buffer := merkle.NewHasher(), staleLists.Get().(*[]staleNode)
	branches := (*buffer)[:0]
	visit := func(hash *merkle.Hash, node *nodeID, depth uint8) {
		switch {
		case binary.NativeEndian.Uint64(hash[:]) != 0 || *hash != merkle.Hash{} || *node == noNode:
		case node.isBranch():
			branches = append(branches, staleNode{hash, *node, depth})
		default:
			hasher.Add(hash, new(hashInput).encodeLeaf(s.getKey(*node), s.getLeaf(*node)))
		}
	}
	visit(top.hash, top.node, 0)
	for index := 0; index < len(branches); index++ {
		parent := branches[index]
		current, hashes := s.getBranch(parent.node), s.getHashes(parent.node)
		visit(&hashes[0], &current.children[0], parent.depth+1)
		visit(&hashes[1], &current.children[1], parent.depth+1)
	}
	for index := len(branches) - 1; index >= 0; index-- {
		next := branches[index]
		if index == len(branches)-1 || next.depth != branches[index+1].depth {
			hasher.Flush()
		}
		hasher.Add(next.hash, new(hashInput).encodeBranch(s.getBranch(next.node).bit, s.getHashes(next.node)))
	}
	hasher.Release()
	clear(branches)
	*buffer = branches
	staleLists.Put(buffer)
}
