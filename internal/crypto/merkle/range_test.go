package merkle

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryRangeLeadsToTheRoot(t *testing.T) {
	var leaves []Hash
	for count := 1; count <= 35; count++ {
		leaves = append(leaves, HashLeaf([]byte{byte(count)}))
		tree := NewTree(leaves)
		for start := range count {
			for end := start + 1; end <= count; end++ {
				siblings, unused := tree.ProveRange(start, end), Hash{1}
				root, remaining, err := ComputeRangeRoot(leaves[start:end], start, count, append(slices.Clip(siblings), unused))
				require.NoError(t, err)
				require.Equal(t, tree.Root(), root)
				require.Equal(t, []Hash{unused}, remaining)
				root, _, _ = ComputeRangeRoot(leaves[start:end], start+1, count, siblings)
				require.NotEqual(t, tree.Root(), root, "a shifted range")
				if len(siblings) > 0 {
					_, _, err = ComputeRangeRoot(leaves[start:end], start, count, siblings[1:])
					require.ErrorIs(t, err, ErrInvalidPath)
				}
			}
		}
	}
}
