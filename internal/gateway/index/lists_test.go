package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/protocol"
)

func TestAcquiredItemsAreSortedAndDistinct(t *testing.T) {
	const limit = 10
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 2))
	var acquired []events.ItemID
	for range 500 {
		item := events.ItemID{Drop: random.Uint64N(5), Serial: random.Uint64N(40)}
		f.index.segment.addPosting(itemPostings, makeAccountKey(7), item.Drop, item.Serial)
		acquired = append(acquired, item)
	}
	slices.SortFunc(acquired, CompareItems)
	acquired = slices.Compact(acquired)
	for offset, first := range acquired {
		items, err := f.index.OpenLists().ListAcquiredItems(7, first, limit)
		if expected := acquired[offset:min(offset+limit, len(acquired))]; err != nil || !slices.Equal(items, expected) {
			t.Fatalf("items %v from %v, expected %v; error: %v", items, first, expected, err)
		}
	}
}

func TestDecisionHeightsAreNewestFirst(t *testing.T) {
	f := newFixture(t)
	f.sealBlocks(9)
	for _, height := range []int{2, 5, 6, 9} {
		f.archive[height-1].Block.Block.Payload.Decisions = make([]protocol.CertifiedDecision, 1)
	}
	f.flushIndex()
	if heights, err := f.index.OpenLists().ListDecisionHeights(6, 2); err != nil || !slices.Equal(heights, []uint64{6, 5}) {
		t.Fatalf("heights %v, expected 6 and 5; error: %v", heights, err)
	}
}
