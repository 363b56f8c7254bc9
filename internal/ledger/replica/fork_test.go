package replica

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/archive"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/wire"
)

// forkedHeight has a batch in this ledger, and none in the fork.
const forkedHeight = 2

// writeForkedSegment seals two segments, and replaces the first by one with a valid block of a fork at forkedHeight.
func (n *network) writeForkedSegment() {
	n.runEmptyBlocks(forkedHeight - 1)
	n.finalizeBlock(1)
	n.sealNext(nil)
	n.runEmptyBlocks(2 * testSegmentHeights)
	n.world.RunFor(2 * time.Second)
	local, committee := n.executors[0].primary.ledger.store, n.chain.Committee
	forked, err := local.GetBlock(forkedHeight + 1)
	require.NoError(n, err)
	approved := &forked.Record.Approved
	header := &approved.Result.Header
	forked.Block.Header.Height = forkedHeight
	header.Height, header.BlockID = forkedHeight, forked.Block.Header.ComputeID()
	header.Parent, header.StateRoot = n.sealed[forkedHeight].Result.Header.Parent, n.sealed[forkedHeight-1].Result.Header.StateRoot
	forked.Record.Signature = n.chain.SignByThreshold(committee.Statements().EncodeSeal(header.ComputeID()))
	for index := range approved.Executors {
		nodeKey := n.chain.Identities[peer.ID{Role: peer.Executor, Index: index}].NodeKey
		approved.Executors[index].Signature = nodeKey.Sign(committee.Statements().EncodeResult(header.ComputeID()))
	}
	require.NoError(n, blockstore.VerifyHead(committee, forked, forkedHeight))
	require.NoError(n, n.template.History.Archive.WriteSegment(0, func(height uint64) ([]byte, error) {
		if height == forkedHeight {
			return wire.Encode(forked), nil
		}
		block, err := local.GetBlock(height)
		return wire.Encode(block), err
	}))
}

func TestReplayRefusesTheBlockOfAFork(t *testing.T) {
	for name, hasOwnArchive := range map[string]bool{"own archive": true, "archive of a peer": false} {
		t.Run(name, func(t *testing.T) {
			n, directory := newArchivedNetwork(t)
			late, source := n.executors[3], n.executors[2]
			late.Crash()
			n.writeForkedSegment()
			n.expiredHeight = n.getSealedHeight()
			n.template.History.Archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
			n.executors[0].Crash()
			n.executors[1].Crash()
			if source.Crash(); !hasOwnArchive {
				late.history = &HistoryConfig{}
				source.Restart()
				n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool {
					return !fetchtest.IsRequest(message, fetch.Part)
				})
				// The source no longer compares the segment with blocks of its own.
				source.primary.ledger.store.DeleteHeights(n.template.History.Archive.GetHeights(0))
				source.primary.ledger.history.RetainedHeights = 1
			}
			late.Restart()
			n.world.RunFor(8 * time.Second)
			require.NoError(t, n.world.Err())
			require.Less(t, late.primary.GetSealedHeight(), uint64(forkedHeight))
			if hasOwnArchive {
				require.NotZero(t, late.getMetric(t, "remint_archive_failures_total"))
			}

			n.world.SetFilter(nil)
			n.executors[0].Restart()
			n.executors[1].Restart()
			n.waitUntilCurrent(&late.primary.core)
			block, err := late.primary.GetLocalBlock(forkedHeight)
			require.NoError(t, err)
			require.Len(t, block.Checked, 1)
		})
	}
}

// No node writes such a segment: its other blocks, the last included, are of this ledger.
func TestForkedBlockInsideASegmentOfThisLedgerIsRefused(t *testing.T) {
	runWithEachRules(t, func(t *testing.T, n *network, directory string) {
		n.writeForkedSegment()
		spliced := n.readSegment(directory, 1)
		n.pruneSegments(testSegmentHeights)
		n.keepOnlySegment(directory, 1, spliced)
		r := n.addSnapshotGateway(directory).replica
		n.waitUntilTraced(&r.core)
		_, err := r.GetBlock(forkedHeight)
		require.ErrorIs(t, err, archive.ErrForked)
		require.True(t, n.hasOwnBlocks(&r.core, forkedHeight-1))
	})
}

