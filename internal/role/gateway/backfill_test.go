package gateway_test

import (
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
)

// snapshotAge is a ledger age at which a gateway with PrefersSnapshot takes one.
const snapshotAge = 80

// withHistory returns a gateway.Start with the settings of history.
func withHistory(history replica.HistoryConfig) func(node.Env, gateway.Config) (*gateway.Gateway, error) {
	return func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		config.History = history
		return gateway.Start(env, config)
	}
}

func (n *network) runToHeight(g *testGateway, height uint64) {
	n.Helper()
	for next := g.GetStatus().Seal.Header.Height + 1; next <= height; next++ {
		n.waitUntil("the next seal", func() bool { return g.GetStatus().Seal.Header.Height >= next })
	}
}

func TestGatewayAnswersAtEachStageAfterASnapshot(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true}))
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	n.runToHeight(g, snapshotAge)
	var isDelivering atomic.Bool
	transfers := fetchtest.NewTracker(n.world)
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		switch message.(type) {
		case *replica.BlockPart, *fetch.Fragment:
			return to.Role != peer.Gateway || isDelivering.Load() || transfers.IsData(to, message, fetch.Page)
		}
		return true
	})
	g.node.RestartWithEmptyDisk()
	n.waitUntil("a snapshot is installed", func() bool { return g.GetStatus().Seal.Header.Height > 0 })
	ctx, server := n.startServer(g)
	status, err := remintv1connect.NewLedgerServiceClient(server.Client(), server.URL).GetStatus(ctx, connect.NewRequest(&remintv1.GetStatusRequest{}))
	if require.NoError(t, err); status.Msg.SealedHeight < snapshotAge || status.Msg.SealedTransactions != 1 {
		t.Errorf("status %v, expected the height of the snapshot and 1 transaction", status.Msg)
	}

	readFirstEvent := func() error {
		stream, err := remintv1connect.NewStorefrontServiceClient(server.Client(), server.URL).StreamEvents(ctx, connect.NewRequest(&remintv1.StreamEventsRequest{Cursor: "0"}))
		require.NoError(t, err)
		defer stream.Close()
		for stream.Receive() {
			if len(stream.Msg().Events) > 0 {
				break
			}
		}
		return stream.Err()
	}
	require.ErrorContains(t, readFirstEvent(), replica.ErrNotRetained.Error())
	isDelivering.Store(true)
	for errs := make(chan error); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if g.posted <- func() { errs <- g.CheckReady() }; <-errs == nil {
			break
		}
	}
	require.NoError(t, readFirstEvent())
}

func TestGatewayThatRebuildsItsStateDuringAHaltFindsItsReceipts(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(withHistory(replica.HistoryConfig{PrefersSnapshot: true, RetainedHeights: 32}))
	n.runToHeight(g, snapshotAge)
	// The disk then has only the retained blocks, and the index has stored the height of this first snapshot.
	g.node.RestartWithEmptyDisk()
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	// A lookup reads up to 16 heights without the index.
	n.runToHeight(g, g.GetStatus().Seal.Header.Height+17)
	transaction := n.signTransfer(1, 0, 1)
	n.submitAndWait(g, transaction)
	for _, id := range n.committee.ListIDs(peer.Verifier) {
		n.members[id].Crash()
	}
	// Empty blocks are sealed without verifiers.
	n.startSubmission(g, n.signTransfer(2, 0, 1))
	n.world.RunFor(2 * time.Second)
	g.node.RestoreStore(replica.StateStoreName, nil)
	g.node.Restart()
	require.Less(t, g.GetStatus().Seal.Header.Height, uint64(snapshotAge), "the disk must lack the blocks for a replay")
	n.waitUntil("the gateway is ready", func() bool { return g.CheckReady() == nil })
	receipt, err := g.FindReceipt(transaction.ComputeID())
	require.NoError(t, err)
	n.requireReceipt(receipt, transaction, protocol.CodeNone)
}
