package state

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/merkle"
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
	return merkle.SumInPlace(append(input, leaf.Value...))
}

func hashBranch(bit uint8, hashes *hashPair) merkle.Hash {
	input := [2 * sha256.BlockSize]byte{branchDomain, bit}
	*(*merkle.Hash)(input[2:]) = hashes[0]
	*(*merkle.Hash)(input[2+sha256.Size:]) = hashes[1]
	return merkle.SumInPlace(input[:2+2*sha256.Size])
}

// rehashSubtree recomputes the hashes that writes have zeroed, in the subtree at top.
func (s *store) rehashSubtree(top edge) {
	switch node := *top.node; {
	case *top.hash != merkle.Hash{} || node == noNode:
	case node.isBranch():
		current, hashes := s.getBranch(node), s.getHashes(node)
		for side := range hashes {
			if hashes[side] == (merkle.Hash{}) {
				s.rehashSubtree(edge{&current.children[side], &hashes[side]})
			}
		}
		*top.hash = hashBranch(current.bit, hashes)
	default:
		*top.hash = hashLeaf(s.getKey(node), s.getLeaf(node))
	}
}
