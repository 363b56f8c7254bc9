package replica

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/wire"
)

// lastForkedHeight ends the chain of writeForkedChain.
const lastForkedHeight = 2 * testSegmentHeights

// writeForkedChain is writeForkedSegment, but the fork continues to lastForkedHeight, as that of a clone does. It returns
// the fork's blocks by height.
func (n *network) writeForkedChain() map[uint64]*protocol.SealedBlock {
	n.writeForkedSegment()
	archive, committee, blocks := n.template.History.Archive, n.chain.Committee, map[uint64]*protocol.SealedBlock{}
	for number := range uint64(lastForkedHeight / testSegmentHeights) {
		require.NoError(n, archive.CheckSegment(number, func(height uint64, data []byte) error {
			blocks[height] = &protocol.SealedBlock{}
			return wire.Decode(data, blocks[height])
		}))
		require.NoError(n, archive.WriteSegment(number, func(height uint64) ([]byte, error) {
			if record := &blocks[height].Record; height > forkedHeight {
				header, parent := &record.Approved.Result.Header, &blocks[height-1].Record.Approved.Result.Header
				header.Parent, header.StateRoot = parent.ComputeID(), parent.StateRoot
				record.Signature = n.chain.SignByThreshold(committee.Statements().EncodeSeal(header.ComputeID()))
				for index := range record.Approved.Executors {
					nodeKey := n.chain.Identities[peer.ID{Role: peer.Executor, Index: index}].NodeKey
					record.Approved.Executors[index].Signature = nodeKey.Sign(committee.Statements().EncodeResult(header.ComputeID()))
				}
			}
			return wire.Encode(blocks[height]), blockstore.VerifyHead(committee, blocks[height], height)
		}))
	}
	return blocks
}

// pruneSegments is runUntilPruned with empty blocks.
func (n *network) pruneSegments(height uint64) {
	n.runEmptyBlocks(int(height) + testRetainedHeights)
	n.runUntilPruned(height)
}

// addSnapshotGateway returns a gateway that has skipped all present heights, and has the archive in directory.
func (n *network) addSnapshotGateway(directory string) *testGateway {
	skippedHeight := n.getSealedHeight()
	n.runEmptyBlocks(maxReadyLag + testSegmentHeights)
	n.template.History.PrefersSnapshot = true
	n.template.History.Archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
	g := n.addGateway(0)
	n.runUntil("a snapshot", func() bool { return g.replica.GetFirstHeight() > skippedHeight })
	return g
}

// hasOwnBlocks reports whether c delivers each height up to lastHeight. It fails the test if c delivers a fork's block.
func (n *network) hasOwnBlocks(c *core, lastHeight uint64) bool {
	for height := uint64(1); height <= lastHeight; height++ {
		block, err := c.GetBlock(height)
		if err != nil {
			return false
		}
		require.Equal(n, n.sealed[height].Result.Header.ComputeID(), block.Record.Approved.Result.Header.ComputeID(), "height=%d", height)
	}
	return true
}

// pollUntil is runUntil for a condition that reads blocks, which is too slow to evaluate after each event.
func (n *network) pollUntil(description string, isReached func() bool) {
	n.Helper()
	for pollCount := 0; !isReached(); pollCount++ {
		if pollCount == 200 || n.world.Err() != nil {
			n.Fatalf("expected %s after %d polls; error: %v", description, pollCount, n.world.Err())
		}
		n.runEmptyBlocks(1)
		n.world.RunFor(4 * blockInterval)
	}
}

// runWithEachRules runs test on an archived network without the accumulator, and on one with it.
func runWithEachRules(t *testing.T, test func(t *testing.T, n *network, directory string)) {
	t.Parallel()
	for _, rules := range []protocol.RulesVersion{protocol.Rules5, protocol.Rules6} {
		t.Run(fmt.Sprint("rules=", rules), func(t *testing.T) {
			n, directory := newArchivedNetwork(t)
			n.chain.Committee.Parameters.RulesVersion = rules
			for _, e := range n.executors {
				e.Restart()
			}
			test(t, n, directory)
		})
	}
}

