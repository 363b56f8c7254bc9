package index

import (
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/runtime/storage"
)

func (f *fixture) countRows(table byte) (rowCount int) {
	require.NoError(f, f.index.store.Scan([]byte{table}, []byte{table + 1}, func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	return rowCount
}

// newArchivedFixture returns an index whose first stored segment has moved to the external archive.
func newArchivedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.ledger.archive = segments.New(objectstore.Directory(t.TempDir()), protocol.Hash{}, maxSegmentHeights/32)
	f.node.Restart()
	f.storeSegment()
	f.sealBlocks(10)
	f.ledger.absent = heights.MakeSet(1, maxSegmentHeights)
	if f.flushIndex(); f.countRows(segmentTable) == 0 {
		t.Fatal("the postings were deleted before the archive had them")
	}
	f.ledger.remote = f.ledger.absent
	if f.flushIndex(); f.countRows(segmentTable)+f.countRows(rangeTable)+f.countRows(pruningTable) > 0 {
		t.Fatalf("%d rows of postings are left, expected none", f.countRows(segmentTable))
	}
	return f
}

func TestPostingsMoveToTheArchive(t *testing.T) {
	f := newArchivedFixture(t)
	require.NoError(t, f.index.store.Sync())
	f.node.Restart()
	f.ledger.remote = nil
	f.flushIndex()
	f.checkView(maxSegmentHeights + 10)
	locations, err := listLocations(f.index.OpenLists(), 1<<20)
	isDescending := slices.IsSortedFunc(locations, func(a, b protocol.Location) int { return int(b.Height) - int(a.Height) })
	if err != nil || len(locations) != maxSegmentHeights+10 || !isDescending {
		t.Errorf("%d locations and error %v, expected one per height in descending order", len(locations), err)
	}
}

func TestUnverifiedIndexProvesPresenceButNotAbsence(t *testing.T) {
	f := newArchivedFixture(t)
	f.ledger.remote = nil
	f.node.RestartWithEmptyDisk()
	f.flushIndex()
	view, err := f.index.OpenView(maxSegmentHeights + 10)
	require.NoError(t, err)
	for height, expected := range map[uint64]error{7: nil, 2 * maxSegmentHeights: replica.ErrNotRetained} {
		isMatch := func(location protocol.Location) (bool, error) { return location.Height == height, nil }
		if found, err := view.FindTransaction(makeTransaction(height).ComputeID(), 0, isMatch); !errors.Is(err, expected) || found != (expected == nil) {
			t.Errorf("transaction %d has found=%t and error %v, expected error %v", height, found, err, expected)
		}
	}
	if locations, err := listLocations(f.index.OpenLists(), 50); len(locations) != 10 || !errors.Is(err, replica.ErrNotRetained) {
		t.Errorf("%d locations and error %v, expected the 10 local ones and ErrNotRetained", len(locations), err)
	}
}

// Each set of rows has the seed 9, a segment up to height 2 with the transaction of that height, and a row
// that the lists must not keep or must keep.
func TestPinnedStoresOpen(t *testing.T) {
	const postingKey, posting = "7300061c0000000000000002", "8f09c4ae0000000002001000"
	for _, testCase := range []struct {
		rows          map[string]string
		expectedDrops []uint64
	}{
		{map[string]string{"6d": "010902", postingKey: posting, "730300000000000000000002": "00", "640000000000000005": ""}, nil},
		{map[string]string{"6d": "020902", postingKey: posting, "720000000000000002": "0102", "62": "00000000000000000000000000000000000001", "640000000000000005": ""}, []uint64{5}},
	} {
		f := newFixture(t)
		var batch storage.Batch
		for key, value := range testCase.rows {
			keyBytes, keyErr := hex.DecodeString(key)
			valueBytes, valueErr := hex.DecodeString(value)
			require.NoError(t, errors.Join(keyErr, valueErr))
			batch.Set(keyBytes, valueBytes)
		}
		require.NoError(t, errors.Join(f.index.store.Apply(&batch), f.index.store.Sync()))
		f.ledger.blocks, f.ledger.absent = make([]*replica.Sealed, 2), heights.MakeSet(1, 2)
		f.node.Restart()
		f.world.RunFor(time.Second)
		view, err := f.index.OpenView(2)
		require.NoError(t, err)
		found, err := view.FindTransaction(makeTransaction(2).ComputeID(), 0, func(location protocol.Location) (bool, error) {
			return location == protocol.Location{Height: 2, ChunkIndex: 1}, nil
		})
		drops, dropsErr := f.index.OpenLists().ListDrops(0, 10)
		if require.NoError(t, errors.Join(err, dropsErr)); !found || f.countRows(segmentTable) != 1 || !slices.Equal(drops, testCase.expectedDrops) {
			t.Errorf("marker %s gives found=%t, %d rows of postings and drops %v", testCase.rows["6d"], found, f.countRows(segmentTable), drops)
		}
	}
}

func TestPinnedLocation(t *testing.T) {
	span, location := heights.Range{First: 1025, Last: 2048}, protocol.Location{Height: 1030, ChunkIndex: 3, Index: 7}
	if value := packLocation(span, location); value != 393863 || unpackLocation(span, value) != location {
		t.Errorf("value=%d unpacks to %+v, expected 393863 and %+v", value, unpackLocation(span, value), location)
	}
}

func TestEveryIndexOfTheLastChunkIsPacked(t *testing.T) {
	span := heights.Range{First: 1025, Last: 2048}
	for index := range protocol.MaxChunkTransactions {
		location := protocol.Location{Height: span.Last, ChunkIndex: protocol.MaxBlockBatches - 1, Index: index}
		require.Equal(t, location, unpackLocation(span, packLocation(span, location)))
	}
}

// No later segment of postings syncs the store before the crash.
func TestVerifiedIndexObjectsSurviveACrash(t *testing.T) {
	f := newFixture(t)
	const segmentHeights = 32
	f.ledger.archive = segments.New(objectstore.Directory(t.TempDir()), protocol.Hash{}, segmentHeights)
	f.node.Restart()
	for height := uint64(segmentHeights); height <= 8*segmentHeights; height += segmentHeights {
		f.sealBlocks(segmentHeights)
		expected := heights.MakeSet(1, height)
		f.ledger.remote = expected
		f.flushIndex()
		require.Equal(t, expected, f.index.archived)
		f.node.Restart()
		require.Equal(t, expected, f.index.archived, "the verified heights after a crash")
	}
}
