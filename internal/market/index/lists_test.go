package index

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

const ownerCount, itemCount = 5, 3 * buildPageEntries

func makeRandomItem(random *rand.Rand) []byte {
	item := market.Item{Owner: random.Uint64N(ownerCount), Listed: random.IntN(2) == 0}
	if item.Listed {
		item.Price = random.Uint64N(3)
	}
	return item.Encode()
}

func (f *fixture) createItems(random *rand.Rand) {
	f.ledger.entries = map[state.Key][]byte{}
	for serial := range uint64(itemCount) {
		f.ledger.entries[market.MakeItemKey(1, serial)] = makeRandomItem(random)
	}
}

// tradeItems appends a block that changes random items of drop 1.
func (f *fixture) tradeItems(random *rand.Rand) {
	effects := &f.ledger.appendBlock(f.T).Block.Effects[0]
	for _, serial := range random.Perm(itemCount)[:2000] {
		key, value := market.MakeItemKey(1, uint64(serial)), makeRandomItem(random)
		effects.Writes = append(effects.Writes, protocol.Write{Key: key, Old: state.Leaf{Value: f.ledger.entries[key]}, Value: value})
		f.ledger.entries[key] = value
	}
}

func (f *fixture) checkLists() {
	f.Helper()
	items, listings := map[uint64][]market.ItemID{}, []Listing(nil)
	for serial := range uint64(itemCount) {
		item, err := market.DecodeItem(f.ledger.entries[market.MakeItemKey(1, serial)])
		require.NoError(f, err)
		if items[item.Owner] = append(items[item.Owner], market.ItemID{Drop: 1, Serial: serial}); item.Listed {
			listings = append(listings, Listing{item.Price, serial})
		}
	}
	slices.SortStableFunc(listings, func(a, b Listing) int { return int(a.Price) - int(b.Price) })
	if actual, err := f.index.OpenLists().ListListings(1, Listing{}, 2*itemCount); err != nil || !slices.Equal(actual, listings) {
		f.Fatalf("%d listings and error %v, expected the %d of the state", len(actual), err, len(listings))
	}
	for owner, expected := range items {
		if actual, err := f.index.OpenLists().ListItems(owner, market.ItemID{Drop: 1}, itemCount); err != nil || !slices.Equal(actual, expected) {
			f.Fatalf("account %d has %d items and error %v, expected the %d of the state", owner, len(actual), err, len(expected))
		}
	}
}

func TestListsAreBuiltFromAChangingStateAcrossRestarts(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.createItems(random)
	for restartStep := range 4 {
		// A snapshot replaces this height.
		f.tradeItems(random)
		f.ledger.absent = heights.MakeSet(1, uint64(len(f.ledger.blocks)))
		f.world.RunUntil(func() bool { return f.index.indexedHeight == uint64(len(f.ledger.blocks)) }, time.Second)
		_, err := f.index.OpenLists().ListDrops(0, 1)
		require.ErrorContains(t, err, "building the lists")
		for step := 0; !f.index.build.isComplete; step++ {
			if step == restartStep {
				require.NoError(t, f.index.store.Sync())
				f.node.Restart()
			}
			build := f.index.build
			f.tradeItems(random)
			f.world.RunUntil(func() bool { return f.index.build != build }, time.Second)
			f.index.Add(f.ledger.blocks[len(f.ledger.blocks)-1])
		}
		f.flushIndex()
		f.checkLists()
	}
}

func TestDecisionHeightsAreNewestFirst(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(9)
	for _, height := range []int{2, 5, 6, 9} {
		f.ledger.blocks[height-1].Block.Block.Payload.Decisions = make([]protocol.CertifiedDecision, 1)
	}
	f.flushIndex()
	if heights, err := f.index.OpenLists().ListDecisionHeights(6, 2); err != nil || !slices.Equal(heights, []uint64{6, 5}) {
		t.Fatalf("heights %v, expected 6 and 5; error: %v", heights, err)
	}
}

func TestListsAreNotBuiltFromAStateBelowTheIndexedHeight(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.createItems(random)
	earlier := testLedger{entries: maps.Clone(f.ledger.entries)}
	f.tradeItems(random)
	f.ledger.absent = heights.MakeSet(1, 1)
	f.world.RunUntil(func() bool { return f.index.indexedHeight == 1 }, time.Second)
	require.NoError(t, f.index.store.Sync())
	// A power loss keeps the index, whose lists are incomplete, and drops the ledger's last height.
	later := f.ledger
	f.ledger = earlier
	f.node.Restart()
	f.flushIndex()
	f.ledger = later
	f.index.Add(later.blocks[0])
	f.flushIndex()
	f.checkLists()
}

func TestScanSkipsGenesisItems(t *testing.T) {
	f := newFixture(t)
	f.ledger.entries = map[state.Key][]byte{market.MakeDropKey(0): market.Drop{Supply: itemCount}.Encode()}
	for serial := range uint64(itemCount) {
		f.ledger.entries[market.MakeItemKey(0, serial)] = market.Item{Owner: serial}.Encode()
	}
	var batch storage.Batch
	clearLists(&batch)
	require.NoError(t, errors.Join(f.index.store.Apply(&batch), f.index.store.Sync()))
	previous := f.index
	f.node.Restart()
	f.world.RunUntil(func() bool { return f.index != previous }, time.Second)
	require.Equal(t, market.MakeDropKey(1), f.index.build.nextKey)
	f.flushIndex()
	drops, err := f.index.OpenLists().ListDrops(0, 2)
	require.NoError(t, err)
	require.Equal(t, []uint64{0}, drops)
}

// An earlier release opened a store whose damaged manifest had dropped tables, and kept no sign of that.
func TestConversionRestoresTheRowsThatVersion2HasLost(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	f.createItems(random)
	f.tradeItems(random)
	f.ledger.absent = heights.MakeSet(1, 1)
	f.flushIndex()
	f.checkLists()
	var batch storage.Batch
	batch.DeleteRange([]byte{ownerTable}, []byte{ownerTable + 1})
	require.NoError(t, f.index.store.Apply(&batch))
	previous := f.index
	f.restartWithVersion2()
	require.True(t, f.world.RunUntil(func() bool { return f.index != previous }, time.Second))
	// Every gateway converts its store at the same activation, so the lists must answer meanwhile.
	require.True(t, f.world.RunUntil(func() bool { return f.index.repair.nextKey != state.Key{} }, time.Second))
	_, err := f.index.OpenLists().ListListings(1, Listing{}, 1)
	require.NoError(t, errors.Join(err, f.index.store.Sync()))
	require.ErrorIs(t, f.index.CheckComplete(), replica.ErrIndexPartial)
	previous = f.index
	f.node.Restart()
	require.True(t, f.world.RunUntil(func() bool { return f.index != previous }, time.Second))
	f.tradeItems(random)
	f.index.Add(f.ledger.blocks[len(f.ledger.blocks)-1])
	f.flushIndex()
	require.True(t, f.world.RunUntil(func() bool { return f.index.repair.isComplete }, time.Second))
	f.checkLists()
}
