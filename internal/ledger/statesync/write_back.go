package statesync

import (
	"slices"
	"sync"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// maxQueuedBytes bounds the captured changes that wait for their heights to be sealed.
	maxQueuedBytes = 64 << 20
	// maxUnsyncedBytes keeps the backlog of dirty data, which delays other syncs, small.
	maxUnsyncedBytes = 1 << 20
)

// queuedWrite is captured changes that must be written atomically.
type queuedWrite struct {
	changes   []*state.Changes
	byteCount int
	// height is that of the captured trie, and snapshotHeight the highest of its snapshot pages.
	height, snapshotHeight uint64
	// base is set if changes end a sweep.
	base *Base
}

// writeBack stores the changed pages of a State. The trie includes unsealed writes, so captured changes wait
// until the block store durably holds their height. The store therefore has only writes that a restart replays.
type writeBack struct {
	database *state.Database
	store    storage.Store

	// queueMutex is taken after the lock of the database.
	queueMutex sync.Mutex
	queue      []queuedWrite

	// The remaining fields belong to one job at a time. A sweep is one pass over the changed pages, after
	// which a restart replays only the heights above sweepBase. That is nil between sweeps.
	sweepBase     *Base
	manifest      Manifest
	unsyncedBytes int
	// sweepMissedBytes is the database's MissedBytes when the last sweep began. It is 0 after a restart, because
	// another restart would repeat the misses of the replay.
	sweepMissedBytes int64
}

// captureNext continues the current sweep and returns the captured bytes. The caller holds the lock of the
// database, whose trie has the heights of next.
func (w *writeBack) captureNext(next queuedWrite, pageCount int) int {
	changes, isFinished := w.database.CaptureNext(pageCount)
	if next.changes, next.byteCount = []*state.Changes{changes}, changes.CountBytes(); isFinished {
		next.base, w.sweepBase = w.sweepBase, nil
	}
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	w.queue = append(w.queue, next)
	return next.byteCount
}

// revertWrites follows a rollback to height by entries. It merges the queued writes above height with a
// capture that overwrites what they have of the reversed writes. The caller holds the lock of the database.
func (w *writeBack) revertWrites(height uint64, entries []state.Entry) {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	keptCount := w.countUpTo(height)
	if keptCount == len(w.queue) {
		return
	}
	correction := w.database.CaptureKeys(listKeys(entries))
	merged := mergeQueuedWrites(append(w.queue[keptCount:], queuedWrite{changes: []*state.Changes{correction}, byteCount: correction.CountBytes()}))
	merged.height = height
	w.queue = append(slices.Delete(w.queue, keptCount, len(w.queue)), merged)
}

// countUpTo returns the number of queued writes before the first above height.
func (w *writeBack) countUpTo(height uint64) (count int) {
	for count < len(w.queue) && w.queue[count].height <= height {
		count++
	}
	return count
}

func mergeQueuedWrites(writes []queuedWrite) (merged queuedWrite) {
	for _, next := range writes {
		merged.changes, merged.byteCount = append(merged.changes, next.changes...), merged.byteCount+next.byteCount
		merged.height, merged.snapshotHeight = max(merged.height, next.height), max(merged.snapshotHeight, next.snapshotHeight)
		if next.base != nil && (merged.base == nil || next.base.Seal.Header.Height > merged.base.Seal.Header.Height) {
			merged.base = next.base
		}
	}
	return merged
}

// measureQueue returns the queued bytes, and whether some can be written at durableHeight.
func (w *writeBack) measureQueue(durableHeight uint64) (byteCount int, isWritable bool) {
	w.queueMutex.Lock()
	defer w.queueMutex.Unlock()
	for index := range w.queue {
		byteCount += w.queue[index].byteCount
	}
	return byteCount, w.countUpTo(durableHeight) > 0
}

// writeQueued writes the changes up to durableHeight. manifest is durable when it returns.
func (w *writeBack) writeQueued(durableHeight uint64) error {
	w.queueMutex.Lock()
	count := w.countUpTo(durableHeight)
	merged := mergeQueuedWrites(w.queue[:count])
	w.queue = slices.Delete(w.queue, 0, count)
	w.queueMutex.Unlock()
	if count == 0 {
		return nil
	}
	w.manifest.CompleteHeight = max(w.manifest.CompleteHeight, merged.height, merged.snapshotHeight)
	hasNewBase := merged.base != nil && merged.base.Seal.Header.Height > w.manifest.BaseHeight
	if hasNewBase {
		w.manifest.BaseHeight, w.manifest.Base = merged.base.Seal.Header.Height, merged.base
	}
	var batch storage.Batch
	w.manifest.addTo(&batch)
	err := w.database.WriteChanges(merged.changes, &batch)
	if w.unsyncedBytes += merged.byteCount; err != nil || !hasNewBase && w.unsyncedBytes < maxUnsyncedBytes {
		return err
	}
	w.unsyncedBytes = 0
	return w.store.Sync()
}

// raiseCompleteHeight must precede a write of pages with height that bypasses the queue.
func (w *writeBack) raiseCompleteHeight(height uint64) error {
	w.manifest.CompleteHeight = max(w.manifest.CompleteHeight, height)
	var batch storage.Batch
	w.manifest.addTo(&batch)
	return w.store.Apply(&batch)
}