func (n *network) getSegmentPath(directory string, height uint64) string {
	return filepath.Join(directory, n.template.History.Archive.GetSegmentName(height))
}

func (n *network) readSegment(directory string, height uint64) []byte {
	data, err := os.ReadFile(n.getSegmentPath(directory, height))
	require.NoError(n, err)
	return data
}

// keepOnlySegment deletes each variant of the segment of height, and stores data, unless that is nil, as the plain one.
func (n *network) keepOnlySegment(directory string, height uint64, data []byte) {
	paths, err := filepath.Glob(n.getSegmentPath(directory, height) + "*")
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	if data != nil {
		err = errors.Join(err, os.WriteFile(n.getSegmentPath(directory, height), data, 0o600))
	}
	require.NoError(n, err)
}

// storeBlocks overwrites blocks on the disk of e.
func (n *network) storeBlocks(e *testExecutor, blocks map[uint64]*protocol.SealedBlock) {
	for _, block := range blocks {
		_, err := e.primary.ledger.store.AppendBlocks([]*Sealed{{Block: block}})
		require.NoError(n, err)
	}
	require.NoError(n, e.primary.ledger.store.Records.Sync())
}

func (n *network) waitUntilTraced(c *core) {
	n.Helper()
	n.runUntil("all result headers", func() bool {
		return c.ledger.ancestry.GetStored().ContainsRange(heights.Range{First: 1, Last: max(c.ledger.getHeight(), 1)})
	})
}

func TestNodeWithoutItsOwnCopyRefusesTheBlockOfAFork(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.writeForkedChain()
	forked := n.readSegment(directory, 1)
	n.executors[3].Crash()
	g := n.addSnapshotGateway(directory)
	n.pollUntil("the blocks of this ledger", func() bool { return n.hasOwnBlocks(&g.replica.core, lastForkedHeight) })
	n.pollUntil("a deletion", func() bool { return g.replica.ledger.store.GetHeld()[0].First > lastForkedHeight })
	require.NoError(t, g.replica.CheckAncestry())
	require.True(t, n.hasOwnBlocks(&g.replica.core, lastForkedHeight))
	require.Equal(t, forked, n.readSegment(directory, 1))
}

func TestForkThatBeginsAboveTheLastOwnBlockOfASegmentIsRefused(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	n.template.History.PrefersSnapshot = true
	g := n.addGateway(0)
	n.world.RunFor(time.Second)
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		part, isPart := message.(*BlockPart)
		_, isFragment := message.(*fetch.Fragment)
		return to != g.ID() || !isFragment && (!isPart || part.Block.Header.Height < forkedHeight)
	})
	n.writeForkedChain()
	g.Crash()
	require.EqualValues(t, forkedHeight-1, g.replica.ledger.getHeight())
	n.runEmptyBlocks(maxReadyLag + testSegmentHeights)
	n.world.SetFilter(nil)
	g.Restart()
	n.runUntil("a snapshot", func() bool { return g.replica.GetFirstHeight() > lastForkedHeight })
	n.pollUntil("the blocks of this ledger", func() bool { return n.hasOwnBlocks(&g.replica.core, lastForkedHeight) })
}

func TestSegmentsBelowALostOneAreReadable(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.pruneSegments(2 * testSegmentHeights)
	require.NoError(t, os.Remove(filepath.Join(directory, n.template.History.Archive.GetSegmentName(2*testSegmentHeights))))
	n.executors[3].Crash()
	r := n.addSnapshotGateway(directory).replica
	n.pollUntil("the first segment", func() bool { return n.hasOwnBlocks(&r.core, testSegmentHeights) })
	require.NoError(t, r.CheckAncestry())
}

type unwritableStore struct{ objectstore.Store }

func (unwritableStore) WriteObject(string, func(io.Writer) error) error { return os.ErrPermission }

