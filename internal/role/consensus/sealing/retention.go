package sealing

import (
	"maps"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// DeleteBelow reports that the chain has no block below height. It drops all that the node knows about
// those heights, except for its latest seal.
func (s *Sealer) DeleteBelow(height uint64) {
	if height > s.config.LowestHeight {
		s.config.LowestHeight = height
		s.deleteHeights(height, &storage.Batch{})
	}
}

func (s *Sealer) deleteHeights(endHeight uint64, batch *storage.Batch) {
	for _, height := range slices.Sorted(maps.Keys(s.heights)) {
		if height < endHeight {
			delete(s.heights, height)
		}
	}
	s.commitments.DeleteBelow(endHeight)
	batch.DeleteRange(storage.MakeKey(tableHeights, 0), storage.MakeKey(tableHeights, endHeight))
	batch.DeleteRange(storage.MakeKey(tableSeals, 0), storage.MakeKey(tableSeals, min(endHeight, s.getSealedHeight())))
	s.env.Persist(s.store, batch, nil)
}

// getNextHeight returns the lowest height whose seal record the node can use.
func (s *Sealer) getNextHeight() uint64 { return max(s.getSealedHeight()+1, s.config.LowestHeight) }

// canSkipTo reports whether height is so old that an honest source may have deleted the records below it.
// A faulty source can therefore cost the node at most half of the records that it should keep. The record of the
// chain's lowest block costs none.
func (s *Sealer) canSkipTo(height uint64) bool {
	isOld := s.config.RetainedHeights > 0 && height+s.config.RetainedHeights/2 <= s.tip.ChainState.SealedHeight
	return (isOld || height == s.config.LowestHeight) && height >= s.getNextHeight() && height <= s.tip.Height
}

// skipToRecord continues from a verified record, without those before it.
func (s *Sealer) skipToRecord(record *protocol.SealRecord) {
	height := record.Approved.Result.Header.Height
	s.env.Logger().Info("skipping deleted seal records", "sealed_height", s.getSealedHeight(), "to_height", height)
	s.recentSealed, s.record = nil, record
	s.setSeal(record.GetSeal())
	s.deleteHeights(height+1, makeBatch(storage.MakeKey(tableSeals, height), record))
}
