package merkle

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"sort"
)

// MaxPeaks bounds the Peaks of an Accumulator.
const MaxPeaks = 64

// ErrInvalidMultiproof reports leaves and siblings that do not lead to the peaks of an Accumulator.
var ErrInvalidMultiproof = errors.New("invalid Merkle multiproof")

// Subtree names the complete subtree of the 2^Level leaves from Index*2^Level on.
type Subtree struct {
	Level int
	Index uint64
}

// GetFirstLeaf returns the index of the first leaf of s.
func (s Subtree) GetFirstLeaf() uint64 { return s.Index << s.Level }

// GetLastLeaf returns the index of the last leaf of s.
func (s Subtree) GetLastLeaf() uint64 { return (s.Index+1)<<s.Level - 1 }

// GetChildren returns the halves of s, whose Level must be positive.
func (s Subtree) GetChildren() (left, right Subtree) {
	return Subtree{s.Level - 1, 2 * s.Index}, Subtree{s.Level - 1, 2*s.Index + 1}
}

// HashChildren returns the hash of a Subtree. That of one with only zero leaves is zero, so that padding costs no hashing.
func HashChildren(left, right Hash) Hash {
	if left == (Hash{}) && right == (Hash{}) {
		return Hash{}
	}
	return hashInner(&left, &right)
}

// ListPeaks returns the largest subtrees that leafCount leaves fill, from left to right.
func ListPeaks(leafCount uint64) (peaks []Subtree) {
	for level := bits.Len64(leafCount) - 1; level >= 0; level-- {
		if leafCount>>level&1 == 1 {
			peaks = append(peaks, Subtree{level, leafCount>>level - 1})
		}
	}
	return peaks
}

// Accumulator commits to an append-only list, and holds all that an append needs. It is immutable.
type Accumulator struct {
	LeafCount uint64
	// Peaks holds the hash of each element of ListPeaks(LeafCount).
	Peaks []Hash
}

// AppendLeaf returns a with one more leaf.
func (a Accumulator) AppendLeaf(leaf Hash) Accumulator { return a.appendSubtree(0, leaf) }

// AppendZeros returns a with zero leaves up to leafCount, in logarithmic time.
func (a Accumulator) AppendZeros(leafCount uint64) Accumulator {
	for a.LeafCount < leafCount {
		a = a.appendSubtree(min(bits.TrailingZeros64(a.LeafCount), bits.Len64(leafCount-a.LeafCount)-1), Hash{})
	}
	return a
}

// appendSubtree requires that 2^level divides LeafCount.
func (a Accumulator) appendSubtree(level int, hash Hash) Accumulator {
	keptCount := len(a.Peaks) - bits.TrailingZeros64(^(a.LeafCount >> level))
	for _, left := range slices.Backward(a.Peaks[keptCount:]) {
		hash = HashChildren(left, hash)
	}
	return Accumulator{LeafCount: a.LeafCount + 1<<level, Peaks: append(a.Peaks[:keptCount:keptCount], hash)}
}

// Leaf is an element of an Accumulator.
type Leaf struct {
	Index uint64
	Hash  Hash
}

// CheckLeaves returns an error unless a has leaves, whose indexes must ascend. It calls getSibling, from left to right, for each
// largest subtree without any of leaves below a peak with some. Those hashes are the multiproof of leaves.
func (a Accumulator) CheckLeaves(leaves []Leaf, getSibling func(Subtree) (Hash, error)) error {
	for index, peak := range ListPeaks(a.LeafCount) {
		var covered []Leaf
		if covered, leaves = splitLeaves(leaves, peak); len(covered) == 0 {
			continue
		}
		hash, err := hashPartialSubtree(peak, covered, getSibling)
		if err != nil {
			return err
		}
		if hash != a.Peaks[index] {
			return fmt.Errorf("%w: the leaves from index %d lead to %s, expected %s", ErrInvalidMultiproof, covered[0].Index, hash, a.Peaks[index])
		}
	}
	if len(leaves) > 0 {
		return fmt.Errorf("%w: Index=%d, LeafCount=%d", ErrInvalidMultiproof, leaves[0].Index, a.LeafCount)
	}
	return nil
}

// splitLeaves returns the leaves up to the end of subtree, and the rest.
func splitLeaves(leaves []Leaf, subtree Subtree) (covered, rest []Leaf) {
	count := sort.Search(len(leaves), func(index int) bool { return leaves[index].Index > subtree.GetLastLeaf() })
	return leaves[:count], leaves[count:]
}

func hashPartialSubtree(subtree Subtree, leaves []Leaf, getSibling func(Subtree) (Hash, error)) (Hash, error) {
	if len(leaves) == 0 {
		return getSibling(subtree)
	}
	if subtree.Level == 0 {
		return leaves[0].Hash, nil
	}
	left, right := subtree.GetChildren()
	leftLeaves, rightLeaves := splitLeaves(leaves, left)
	leftHash, err := hashPartialSubtree(left, leftLeaves, getSibling)
	if err != nil {
		return Hash{}, err
	}
	rightHash, err := hashPartialSubtree(right, rightLeaves, getSibling)
	return HashChildren(leftHash, rightHash), err
}