// The fetched gaps cannot leave the disk, so the backfill reaches its limit of ranges above the first segment.
func TestSegmentsBelowManyGapsOfAnUnwritableArchiveAreReadable(t *testing.T) {
	long.SkipByDefault(t)
	const gapCount = maxHeldRanges/2 + 2
	n, directory := newArchivedNetwork(t)
	n.pruneSegments(2 * gapCount * testSegmentHeights)
	copyDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(directory)))
	for index := range uint64(gapCount) {
		name := n.template.History.Archive.GetSegmentName(2 * (index + 1) * testSegmentHeights)
		require.NoError(t, os.Remove(filepath.Join(copyDirectory, name)))
	}
	n.template.History.PrefersSnapshot = true
	n.template.History.Archive = segments.New(unwritableStore{objectstore.Directory(copyDirectory)}, protocol.Hash{}, testSegmentHeights)
	r := n.addGateway(0).replica
	n.runUntil("a snapshot", func() bool { return r.GetFirstHeight() > 1 })
	n.pollUntil("the first segment", func() bool { return n.hasOwnBlocks(&r.core, testSegmentHeights) })
}

// restartWithoutAncestry restarts nodes as after an upgrade from a release without that store.
func restartWithoutAncestry(nodes ...*testExecutor) {
	for _, e := range nodes {
		e.RestoreStore("ancestry", nil)
	}
	for _, e := range nodes {
		e.Restart()
	}
}

func TestUpgradedNodesTraceTheirDisksAndTheArchive(t *testing.T) {
	runWithEachRules(t, func(t *testing.T, n *network, _ string) {
		n.pruneSegments(3 * testSegmentHeights)
		restartWithoutAncestry(n.executors...)
		c := &n.executors[0].primary.core
		require.ErrorIs(t, c.CheckAncestry(), ErrTracing)
		_, err := c.GetBlock(1)
		require.ErrorIs(t, err, segments.ErrUnavailable)
		n.waitUntilTraced(c)
		require.NoError(t, c.CheckAncestry())
		require.True(t, n.hasOwnBlocks(c, 3*testSegmentHeights))

		require.NoError(t, c.ledger.ancestry.Sync())
		n.executors[0].Restart()
		require.True(t, n.hasOwnBlocks(&n.executors[0].primary.core, 3*testSegmentHeights))
	})
}

func TestUpgradedNodesUseNothingBelowASegmentThatWasLostBefore(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.pruneSegments(2 * testSegmentHeights)
	lost := n.readSegment(directory, 2*testSegmentHeights)
	n.keepOnlySegment(directory, 2*testSegmentHeights, nil)
	restartWithoutAncestry(n.executors...)
	e := n.executors[0]
	e.history = &HistoryConfig{RetainedHeights: 1000, Archive: n.template.History.Archive}
	e.Restart()
	n.runEmptyBlocks(5)
	n.runUntil("readiness", func() bool { return e.isFullyReady() && e.primary.CheckAncestry() == nil })
	_, err := e.primary.GetBlock(1)
	require.ErrorIs(t, err, ancestry.ErrUnproven)

	n.keepOnlySegment(directory, 2*testSegmentHeights, lost)
	n.pollUntil("all blocks", func() bool { return n.hasOwnBlocks(&e.primary.core, 2*testSegmentHeights) })
}

func TestUpgradedNodeReplacesTheForkedBlocksOnItsDisk(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	forked := n.writeForkedChain()
	n.template.History = HistoryConfig{}
	for _, e := range n.executors {
		e.Restart()
	}
	n.runBlocks(10)
	e := n.executors[0]
	n.runUntil("a checkpoint", func() bool { return e.primary.ledger.checkpointer.GetManifest().BaseHeight > lastForkedHeight })
	n.storeBlocks(e, forked)
	restartWithoutAncestry(e)
	n.waitUntilTraced(&e.primary.core)
	n.pollUntil("the blocks of this ledger", func() bool { return n.hasOwnBlocks(&e.primary.core, lastForkedHeight) })
}

func TestGatewayProvesTracedHeights(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.runBlocks(30)
	g := n.addSnapshotGateway(directory)
	n.runEmptyBlocks(3)
	n.waitUntilTraced(&g.replica.core)
	n.waitUntilCurrent(&g.replica.core)
	n.checkAncestryProof(g.replica)

	// No commit follows this restart.
	n.world.RunFor(time.Second)
	g.RestoreStore("ancestry", nil)
	g.Restart()
	require.True(t, n.world.RunUntil(func() bool { return len(g.replica.ledger.ancestry.ListGaps()) == 0 }, 10*time.Second))
	n.checkAncestryProof(g.replica)
}

