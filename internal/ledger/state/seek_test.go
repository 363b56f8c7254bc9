package state

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeekFindsTheSuccessorAndNoProofHidesIt(t *testing.T) {
	missingCount := 0
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 0))
		trie, start := makeRangeTrie(random, int(seed%200)), makeRangeKey(random)
		entries, expected, keys := listRangeEntries(trie, KeyRange{Start: start}), Key{}, []Key{start}
		if len(entries) > 0 {
			expected, keys = entries[0].Key, slices.Compact([]Key{start, entries[0].Key})
		}
		key, isFound := trie.Seek(start)
		require.Equal(t, []any{expected, len(entries) > 0}, []any{key, isFound}, "seed=%d", seed)
		for index, provenKeys := range [][]Key{keys, {start}, {expected}, {makeRangeKey(random)}, nil} {
			partial, err := OpenProof(trie.Root(), trie.Prove(provenKeys))
			require.NoError(t, err)
			key, isFound, err := partial.Seek(start)
			if index > 0 && err != nil {
				require.ErrorIs(t, err, ErrMissingProof)
				missingCount++
				continue
			}
			require.Equal(t, []any{expected, len(entries) > 0, nil}, []any{key, isFound, err}, "seed=%d", seed)
		}
	}
	require.Positive(t, missingCount)
}
