package replica

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

const (
	testSegmentHeights  = 16
	testRetainedHeights = 48
)

// newArchivedNetwork returns a network whose nodes share the external archive in directory.
func newArchivedNetwork(t *testing.T) (n *network, directory string) {
	t.Parallel()
	directory = filepath.Join(t.TempDir(), "archive")
	require.NoError(t, os.Mkdir(directory, 0o700))
	history := HistoryConfig{RetainedHeights: testRetainedHeights, Archive: segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)}
	return newNetwork(t, smallWorkload, Config{History: history, State: StateConfig{CheckpointBytes: 1}}), directory
}

func (n *network) runUntilPruned(height uint64) {
	n.Helper()
	for _, e := range n.executors {
		n.runUntil("a deletion", func() bool { return e.primary.ledger.store.GetHeld()[0].First > height })
	}
}

func TestNothingIsDeletedDuringAnOutageOfTheArchive(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.runBlocks(2 * testSegmentHeights)
	n.world.RunFor(2 * time.Second)
	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	n.runEmptyBlocks(2 * testRetainedHeights)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
		n.checkArchive(&e.primary.core)
	}
	require.NoError(t, os.Rename(directory+".unmounted", directory))
	n.runUntilPruned(testRetainedHeights)
	n.waitUntilCurrent(&n.executors[0].primary.core)
	n.checkArchive(&n.executors[0].primary.core)

	require.NoError(t, os.Rename(directory, directory+".unmounted"))
	n.executors[0].Restart()
	n.runUntil("execution", n.executors[0].primary.IsReady)
	require.ErrorContains(t, n.executors[0].primary.CheckHistory(), "the archive has not confirmed")
}

// unlistableStore fails each listing while err is set.
type unlistableStore struct {
	objectstore.Store
	err error
}

func (s *unlistableStore) ListObjects(directory string, visit func(name string)) error {
	if s.err != nil {
		return s.err
	}
	return s.Store.ListObjects(directory, visit)
}

func TestFailingListingsStopNoOtherJob(t *testing.T) {
	t.Parallel()
	store := &unlistableStore{objectstore.Directory(t.TempDir()), os.ErrPermission}
	external := segments.New(store, protocol.Hash{}, testSegmentHeights)
	history := HistoryConfig{RetainedHeights: testSegmentHeights, Archive: external}
	n := newNetwork(t, smallWorkload, Config{History: history, State: StateConfig{CheckpointBytes: 1}})
	n.runEmptyBlocks(3 * testSegmentHeights)
	n.world.RunFor(3 * archive.JobInterval)
	require.NoError(t, external.ReadBlock(testSegmentHeights+1, func(uint64, []byte) error { return nil }))
	require.EqualValues(t, 1, n.executors[0].primary.GetFirstHeight(), "a deletion needs one listing")

	store.err = nil
	n.world.RunFor(2 * archive.JobInterval)
	store.err = os.ErrPermission
	n.world.RunFor(2 * archive.MinListingInterval)
	n.runUntilPruned(4 * testSegmentHeights)
}

// forgeSegment replaces segment 0 by a well-formed one in which alter has changed block 1.
func (n *network) forgeSegment(genuine [][]byte, alter func(*protocol.SealedBlock)) {
	require.NoError(n, n.template.History.Archive.WriteSegment(0, func(height uint64) ([]byte, error) {
		var block protocol.SealedBlock
		err := wire.Decode(genuine[height-1], &block)
		if height == 1 {
			alter(&block)
		}
		return wire.Encode(&block), err
	}))
}

func TestForgedSegmentIsRepairedBeforeDeletionAndRejectedAfterIt(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.runBlocks(2 * testSegmentHeights)
	n.world.RunFor(2 * time.Second)
	e := n.executors[0]
	var genuine [][]byte
	require.NoError(t, n.template.History.Archive.CheckSegment(0, func(_ uint64, data []byte) error {
		genuine = append(genuine, data)
		return nil
	}))
	n.forgeSegment(genuine, func(block *protocol.SealedBlock) { block.Effects[0].Writes[0].Value = []byte{1} })
	n.runUntilPruned(testSegmentHeights)
	n.waitUntilCurrent(&e.primary.core)
	n.checkArchive(&e.primary.core)

	n.template.History.Archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
	e.Restart()
	for name, alter := range map[string]func(*protocol.SealedBlock){
		"write":    func(block *protocol.SealedBlock) { block.Effects[0].Writes[0].Value = []byte{1} },
		"outcome":  func(block *protocol.SealedBlock) { block.Effects[1].Outcomes[0].Reason = protocol.CodeCongested },
		"chunk":    func(block *protocol.SealedBlock) { block.Effects = block.Effects[1:] },
		"block":    func(block *protocol.SealedBlock) { block.Block.Header.TimeMs++ },
		"payload":  func(block *protocol.SealedBlock) { block.Block.Payload.Batches = nil },
		"result":   func(block *protocol.SealedBlock) { block.Record.Approved.Result.Header.StateRoot[0]++ },
		"evidence": func(block *protocol.SealedBlock) { block.Record.Approved.Executors = nil },
		"height":   func(block *protocol.SealedBlock) { *block = protocol.SealedBlock{}; _ = wire.Decode(genuine[1], block) },
	} {
		n.forgeSegment(genuine, alter)
		if _, _, err := e.primary.GetChunk(1, 0); !errors.Is(err, segments.ErrDamaged) {
			t.Errorf("a forged %s gives error %v, expected ErrDamaged", name, err)
		}
	}
}