func (n *network) checkAncestryProof(r *Replica) {
	sealed, selected := r.GetSeal().Header, []uint64{1, 17, 70, r.GetSeal().Header.Height - 1}
	proof, err := r.ProveAncestors(sealed.Height, selected)
	require.NoError(n, err)
	proven, err := proof.Verify(&sealed)
	require.NoError(n, err)
	for _, height := range selected {
		require.Equal(n, n.sealed[height].Result.Header.ComputeID(), proven[height].ComputeID())
	}
}

// missForkedEpoch ends an epoch with a forked archive, of which the late executors have nothing. Only they run afterwards.
func (n *network) missForkedEpoch(late ...*testExecutor) {
	for _, e := range late {
		e.Crash()
	}
	n.writeForkedChain()
	n.runBlocks(5)
	n.endEpoch()
	n.waitUntilCurrent(&n.executors[0].primary.core)
	n.world.RunFor(time.Second)
	for _, e := range n.executors {
		e.Crash()
	}
	for _, e := range late {
		e.Restart()
	}
	n.world.RunFor(20 * time.Second)
}

func TestNodeThatMissedAnEpochReplaysNoFork(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	late := n.executors[3]
	n.missForkedEpoch(late)
	require.NoError(t, n.world.Err())
	require.Less(t, late.primary.GetSealedHeight(), uint64(forkedHeight))

	n.executors[0].Restart()
	n.waitUntilCurrent(&late.primary.core)
	require.True(t, n.hasOwnBlocks(&late.primary.core, lastForkedHeight))
}

func TestExecutorsThatAllMissedAnEpochReplayNoFork(t *testing.T) {
	runWithEachRules(t, func(t *testing.T, n *network, _ string) {
		n.missForkedEpoch(n.executors[2:]...)
		n.world.RunFor(time.Minute)
		require.NoError(t, n.world.Err())
		for _, e := range n.executors[2:] {
			require.Less(t, e.primary.GetSealedHeight(), uint64(forkedHeight))
		}
		n.executors[0].Restart()
		for _, e := range n.executors[2:] {
			n.waitUntilCurrent(&e.primary.core)
			require.True(t, n.hasOwnBlocks(&e.primary.core, lastForkedHeight))
		}
	})
}

// The last heights, which connect the archive to the seal, are in no segment. Only a gateway that lacks the first ones has them.
func TestEmptiedExecutorsReplayAnEarlierEpochFromTheArchive(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	history := n.template.History
	n.template.History = HistoryConfig{}
	g := n.addGateway(0)
	n.template.History = history
	n.runBlocks(2*testSegmentHeights + 5)
	n.endEpoch()
	n.world.RunFor(2 * time.Second)
	g.replica.ledger.store.DeleteHeights(heights.Range{First: 1, Last: testSegmentHeights})
	for _, e := range n.executors {
		e.Crash()
	}
	for _, e := range n.executors[:2] {
		e.RestartWithEmptyDisk()
	}
	require.True(t, n.world.RunUntil(func() bool { return n.executors[0].primary.GetSealedHeight() == n.getSealedHeight() }, time.Minute))
	require.True(t, n.hasOwnBlocks(&n.executors[0].primary.core, n.getSealedHeight()))
}

func TestForkedBlockOnTheDiskStopsTheReplay(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	late := n.executors[3]
	late.Crash()
	forked := n.writeForkedChain()
	n.expiredHeight = n.getSealedHeight()
	for _, e := range n.executors {
		e.Crash()
	}
	late.history = &HistoryConfig{}
	late.Restart()
	l := late.primary.ledger
	_, err := l.store.AppendBlocks([]*Sealed{{Block: forked[1]}, {Block: forked[forkedHeight]}})
	require.NoError(t, err)
	l.store.StoreExtent(heights.MakeSet(1, forkedHeight), &storage.Batch{}, nil)
	n.world.RunFor(10 * time.Second)
	require.ErrorContains(t, n.world.Err(), "replay the blocks on the disk: "+ancestry.ErrOtherChain.Error())
	require.Zero(t, l.getHeight())
}
