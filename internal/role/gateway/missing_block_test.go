package gateway_test

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
)

func ignoreBlock(*client.SealedBlock) error { return nil }

func TestBlockThatAwaitsItsBackfillIsUnavailable(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true}))
	n.runMarket(g)
	n.runToHeight(g, snapshotAge)
	var isBackfillAllowed atomic.Bool
	transfers := fetchtest.NewTracker(n.world)
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return !transfers.IsData(to, message, fetch.Blocks) || isBackfillAllowed.Load()
	})
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway has the latest state", func() bool { return g.GetStatus().IsReady })
	ctx, server := n.startServer(g)
	ledger, heights := n.openClient(server.URL), client.BlockRange{FromHeight: 2, ToHeight: 2}
	err := ledger.StreamBlocks(ctx, heights, ignoreBlock)
	require.ErrorIs(t, err, client.ErrUnavailable)
	require.NotErrorIs(t, err, client.ErrMissingHistory)
	require.ErrorContains(t, err, "backfilling height 2")

	isBackfillAllowed.Store(true)
	require.Eventually(t, func() bool { return ledger.StreamBlocks(ctx, heights, ignoreBlock) == nil }, time.Minute, 10*time.Millisecond)
}

func TestPrunedBlockNamesTheNextHeight(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g, _ := n.rebuildAfterMarket(nil)
	ctx, server := n.startServer(g)
	err := n.openClient(server.URL).StreamBlocks(ctx, client.BlockRange{FromHeight: 2, ToHeight: 2}, ignoreBlock)
	require.ErrorIs(t, err, client.ErrMissingHistory)
	rejection, _ := errors.AsType[*connect.Error](err)
	nextHeight := rejection.Meta().Get(remintv1.NextHeightHeader)
	_, err = strconv.ParseUint(nextHeight, 10, 64)
	require.NoError(t, err)
	require.ErrorContains(t, rejection, "first_height="+nextHeight)
}