func TestSegmentThatIsReplacedAfterItsCheckIsRefused(t *testing.T) {
	runWithEachRules(t, func(t *testing.T, n *network, directory string) {
		n.writeForkedChain()
		forked := n.readSegment(directory, 1)
		require.NoError(t, os.Remove(n.getSegmentPath(directory, 1)))
		n.pruneSegments(testSegmentHeights)
		g := n.addSnapshotGateway(directory)
		n.pollUntil("the blocks of this ledger", func() bool { return n.hasOwnBlocks(&g.replica.core, testSegmentHeights) })

		n.keepOnlySegment(directory, 1, forked)
		n.template.History.Archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
		for _, e := range n.executors[:2] {
			e.Restart()
			n.waitUntilTraced(&e.primary.core)
		}
		g.Restart()
		n.waitUntilTraced(&g.replica.core)
		for _, c := range []*core{&g.replica.core, &n.executors[0].primary.core} {
			for height := uint64(forkedHeight); height <= testSegmentHeights; height++ {
				_, err := c.GetBlock(height)
				require.ErrorIs(t, err, archive.ErrForked, "height=%d", height)
			}
		}
	})
}

func TestForkedSegmentBelowALostOneIsRefused(t *testing.T) {
	runWithEachRules(t, func(t *testing.T, n *network, directory string) {
		n.writeForkedChain()
		forked := n.readSegment(directory, 1)
		n.pruneSegments(lastForkedHeight)
		n.keepOnlySegment(directory, 1, forked)
		n.keepOnlySegment(directory, lastForkedHeight, nil)
		r := n.addSnapshotGateway(directory).replica
		n.waitUntilTraced(&r.core)
		_, err := r.GetBlock(testSegmentHeights)
		require.ErrorIs(t, err, archive.ErrForked)
	})
}

// The executor holds the blocks of a fork, with valid seals and evidence, as after a backfill by an earlier release.
func TestBackfillRefusesTheForkedBlocksOfAPeer(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	forked := n.writeForkedChain()
	n.template.History = HistoryConfig{PrefersSnapshot: true}
	for _, e := range n.executors {
		e.Restart()
	}
	n.runEmptyBlocks(2 * maxReadyLag)
	n.executors[1].Crash()
	for _, e := range []*testExecutor{n.executors[0], n.executors[2], n.executors[3]} {
		n.storeBlocks(e, forked)
	}
	r := n.addGateway(0).replica
	n.runUntil("a refusal", func() bool { return r.fetcher.IsBanned(fetch.Blocks, n.executors[0].ID()) })
	require.False(t, n.hasOwnBlocks(&r.core, lastForkedHeight))
	n.executors[1].Restart()
	n.pollUntil("the blocks of this ledger", func() bool { return n.hasOwnBlocks(&r.core, lastForkedHeight) })
}

func TestNodeThatMissedAnEpochRefusesTheHeadersAndRecordsOfAFork(t *testing.T) {
	n, _ := newArchivedNetwork(t)
	late, faulty, honest := n.executors[3], n.executors[0], n.executors[1]
	late.Crash()
	forked := n.writeForkedChain()
	n.template.History = HistoryConfig{}
	for _, e := range n.executors[:3] {
		e.Restart()
	}
	n.runBlocks(5)
	n.endEpoch()
	for _, e := range n.executors[:3] {
		require.True(t, n.world.RunUntil(func() bool { return e.primary.GetDurableSeal().Header.Height == n.getSealedHeight() }, time.Minute))
		require.NoError(t, e.primary.ledger.ancestry.Sync())
		e.Crash()
	}
	faulty.Restart()
	n.storeBlocks(faulty, forked)
	ancestry.ServeHeaders(faulty.Env(), faulty.primary.Server(), func(height uint64) (*protocol.ResultHeader, error) {
		if block := forked[height]; block != nil {
			return &block.Record.Approved.Result.Header, nil
		}
		return faulty.primary.ledger.ancestry.GetHeader(height)
	})
	late.Restart()
	require.True(t, n.world.RunUntil(func() bool { return late.primary.fetcher.IsBanned(fetch.Headers, faulty.ID()) }, time.Minute))
	require.Zero(t, late.primary.GetSealedHeight())

	// The honest executor gives only headers, so the faulty one is asked for the records.
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return to != honest.ID() || !fetchtest.IsRequest(message, fetch.Records) && !fetchtest.IsRequest(message, fetch.Blocks)
	})
	honest.Restart()
	require.True(t, n.world.RunUntil(func() bool { return late.primary.fetcher.IsBanned(fetch.Records, faulty.ID()) }, time.Minute))
	require.Less(t, late.primary.GetSealedHeight(), uint64(forkedHeight))
	n.world.SetFilter(nil)
	n.waitUntilCurrent(&late.primary.core)
	require.True(t, n.hasOwnBlocks(&late.primary.core, lastForkedHeight))
}
