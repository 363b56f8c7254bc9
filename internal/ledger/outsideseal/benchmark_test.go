package outsideseal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// Two nodes take turns, so each update verifies the other's seal and writes its own.
func BenchmarkUpdateHead(b *testing.B) {
	f := newArchiveFixture(b)
	keepers := []*headKeeper{f.newKeeper(), f.newKeeper()}
	var own fakeLedger
	for height := uint64(1); b.Loop(); height++ {
		b.StopTimer()
		keeper := keepers[height%2]
		own = f.extendLedger(own, 1, height)
		own[height-1].Block.Header.ChainState.SealedHeight = max(height, 3) - 3
		b.StartTimer()
		_, err := keeper.readSeals()
		require.NoError(b, err)
		require.NoError(b, keeper.raiseHead(own))
	}
}
