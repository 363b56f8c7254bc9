package merkle

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeNumberedLeaves(count int) (leaves []Hash) {
	for index := range count {
		leaves = append(leaves, HashLeaf([]byte{byte(index), byte(index >> 8)}))
	}
	return leaves
}

func getReferenceSubtree(leaves []Hash) func(Subtree) (Hash, error) {
	return func(s Subtree) (Hash, error) { return hashSubtree(leaves[s.GetFirstLeaf() : s.GetLastLeaf()+1]), nil }
}

func TestAccumulatorHasThePeaksOfTheTree(t *testing.T) {
	leaves := makeNumberedLeaves(300)
	var a Accumulator
	for _, leaf := range leaves {
		previous, previousPeaks := a, slices.Clone(a.Peaks)
		a = a.AppendLeaf(leaf)
		require.Equal(t, previousPeaks, previous.Peaks)
		require.Len(t, a.Peaks, len(ListPeaks(a.LeafCount)))
		for index, peak := range ListPeaks(a.LeafCount) {
			expected, _ := getReferenceSubtree(leaves)(peak)
			require.Equal(t, expected, a.Peaks[index])
		}
	}
}

func TestAppendZerosEqualsZeroLeaves(t *testing.T) {
	var start Accumulator
	for _, leaf := range makeNumberedLeaves(40) {
		for expected := start; expected.LeafCount < 140; expected = expected.AppendLeaf(Hash{}) {
			require.Equal(t, expected, start.AppendZeros(expected.LeafCount))
		}
		start = start.AppendLeaf(leaf)
	}
	require.Len(t, Accumulator{}.AppendZeros(1<<64-1).Peaks, MaxPeaks)
}

func TestCheckLeavesAcceptsExactlyTheLeavesOfTheList(t *testing.T) {
	random, leaves := rand.New(rand.NewPCG(1, 2)), makeNumberedLeaves(200)
	var a Accumulator
	for _, leaf := range leaves {
		a = a.AppendLeaf(leaf)
		var selected []Leaf
		for index := random.Uint64N(a.LeafCount); index < a.LeafCount; index += 1 + random.Uint64N(20) {
			selected = append(selected, Leaf{index, leaves[index]})
		}
		require.NoError(t, a.CheckLeaves(selected, getReferenceSubtree(leaves)))
		require.ErrorIs(t, a.CheckLeaves(append(selected, Leaf{a.LeafCount, leaf}), getReferenceSubtree(leaves)), ErrInvalidMultiproof)
		selected[random.IntN(len(selected))].Hash[0]++
		require.ErrorIs(t, a.CheckLeaves(selected, getReferenceSubtree(leaves)), ErrInvalidMultiproof)
	}
}

// hashSubtree is the recursive definition of RFC 6962.
func hashSubtree(leaves []Hash) Hash {
	if len(leaves) <= 1 {
		return getTop(leaves)
	}
	leftCount := 1 << (bits.Len(uint(len(leaves)-1)) - 1)
	left, right := hashSubtree(leaves[:leftCount]), hashSubtree(leaves[leftCount:])
	return hashInner(&left, &right)
}
