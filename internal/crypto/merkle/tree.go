package merkle

import (
	"errors"
	"fmt"
	"math/bits"

	"github.com/remint/remint/internal/wire"
)

// maxSiblingCount is the depth of a tree with the largest leaf count that an int can hold.
const maxSiblingCount = 63

// ErrInvalidPath reports a Path whose Index, Count and number of Siblings do not agree.
var ErrInvalidPath = errors.New("invalid Merkle path")

// ComputeRoot returns the root over the leaf hashes.
func ComputeRoot(leaves []Hash) Hash {
	level, parents := leaves, make([]Hash, (len(leaves)+1)/2)
	for len(level) > 1 {
		level = appendParents(parents[:0], level)
	}
	return hashRoot(len(leaves), getTop(level))
}

// appendParents appends the level above level to nodes, which must have the capacity. It may overwrite level.
func appendParents(nodes, level []Hash) []Hash {
	hasher := NewHasher()
	defer hasher.Release()
	for ; len(level) > 1; level = level[2:] {
		nodes = nodes[:len(nodes)+1]
		hasher.Add(&nodes[len(nodes)-1], encodeInner(new([laneBytes]byte), &level[0], &level[1]))
	}
	return append(nodes, level...)
}

// getTop returns the top node, given the last level.
func getTop(level []Hash) Hash {
	if len(level) == 0 {
		return Hash{}
	}
	return level[0]
}

// Tree holds every node of a tree, so that Prove does no hashing. It is immutable.
type Tree struct {
	nodes     []Hash // The levels from the leaves up. The last node of an odd level is carried up.
	leafCount int
	root      Hash
}

// NewTree builds the tree over a copy of the leaf hashes.
func NewTree(leaves []Hash) *Tree {
	nodes := append(make([]Hash, 0, 2*len(leaves)+bits.Len(uint(len(leaves)))), leaves...)
	level := nodes
	for len(level) > 1 {
		start := len(nodes)
		nodes = appendParents(nodes, level)
		level = nodes[start:]
	}
	return &Tree{nodes: nodes, leafCount: len(leaves), root: hashRoot(len(leaves), getTop(level))}
}

// Root returns the same hash as ComputeRoot.
func (t *Tree) Root() Hash { return t.root }

// Prove returns the path of the leaf at index. It panics if index is out of range.
func (t *Tree) Prove(index int) Path {
	if index < 0 || index >= t.leafCount {
		panic(fmt.Sprintf("prove leaf: index=%d, leafCount=%d", index, t.leafCount))
	}
	path := Path{Index: index, Count: t.leafCount}
	if t.leafCount > 1 {
		path.Siblings = make([]Hash, 0, bits.Len(uint(t.leafCount-1)))
	}
	for level, last := t.nodes, t.leafCount-1; last > 0; level, index, last = level[last+1:], index/2, last/2 {
		if index^1 <= last {
			path.Siblings = append(path.Siblings, level[index^1])
		}
	}
	return path
}

// Path proves that a leaf is element Index of a list of Count leaves. Siblings run from the leaf up.
type Path struct {
	Index, Count int
	Siblings     []Hash
}

// Code implements wire.Coder.
func (p *Path) Code(c *wire.Codec) {
	wire.Uint(c, &p.Index)
	wire.Uint(c, &p.Count)
	wire.List(c, &p.Siblings, maxSiblingCount)
}

// ComputeRoot returns the root that the path implies for leaf, or ErrInvalidPath. The caller
// compares it with a trusted root.
func (p *Path) ComputeRoot(leaf Hash) (Hash, error) {
	if p.Index < 0 || p.Index >= p.Count {
		return Hash{}, fmt.Errorf("%w: Index=%d, Count=%d", ErrInvalidPath, p.Index, p.Count)
	}
	// Below the level where the paths of Index and of the last leaf meet, every node has a sibling.
	// Above it, only a right child has one.
	lowerCount := bits.Len(uint(p.Index ^ (p.Count - 1)))
	if expected := lowerCount + bits.OnesCount(uint(p.Index)>>lowerCount); len(p.Siblings) != expected {
		return Hash{}, fmt.Errorf("%w: Index=%d of Count=%d has %d siblings, expected %d",
			ErrInvalidPath, p.Index, p.Count, len(p.Siblings), expected)
	}
	for level := range p.Siblings {
		if level < lowerCount && p.Index>>level&1 == 0 {
			leaf = hashInner(&leaf, &p.Siblings[level])
		} else {
			leaf = hashInner(&p.Siblings[level], &leaf)
		}
	}
	return hashRoot(p.Count, leaf), nil
}
