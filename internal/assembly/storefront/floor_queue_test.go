package storefront

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market/index"
)

func TestQueueHoldsFailuresUntilTheirRetry(t *testing.T) {
	makeFailure := func(account, nonce uint64) purchase { return purchase{account: account, nonce: nonce, isFailed: true} }
	queue := replayQueue([][]purchase{
		{{account: 1}, makeFailure(2, 0), makeFailure(3, 0), makeFailure(4, 0), makeFailure(4, 1), makeFailure(5, 0)},
		{{account: 2, nonce: 1}, makeFailure(3, 1), {account: 4, nonce: 2}, makeFailure(1, 1)},
	})
	require.Equal(t, []purchase{makeFailure(4, 1), makeFailure(5, 0), makeFailure(1, 1)}, queue)
}

func TestAssignmentRespectsTheQueueAndThePriceLimit(t *testing.T) {
	found := assignment{queue: make([]purchase, 2)}
	for serial := range uint64(4) {
		found.listings = append(found.listings, index.Listing{Price: 10 + serial, Serial: serial})
	}
	require.Empty(t, found.selectSerials(1, 10))
	require.Equal(t, []uint64{1}, found.selectSerials(1, 11))
	require.Equal(t, []uint64{0, 2}, found.selectSerials(0, 12))
	require.Equal(t, []uint64{2}, found.selectSerials(-1, 12))
}
