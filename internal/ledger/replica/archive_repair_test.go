package replica

import (
	"cmp"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// newPrunedNetwork returns executors with an archive each, which have deleted the first three segments from their
// disks, and the paths of the first executor's segments.
func newPrunedNetwork(t *testing.T) (n *network, segmentPaths []string) {
	t.Parallel()
	n = newNetwork(t, smallWorkload, Config{State: StateConfig{CheckpointBytes: 1}})
	var directories []string
	for _, e := range n.executors {
		directory := t.TempDir()
		archive := segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
		e.history = &HistoryConfig{RetainedHeights: testRetainedHeights, Archive: archive}
		e.Restart()
		directories = append(directories, directory)
	}
	n.runBlocks(10)
	n.runUntilPruned(3 * testSegmentHeights)
	segmentPaths, err := filepath.Glob(directories[0] + "/*/*/blocks/*/*")
	require.NoError(t, err)
	return n, segmentPaths
}

func (e *testExecutor) getMetric(t *testing.T, name string) float64 {
	families, err := e.Metrics().Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	t.Fatalf("metric %s does not exist", name)
	return 0
}

func TestLostSegmentsAreReportedAndRepairedFromTheArchivesOfPeers(t *testing.T) {
	n, paths := newPrunedNetwork(t)
	e := n.executors[0]
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		isRequest := fetchtest.IsRequest(message, fetch.Blocks)
		return !isRequest
	})
	// A listing finds a deleted segment, and only a read finds a truncated one.
	require.NoError(t, os.Remove(paths[0]))
	require.NoError(t, os.Truncate(paths[2], 100))
	_, err := e.primary.GetBlock(2*testSegmentHeights + 1)
	require.ErrorIs(t, err, segments.ErrDamaged)
	n.world.RunFor(3 * archive.MinListingInterval)
	require.EqualValues(t, 2*testSegmentHeights, e.getMetric(t, "remint_archive_missing_heights"))
	require.EqualValues(t, 2*testSegmentHeights, e.getMetric(t, "remint_archive_lost_heights_total"))
	require.ErrorContains(t, e.primary.CheckHistory(), "backfilling heights")

	n.world.SetFilter(nil)
	n.runUntil("a repair", func() bool {
		return e.primary.CheckHistory() == nil && e.primary.ledger.store.GetHeld()[0].First > 3*testSegmentHeights
	})
	n.world.RunFor(2 * archive.JobInterval)
	require.Zero(t, e.getMetric(t, "remint_archive_missing_heights"))
	n.waitUntilCurrent(&e.primary.core)
	n.checkArchive(&e.primary.core)
}

func TestDamagedSegmentThatAnOperatorReplacesCountsAsStored(t *testing.T) {
	n, paths := newPrunedNetwork(t)
	e := n.executors[0]
	e.Isolate()
	original, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.NoError(t, os.Truncate(paths[0], 100))
	_, err = e.primary.GetBlock(1)
	require.ErrorIs(t, err, segments.ErrDamaged)
	n.world.RunFor(archive.MinListingInterval)
	require.NotZero(t, e.getMetric(t, "remint_archive_missing_heights"))
	require.NoError(t, os.WriteFile(paths[0], original, 0o600))
	n.world.RunFor(archive.MinListingInterval)
	require.Zero(t, e.getMetric(t, "remint_archive_missing_heights"))
}

func TestNewGatewayFetchesPrunedHistory(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	n.runEmptyBlocks(2 * maxReadyLag)
	g := n.addGateway(0)
	n.runUntil("a snapshot", func() bool { return g.replica.GetFirstHeight() > 1 })
	n.checkBackfill(&g.replica.core)
}

func TestBackfillOfABlockThatExceedsOneReply(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, workload{keyCount: 1000, transactionCount: 128, valuePadding: 950}, Config{})
	n.runEmptyBlocks(1)
	n.finalizeBlock(40)
	n.sealNext(nil)
	n.runEmptyBlocks(1)
	require.Greater(t, len(wire.Encode(n.sealed[2])), 8*replyBytes)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
	}
	e := n.executors[0]
	n.dropHistory(e, heights.Range{First: 1, Last: 3})
	n.checkBackfill(&e.primary.core)
}

// unreadableStore fails each read of the object with name, until that is written again.
type unreadableStore struct {
	objectstore.Store
	name string
}

func (s *unreadableStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	if name == s.name {
		return nil, syscall.EIO
	}
	return s.Store.ReadSuffix(name, byteCount)
}

func (s *unreadableStore) WriteObject(name string, write func(io.Writer) error) error {
	if name == s.name {
		s.name = ""
	}
	return s.Store.WriteObject(name, write)
}

// breakSegment makes the segment of height unreadable for e from its next start on. path is that of any of its segments.
func (e *testExecutor) breakSegment(path string, height uint64) *unreadableStore {
	store := &unreadableStore{Store: objectstore.Directory(filepath.Join(path, "../../../../.."))}
	e.history.Archive = segments.New(store, protocol.Hash{}, testSegmentHeights)
	store.name = e.history.Archive.GetSegmentName(height)
	return store
}

