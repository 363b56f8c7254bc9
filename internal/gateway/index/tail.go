package index

import (
	"fmt"

	"github.com/remint/remint/internal/replica"
	"github.com/remint/remint/internal/storage"
)

// isBlocked reports whether the next height to index is below the archive's first one.
func (x *Index) isBlocked() bool {
	return len(x.recent) == 0 && x.indexedHeight+1 < x.archive.GetFirstHeight()
}

// flushTail starts, feeds or drops the tail.
func (x *Index) flushTail() {
	switch {
	case x.firstHeight > 1:
	case x.isBlocked() && (x.tail == nil || x.tail.isBlocked() && !x.tail.isFlushing):
		x.startTail()
	case x.tail == nil:
	case x.getCoveredHeight() >= x.sealedHeight:
		x.setTail(nil)
	default:
		x.tail.Flush()
	}
}

// startTail indexes the heights from the archive's first one, in a store that it clears first.
func (x *Index) startTail() {
	store, err := x.env.OpenStore("index-tail", storage.Index)
	if err != nil {
		x.env.Fail(fmt.Errorf("open the index's tail: %w", err))
		return
	}
	var batch storage.Batch
	batch.DeleteRange([]byte{0}, []byte{0xff})
	x.env.Persist(store, &batch, nil)
	firstHeight := x.archive.GetFirstHeight()
	x.setTail(&Index{
		env: x.env, store: store, archive: x.archive, firstHeight: firstHeight, sealedHeight: x.sealedHeight,
		indexedHeight: firstHeight - 1, segment: &segment{seed: x.env.Random().Uint64(), baseHeight: firstHeight - 1},
	})
	x.tail.Flush()
}

func (x *Index) setTail(tail *Index) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.tail = tail
}

func (x *Index) getTail() *Index {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.tail
}

// CheckLists returns an error that wraps replica.ErrNotRetained while the lists lack the heights
// that a snapshot skipped. It is safe for concurrent use.
func (x *Index) CheckLists() error {
	if tail := x.getTail(); tail != nil {
		return checkCoverage(tail.firstHeight, 0)
	}
	return nil
}

// checkCoverage returns an error unless an index from firstHeight has every height above height.
func checkCoverage(firstHeight, height uint64) error {
	if height+1 < firstHeight {
		return fmt.Errorf("%w: the index starts at first_height=%d", replica.ErrNotRetained, firstHeight)
	}
	return nil
}

// CheckHistory returns an error while backfilled heights wait to be indexed.
func (x *Index) CheckHistory() error {
	if x.tail != nil && !x.isBlocked() {
		return fmt.Errorf("%w: it is at height %d of %d", ErrLagging, x.indexedHeight, x.sealedHeight)
	}
	return nil
}
