package outsideseal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two nodes take turns, so each update verifies the other's seal and writes its own.
func BenchmarkUpdateHead(b *testing.B) {
	f := newArchiveFixture(b)
	keepers := []*headKeeper{f.newKeeper(), f.newKeeper()}
	for height := uint64(1); b.Loop(); height++ {
		b.StopTimer()
		keeper, own := keepers[height%2], f.signSeal(height, height)
		b.StartTimer()
		_, err := keeper.readLatestSeal()
		require.NoError(b, err)
		require.NoError(b, keeper.raiseHead(own))
	}
}
