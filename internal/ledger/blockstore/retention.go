package blockstore

import (
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/runtime/storage"
)

// ListMissingHeights returns the sealed heights that the node should hold and lacks: those from the
// retention floor on, and those in unarchived, which the external archive lacks.
func (s *Store) ListMissingHeights(unarchived heights.Set) heights.Set {
	return unarchived.AddRange(heights.Range{First: s.GetRetentionFloor(), Last: MaxHeight}).RemoveRanges(s.extent.held...)
}

// GetRetentionFloor returns the lowest height that the store should hold.
func (s *Store) GetRetentionFloor() uint64 {
	if s.retainedHeights == 0 {
		return 1
	}
	return s.GetHeight() - min(s.GetHeight(), s.retainedHeights) + 1
}

// DeleteHeights deletes the blocks of span.
func (s *Store) DeleteHeights(span heights.Range) {
	var batch storage.Batch
	batch.DeleteRange(MakeHeadKey(span.First), MakeHeadKey(span.Last+1))
	s.StoreExtent(s.extent.stored.RemoveRanges(span), &batch, nil)
}