func TestEmptiedExecutorBackfillsFromTheArchive(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	n.runBlocks(10)
	n.runUntilPruned(testSegmentHeights)
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
		request, isRequest := fetchtest.GetName[BlocksName](message, fetch.Blocks)
		if isRequest && request.Heights.CountHeights() > 2*testSegmentHeights {
			t.Errorf("a peer is asked for heights %v, most of which the archive has", request.Heights)
		}
		return true
	})
	n.world.RunFor(2 * time.Second)
	e := n.executors[0]
	e.RestartWithEmptyDisk()
	n.expiredHeight = n.getSealedHeight()
	n.runUntil("a snapshot", func() bool { return e.primary.GetFirstHeight() > 1 && e.primary.ledger.state.IsComplete() })
	if !n.world.RunUntil(e.isFullyReady, 10*time.Second) || e.primary.GetFirstHeight() != e.primary.ledger.store.GetRetentionFloor() {
		t.Fatalf("firstHeight=%d with error %v, expected the retention floor %d", e.primary.GetFirstHeight(), e.primary.CheckHistory(), e.primary.ledger.store.GetRetentionFloor())
	}
	n.checkArchive(&e.primary.core)
}

func TestLostSegmentIsRestoredFromAGatewayThatKeepsAll(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	history := n.template.History
	n.template.History = HistoryConfig{}
	n.addGateway(0)
	n.template.History = history
	n.runBlocks(10)
	n.runUntilPruned(testSegmentHeights)
	paths, err := filepath.Glob(directory + "/*/*/blocks/*/*")
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	e := n.executors[0]
	e.Restart()
	n.runUntil("a restored segment", func() bool {
		_, err := os.Stat(paths[0])
		return err == nil && len(e.primary.ledger.store.GetHeld()) == 1 && e.primary.GetFirstHeight() > 1
	})
	n.waitUntilCurrent(&e.primary.core)
	n.checkArchive(&e.primary.core)
}

func TestCorruptLocalBlockIsNotUploaded(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	n.runBlocks(testSegmentHeights / 2)
	for _, e := range n.executors {
		n.waitUntilCurrent(&e.primary.core)
		effects, err := e.primary.ledger.store.GetEffects(1, 0)
		require.NoError(t, err)
		effects.Outcomes[0].Reason = protocol.CodeCongested
		var batch storage.Batch
		batch.Set(blockstore.MakeChunkKey(1, 0), wire.Encode(effects))
		require.NoError(t, e.primary.ledger.store.Records.Apply(&batch))
	}
	n.runEmptyBlocks(2 * testSegmentHeights)
	n.world.RunFor(2 * time.Second)
	require.ErrorContains(t, n.world.Err(), "corrupt record")
	if stored, err := n.template.History.Archive.ListHeights(); err != nil || len(stored) > 0 {
		t.Errorf("the archive has heights %s and error %v, expected neither", stored, err)
	}
}

// A network that was cloned or restored from copies seals other results under the same genesis, and so shares segment names.
func TestSegmentOfAForkIsNeitherOverwrittenNorTakenForACopy(t *testing.T) {
	for name, signerCount := range map[string]int{"same executors": 4, "other executors": 0} {
		t.Run(name, func(t *testing.T) {
			const forkHeight = 2
			n, directory := newArchivedNetwork(t)
			n.runEmptyBlocks(2 * testSegmentHeights)
			n.world.RunFor(2 * time.Second)
			e, committee := n.executors[0], n.chain.Committee
			require.NoError(t, n.template.History.Archive.WriteSegment(0, func(height uint64) ([]byte, error) {
				block, err := e.primary.ledger.store.GetBlock(height)
				if err == nil && height == forkHeight {
					approved := &block.Record.Approved
					approved.Result.Header.StateRoot[0]++
					resultID := approved.Result.Header.ComputeID()
					block.Record.Signature = n.chain.SignByThreshold(committee.Statements().EncodeSeal(resultID))
					approved.Executors = approved.Executors[:signerCount]
					for index := range approved.Executors {
						nodeKey := n.chain.Identities[peer.ID{Role: peer.Executor, Index: index}].NodeKey
						approved.Executors[index].Signature = nodeKey.Sign(committee.Statements().EncodeResult(resultID))
					}
				}
				return wire.Encode(block), err
			}))
			path := filepath.Join(directory, n.template.History.Archive.GetSegmentName(forkHeight))
			forked, err := os.ReadFile(path)
			require.NoError(t, err)

			n.runUntil("a deletion of the next segment", func() bool {
				_, err := e.primary.ledger.store.GetHead(testSegmentHeights + 1)
				return err != nil
			})
			n.world.RunFor(2 * archive.MinListingInterval)
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.True(t, bytes.Equal(forked, stored), "the segment of the fork was overwritten")
			n.waitUntilCurrent(&e.primary.core)
			head, err := e.primary.core.GetHead(forkHeight)
			require.NoError(t, err)
			require.Equal(t, n.sealed[forkHeight].Result.Header, head.Record.Approved.Result.Header)
			require.NotZero(t, e.getMetric(t, "remint_archive_failures_total"))

			require.NoError(t, os.Remove(path))
			n.runUntilPruned(testSegmentHeights)
			n.waitUntilCurrent(&e.primary.core)
			n.checkArchive(&e.primary.core)
		})
	}
}
