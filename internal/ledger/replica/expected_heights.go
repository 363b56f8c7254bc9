package replica

import (
	"slices"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/heights"
)

// ListExpectedHeights returns the heights, future ones included, that the gateway has on its disk or in its archive, or
// is still to backfill. As in CheckHistory, it expects a missing height only if more than f executors claim it or have
// not answered.
func (r *Replica) ListExpectedHeights() heights.Set {
	if r.archiver != nil && !r.archiver.IsListed() {
		return heights.MakeSet(1, blockstore.MaxHeight)
	}
	h := r.backfill.holders
	var undenied []heights.Set
	for _, executor := range h.executors {
		undenied = append(undenied, executor.served.AddRange(heights.Range{First: executor.localHeight + 1, Last: blockstore.MaxHeight}))
	}
	obtainable := r.backfill.listMissingHeights().IntersectSet(heights.FindCommon(undenied, h.faultBound+1))
	expected := r.ledger.store.GetHeld()
	for _, span := range r.removeUnprovable(heights.FindCommon([]heights.Set{obtainable, r.archiver.GetStored()}, 1), h.faultBound) {
		expected = expected.AddRange(span)
	}
	return slices.Clone(expected)
}
