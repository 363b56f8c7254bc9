package sealing

import (
	"maps"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func (t *heightTable) deleteHeights(endHeight uint64, batch *storage.Batch) {
	maps.DeleteFunc(t.heights, func(height uint64, _ *heightState) bool { return height < endHeight })
	t.commitments.DeleteBelow(endHeight)
	batch.DeleteRange(storage.MakeKey(tableHeights, 0), storage.MakeKey(tableHeights, endHeight))
	batch.DeleteRange(storage.MakeKey(tableSeals, 0), storage.MakeKey(tableSeals, min(endHeight, t.getSealedHeight())))
	t.env.Persist(t.store, batch, nil)
}

// getNextHeight returns the lowest height whose seal record the node can use.
func (t *heightTable) getNextHeight() uint64 { return max(t.getSealedHeight()+1, t.lowestHeight) }

// canSkipTo reports whether height is so old that an honest source may have deleted the records below it.
// A faulty source can therefore cost the node at most half of the records that it should keep. The record of the
// chain's lowest block costs none.
func (t *heightTable) canSkipTo(height uint64) bool {
	isOld := t.retainedHeights > 0 && height+t.retainedHeights/2 <= t.tip.ChainState.SealedHeight
	return (isOld || height == t.lowestHeight || height == t.skipHeight) && height >= t.getNextHeight() && height <= t.tip.Height
}

// skipToRecord continues from a verified record, without those before it.
func (t *heightTable) skipToRecord(record *protocol.SealRecord) {
	height := record.Approved.Result.Header.Height
	t.env.Logger().Info("skipping deleted seal records", "sealed_height", t.getSealedHeight(), "to_height", height)
	t.recentSealed, t.record = nil, record
	t.setSeal(record.GetSeal())
	t.deleteHeights(height+1, makeBatch(storage.MakeKey(tableSeals, height), record))
}
