package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

func TestPreloadOfLargeStateLoadsLowestKeysAndReservesMemory(t *testing.T) {
	const cacheBytes = 16 << 20
	database := importDatabase(t, storage.NewMemory(), makeSource(makeAccounts(200_000), SectionEntries), cacheBytes)
	for database.Preload() {
	}
	before := database.GetStatistics()
	database.Prefetch([]Key{makeKey(1, 20_000, 0, 0)})
	require.Equal(t, before.PageReads, database.GetStatistics().PageReads)
	require.Less(t, before.CachedBytes, int64(cacheBytes/2))
	nodes := database.nodes
	reservedBytes := nodes.branchSlots.grower.capacity.Load()*branchBytes + nodes.recordSlots.grower.capacity.Load()*recordSlotBytes
	require.InEpsilon(t, cacheBytes, reservedBytes, 0.15)
}
