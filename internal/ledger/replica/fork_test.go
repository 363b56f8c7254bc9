package replica

import (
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
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/knownissue"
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
	forked.Record.Signature = n.chain.SignByThreshold(committee.MakeSealStatement(header.ComputeID()))
	for index := range approved.Executors {
		nodeKey := n.chain.Identities[peer.ID{Role: peer.Executor, Index: index}].NodeKey
		approved.Executors[index].Signature = nodeKey.Sign(committee.MakeResultStatement(header.ComputeID()))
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
			require.Equal(t, hasOwnArchive, errors.Is(late.primary.CheckForks(), ErrForkedArchive))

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

func TestForkIsReportedUntilItsSegmentIsRemoved(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.writeForkedSegment()
	e := n.executors[0]
	n.runUntil("the detection of the fork", func() bool { return e.primary.CheckForks() != nil })
	n.world.RunFor(time.Second)
	e.Restart()
	require.ErrorIs(t, e.primary.CheckForks(), ErrForkedArchive)
	require.False(t, n.world.RunUntil(func() bool { return e.primary.CheckForks() == nil }, 2*archive.MinListingInterval))

	require.NoError(t, os.Remove(filepath.Join(directory, n.template.History.Archive.GetSegmentName(forkedHeight))))
	n.runUntilPruned(testSegmentHeights)
	require.NoError(t, e.primary.CheckForks())
	n.world.RunFor(time.Second)
	e.Restart()
	require.NoError(t, e.primary.CheckForks())
}

// No node writes such a segment: its other blocks, the last included, are of this ledger.
func TestForkedBlockInsideASegmentOfThisLedgerIsRefused(t *testing.T) {
	n, directory := newArchivedNetwork(t)
	n.writeForkedSegment()
	n.runEmptyBlocks(2 * maxReadyLag)
	n.template.History.PrefersSnapshot = true
	n.template.History.Archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, testSegmentHeights)
	r := n.addGateway(0).replica
	n.runUntil("a snapshot", func() bool { return r.GetFirstHeight() > forkedHeight && r.IsReady() })
	n.runUntil("the links", func() bool { return !r.archiver.IsUnknown() && len(r.archiver.ListUnlinkedHeights()) == 0 })
	var checkErr error
	if block, err := r.GetBlock(forkedHeight); err == nil && len(block.Effects) == 0 {
		checkErr = errors.New("GetBlock returns the block of the fork, expected that of this ledger or an error")
	}
	knownissue.ExpectFailure(t, checkErr)
}
