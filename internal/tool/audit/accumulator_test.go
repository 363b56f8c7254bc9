package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAccumulatorMustMatchTheResults(t *testing.T) {
	l := newLedger(t)
	for range 5 {
		l.sealTransfers(nil)
	}
	block := l.chain.MakeBlock(&l.chain.GetTip().Header, nil)
	block.Header.ChainState.ResultPeaks[1][0]++
	l.chain.AppendBlock(block)
	l.sealBlock(block, nil)
	c := l.openClient(t)
	for _, recentCount := range []uint64{0, 3} {
		_, err := Run(t.Context(), Config{Client: c, RecentHeightCount: recentCount})
		require.ErrorIs(t, err, ErrMismatch)
		require.ErrorContains(t, err, "height 6: the block's accumulator")
	}
}