func TestUnreadableSegmentIsReportedAndRepaired(t *testing.T) {
	n, paths := newPrunedNetwork(t)
	e := n.executors[0]
	store := e.breakSegment(paths[0], 1)
	e.Restart()
	n.runUntil("readiness", e.isFullyReady)
	_, err := e.primary.GetBlock(1)
	require.ErrorIs(t, err, syscall.EIO)
	n.runUntil("a repair", func() bool { return store.name == "" })
	require.EqualValues(t, testSegmentHeights, e.getMetric(t, "remint_archive_lost_heights_total"))
	n.waitUntilCurrent(&e.primary.core)
	n.checkArchive(&e.primary.core)
}

func TestUnreadableSegmentKeepsNoEmptiedExecutorUnready(t *testing.T) {
	n, paths := newPrunedNetwork(t)
	e := n.executors[0]
	e.breakSegment(paths[0], testSegmentHeights+1)
	e.history.RetainedHeights = 1000
	e.RestartWithEmptyDisk()
	n.expiredHeight = n.getSealedHeight()
	n.runUntil("readiness", e.isFullyReady)
	require.EqualValues(t, 1, e.primary.GetFirstHeight())
}

func TestHeightThatIsNotBackfilledYetIsNoDamage(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	n.template.History.Archive = segments.New(objectstore.Directory(t.TempDir()), protocol.Hash{}, testSegmentHeights)
	r := n.addGateway(0).replica
	n.runUntil("a snapshot", func() bool { return r.GetFirstHeight() > 1 })
	_, err := r.GetBlock(2)
	require.ErrorIs(t, err, ErrNotRetained)
	require.NotErrorIs(t, err, segments.ErrDamaged)
	require.ErrorContains(t, err, "first_height=")
}

// deniedStore lists its objects, but neither reads one that exists nor writes any.
type deniedStore struct{ objectstore.Store }

func (s deniedStore) ReadSuffix(name string, byteCount int) ([]byte, error) {
	_, err := s.Store.ReadSuffix(name, byteCount)
	return nil, cmp.Or(err, error(syscall.EIO))
}

func (deniedStore) WriteObject(string, func(io.Writer) error) error { return syscall.EROFS }

func TestBackfillAsksPeersIfTheArchiveDeliversNothing(t *testing.T) {
	n, paths := newPrunedNetwork(t)
	e := n.executors[0]
	store := deniedStore{objectstore.Directory(filepath.Join(paths[0], "../../../../.."))}
	e.history = &HistoryConfig{RetainedHeights: 1000, Archive: segments.New(store, protocol.Hash{}, testSegmentHeights)}
	e.RestartWithEmptyDisk()
	n.expiredHeight = n.getSealedHeight()
	n.runUntil("readiness", e.isFullyReady)
	require.EqualValues(t, 1, e.primary.GetFirstHeight())
}

func TestGatewayIsNotReadyUntilItHasFilledANewArchive(t *testing.T) {
	n, _ := newPrunedNetwork(t)
	n.template.History = HistoryConfig{
		RetainedHeights: testSegmentHeights, Archive: segments.New(objectstore.Directory(t.TempDir()), protocol.Hash{}, testSegmentHeights),
	}
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		request, isRequest := fetchtest.GetName[BlocksName](message, fetch.Blocks)
		return !isRequest || request.Heights.First > testSegmentHeights
	})
	r := n.addGateway(0).replica
	n.runUntil("serving", func() bool { return r.IsReady() && r.CheckHistory() == nil && r.archiver.IsListed() })
	require.ErrorIs(t, r.CheckArchive(), ErrIndexPartial)
	n.world.SetFilter(nil)
	n.runUntil("readiness", func() bool { return r.CheckArchive() == nil })
	_, err := r.GetBlock(1)
	require.NoError(t, err)
}

func TestOutageOfThePeersArchivesIsNoDenial(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	archive := segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
	history := HistoryConfig{RetainedHeights: testSegmentHeights, Archive: archive}
	n := newNetwork(t, smallWorkload, Config{History: history, State: StateConfig{CheckpointBytes: 1}})
	n.runUntilPruned(2 * testSegmentHeights)
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	require.Error(t, archive.Probe())
	n.waitUntilCurrent(&n.executors[1].primary.core)
	e := n.executors[0]
	e.history = &HistoryConfig{}
	e.RestartWithEmptyDisk()
	n.expiredHeight = n.getSealedHeight()
	n.runUntil("execution", e.primary.IsReady)
	n.world.RunFor(time.Minute)
	require.ErrorContains(t, e.primary.CheckHistory(), "backfilling heights 1-")

	require.NoError(t, os.Rename(directory+".unmounted", directory))
	n.runUntil("readiness", e.isFullyReady)
	require.EqualValues(t, 1, e.primary.GetFirstHeight())
}
