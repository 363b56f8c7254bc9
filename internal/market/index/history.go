package index

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	backgroundInterval = 500 * time.Millisecond
	// maxBatchDeletions bounds the memory of a deletion of postings.
	maxBatchDeletions = 16384
)

// historyIndexer stores or repairs the postings of old blocks that the node holds, and deletes those of blocks that
// it no longer holds once the external archive has them. One job runs at a time.
type historyIndexer struct {
	index  *Index
	isBusy bool
	// previous holds the pending heights of the last tick.
	previous heights.Set
	// pruning holds the heights whose segments no longer count, and whose rows are not deleted yet.
	pruning heights.Set
	// examined holds the expired heights that were last found to contain no whole segment.
	examined heights.Set
}

// listPendingHeights returns the local heights that have no postings and will not get them in order.
func (h *historyIndexer) listPendingHeights() heights.Set {
	x := h.index
	local, _ := x.ledger.ListHeights()
	return local.IntersectSet(heights.MakeSet(1, x.segment.baseHeight)).RemoveRanges(x.stored...)
}

// listOutdatedHeights returns the local heights whose segments lack unchangedItemPostings.
func (h *historyIndexer) listOutdatedHeights() heights.Set {
	local, _ := h.index.ledger.ListHeights()
	return local.IntersectSet(h.index.outdated)
}

func (h *historyIndexer) handleTick() {
	pending := h.listPendingHeights()
	h.startJob(slices.Equal(pending, h.previous))
	h.previous = pending
}

// startJob waits for a segment's worth of heights, unless isSettled says that the backfill adds no more.
func (h *historyIndexer) startJob(isSettled bool) {
	x, pending, outdated := h.index, h.listPendingHeights(), h.listOutdatedHeights()
	local, _ := x.ledger.ListHeights()
	switch expired := x.stored.IntersectSet(x.supplemented).RemoveRanges(local...); {
	case h.isBusy:
	case len(h.pruning) > 0:
		h.runJob(h.deletePostings, func() { h.pruning = nil }, false)
	case len(expired) > 0 && !slices.Equal(expired, h.examined):
		h.expireSegments(expired)
	case len(pending) > 0 && (isSettled || pending.CountHeights() >= maxSegmentHeights):
		h.indexHeights(pending[len(pending)-1], isSettled)
	case len(outdated) > 0:
		h.repairHeights(outdated[len(outdated)-1])
	}
}

func (h *historyIndexer) runJob(work func() error, publish func(), isSettled bool) {
	x := h.index
	h.isBusy = true
	var err error
	x.env.Go(func() { err = work() }, func() {
		if err != nil {
			x.env.Fail(fmt.Errorf("index old heights: %w", err))
			return
		}
		x.mutex.Lock()
		publish()
		x.mutex.Unlock()
		h.isBusy = false
		h.startJob(isSettled)
	})
}

// indexHeights stores one segment from the end of span.
func (h *historyIndexer) indexHeights(span heights.Range, isSettled bool) {
	x, height := h.index, max(span.First-1, span.Last-min(span.Last, maxSegmentHeights))
	current := &segment{seed: x.segment.seed, baseHeight: height}
	h.runJob(func() error {
		var batch storage.Batch
		writer := postingWriter{addPosting: current.addPosting}
		for ; height < span.Last && current.byteCount < maxSegmentBytes; height++ {
			sealed, err := x.ledger.GetLocalBlock(height + 1)
			if errors.Is(err, replica.ErrNotRetained) {
				break
			} else if err != nil {
				return err
			}
			writer.addOldBlock(sealed, &batch)
		}
		current.addRows(&batch, height)
		return x.store.Apply(&batch)
	}, func() { x.stored = x.stored.AddRange(heights.Range{First: current.baseHeight + 1, Last: height}) }, isSettled)
}

// repairHeights adds the unchangedItemPostings of the last heights of span. They are within one stored segment, so
// their rows are deleted with it.
func (h *historyIndexer) repairHeights(span heights.Range) {
	x, outdated := h.index, h.index.outdated
	current := &segment{seed: x.segment.seed}
	h.runJob(func() error {
		err := scanRanges(x.store, span.Last, func(stored heights.Range) bool {
			span.First = max(span.First, stored.First, span.Last-min(span.Last, maxSegmentHeights)+1)
			return false
		})
		if err != nil {
			return err
		}
		writer := postingWriter{addPosting: func(table postingTable, key []byte, location protocol.Location) {
			if table == unchangedItemPostings {
				current.addPosting(table, key, location)
			}
		}}
		var batch storage.Batch
		for height := span.First; height <= span.Last; height++ {
			sealed, err := x.ledger.GetLocalBlock(height)
			if errors.Is(err, replica.ErrNotRetained) {
				span.First = height + 1
				continue
			} else if err != nil {
				return err
			}
			writer.addOldBlock(sealed, &batch)
		}
		outdated = outdated.RemoveRanges(span)
		current.addPostingRows(&batch, span.Last)
		batch.Set([]byte{outdatedTable}, wire.Encode(&outdated))
		return x.store.Apply(&batch)
	}, func() { x.outdated = outdated }, false)
}

// expireSegments withdraws the stored segments whose heights are all in expired.
func (h *historyIndexer) expireSegments(expired heights.Set) {
	x := h.index
	var pruning heights.Set
	outdated := x.outdated
	h.runJob(func() error {
		var batch storage.Batch
		err := scanRanges(x.store, 1, func(span heights.Range) bool {
			if expired.ContainsRange(span) {
				pruning = pruning.AddRange(span)
				batch.Delete(storage.MakeKey(rangeTable, span.Last))
			}
			return span.Last < expired[len(expired)-1].Last
		})
		outdated = outdated.RemoveRanges(pruning...)
		batch.Set([]byte{pruningTable}, wire.Encode(&pruning))
		batch.Set([]byte{outdatedTable}, wire.Encode(&outdated))
		return errors.Join(err, x.store.Apply(&batch))
	}, func() {
		x.stored, x.outdated, h.pruning, h.examined = x.stored.RemoveRanges(pruning...), outdated, pruning, expired
	}, false)
}

// deletePostings deletes the rows of the segments in pruning. They are spread over all buckets.
func (h *historyIndexer) deletePostings() (err error) {
	var batch storage.Batch
	store := h.index.store
	for number := 0; number < int(postingTableCount)*bucketCount && err == nil; number++ {
		table, bucket := postingTable(number/bucketCount), uint16(number%bucketCount)
		for _, span := range h.pruning {
			err = errors.Join(err, store.Scan(makeBucketKey(table, bucket, span.First), makeBucketKey(table, bucket, span.Last+1), func(key, _ []byte) bool {
				batch.Delete(slices.Clone(key))
				return true
			}))
		}
		if len(batch.Operations) >= maxBatchDeletions {
			err, batch = errors.Join(err, store.Apply(&batch)), storage.Batch{}
		}
	}
	if err != nil {
		return err
	}
	batch.Delete([]byte{pruningTable})
	return store.Apply(&batch)
}
