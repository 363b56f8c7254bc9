package index

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/objectstore"
)

type countingStore struct {
	objectstore.Store
	readCount atomic.Int64
}

func (s *countingStore) ReadRange(name string, offset int64, byteCount int) ([]byte, error) {
	s.readCount.Add(1)
	return s.Store.ReadRange(name, offset, byteCount)
}

func TestOverdueSearchEndsAtItsFirstSpan(t *testing.T) {
	f, store := newFixture(t), &countingStore{Store: objectstore.Directory(t.TempDir())}
	f.ledger.archive = segments.New(store, protocol.Hash{}, maxSegmentHeights/32)
	f.node.Restart()
	f.storeSegment()
	f.ledger.absent = heights.MakeSet(1, maxSegmentHeights)
	f.ledger.remote = f.ledger.absent
	f.flushIndex()
	require.Zero(t, f.countRows(segmentTable), "local rows of postings")

	for _, search := range []func(Lists, uint64, protocol.Location, int) SpanList{Lists.ListHistory, Lists.ListFullHistory} {
		lists, newest := f.index.OpenLists(), protocol.MakeEndLocation(maxSegmentHeights)
		search(lists, 0, newest, maxSegmentHeights) // This fills the cache of the tables of contents.
		store.readCount.Store(0)
		whole := search(lists, 0, newest, maxSegmentHeights)
		wholeReadCount := store.readCount.Swap(0)
		require.True(t, whole.IsComplete)

		lists.IsOverdue = func() bool { return true }
		first := search(lists, 0, newest, maxSegmentHeights)
		require.NoError(t, first.Err)
		require.False(t, first.IsComplete)
		require.Equal(t, whole.Spans[:1], first.Spans)
		require.Less(t, store.readCount.Load(), wholeReadCount)
		next := search(lists, 0, protocol.UnpackLocation(first.Spans[0].First.Pack()-1), maxSegmentHeights)
		require.Equal(t, whole.Spans[1:2], next.Spans)
	}
}
