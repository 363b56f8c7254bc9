package sealing

import (
	"errors"
	"fmt"
	"maps"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// deleteHeights drops the heights below endHeight. The node has had the seals of those through sealedHeight.
func (t *heightTable) deleteHeights(sealedHeight, endHeight uint64, batch *storage.Batch) {
	maps.DeleteFunc(t.heights, func(height uint64, _ *heightState) bool { return height < endHeight })
	hasMissedSeals := endHeight > sealedHeight+1
	var err error
	if hasMissedSeals {
		err = carryAttempts(t.store, sealedHeight+1, endHeight, batch)
	}
	t.commitments.DeleteBelow(endHeight)
	batch.DeleteRange(storage.MakeKey(tableHeights, 0), storage.MakeKey(tableHeights, endHeight))
	batch.DeleteRange(storage.MakeKey(tableSeals, 0), storage.MakeKey(tableSeals, min(endHeight, t.getSealedHeight())))
	t.env.Persist(t.store, batch, nil)
	if hasMissedSeals {
		err = errors.Join(err, t.loadMissedAttempts())
	}
	if err != nil {
		t.env.Fail(fmt.Errorf("keep the attempts below height %d: %w", endHeight, err))
	}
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
	height, sealedHeight := record.Approved.Result.Header.Height, t.getSealedHeight()
	t.env.Logger().Info("skipping deleted seal records", "sealed_height", sealedHeight, "to_height", height)
	t.recentSealed, t.record = nil, record
	t.setSeal(record.GetSeal())
	t.deleteHeights(sealedHeight, height+1, makeBatch(storage.MakeKey(tableSeals, height), record))
}
