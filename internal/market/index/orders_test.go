package index

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

func TestConversionAddsTheListingsOfVersion3ToTheOrders(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.createItems(random)
	f.tradeItems(random)
	f.ledger.absent = heights.MakeSet(1, 1)
	f.flushIndex()
	var batch storage.Batch
	batch.Set([]byte{markerTable}, wire.Encode(&marker{version: 3, seed: f.index.segment.seed, height: f.index.segment.baseHeight}))
	batch.DeleteRange([]byte{orderTable}, []byte{orderTable + 1})
	require.NoError(t, errors.Join(f.index.store.Apply(&batch), f.index.store.Sync()))
	previous := f.index
	f.node.Restart()
	require.True(t, f.world.RunUntil(func() bool { return f.index != previous && f.index.repair.nextKey != state.Key{} }, time.Second))
	f.checkLists()
	_, err := f.index.OpenLists().ListOrders(0, OrderPosition{}, 1)
	require.ErrorIs(t, err, replica.ErrIndexLagging)
	require.Empty(t, f.index.outdated)

	f.tradeItems(random)
	f.index.Add(f.ledger.blocks[len(f.ledger.blocks)-1])
	f.flushIndex()
	require.True(t, f.world.RunUntil(func() bool { return f.index.repair.isComplete }, time.Second))
	expected := map[uint64][]OrderPosition{}
	for serial := range uint64(itemCount) {
		if item, _ := market.DecodeItem(f.ledger.entries[market.MakeItemKey(1, serial)]); item.Listed {
			expected[item.Owner] = append(expected[item.Owner], OrderPosition{uint64(market.OrderListing), 1, serial})
		}
	}
	for owner := range uint64(ownerCount) {
		actual, err := f.index.OpenLists().ListOrders(owner, OrderPosition{}, itemCount)
		require.NoError(t, err)
		require.Equal(t, expected[owner], actual)
	}
}
