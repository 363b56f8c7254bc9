package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const givenUpHeight = 40

// startWithGivenUpHeights returns a network with sealedHeight heights, and a gateway whose disk has givenUpHeight heights of another
// ledger with that genesis. The gateway gets no headers to trace.
func startWithGivenUpHeights(t *testing.T, config Config, sealedHeight int) (*network, *testGateway) {
	other := newNetwork(t, smallWorkload, Config{})
	source := other.addGateway(0)
	other.runEmptyBlocks(givenUpHeight)
	other.waitUntilCurrent(&source.replica.core)
	require.NoError(t, source.replica.ledger.ancestry.Sync())
	other.world.RunFor(time.Second)

	n := newNetwork(t, smallWorkload, config)
	n.world.RunFor(2 * givenUpHeight * blockInterval)
	n.runEmptyBlocks(sealedHeight)
	g := n.addGateway(0)
	g.RestoreDisk(source.SaveDisk())
	n.world.SetFilter(func(_, to peer.ID, message node.Message) bool {
		return to != g.ID() || !n.transfers.IsData(to, message, fetch.Headers)
	})
	g.Restart()
	require.EqualValues(t, givenUpHeight, g.replica.GetSeal().Header.Height)
	return n, g
}

func TestGatewayWithGivenUpHeightsStopsBeforeItIsReady(t *testing.T) {
	t.Parallel()
	for name, sealedHeight := range map[string]int{"below": givenUpHeight / 2, "at": givenUpHeight, "above": givenUpHeight + 10} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n, g := startWithGivenUpHeights(t, Config{}, sealedHeight)
			n.world.RunUntil(func() bool { return n.world.Err() != nil || g.replica.IsReady() }, 10*time.Second)
			require.ErrorContains(t, n.world.Err(), "another ledger with this genesis: empty its data directory")
		})
	}
}

func TestGatewayServesNoGivenUpHeightAfterASnapshot(t *testing.T) {
	t.Parallel()
	n, g := startWithGivenUpHeights(t, snapshotConfig, givenUpHeight+2*maxReadyLag)
	for range 2 {
		n.runUntil("a ready gateway", g.replica.IsReady)
		_, blockErr := g.replica.GetBlock(givenUpHeight)
		_, headErr := g.replica.GetHead(1)
		require.ErrorIs(t, blockErr, ancestry.ErrUnproven)
		require.ErrorIs(t, headErr, ancestry.ErrUnproven)
		n.runEmptyBlocks(10)
		_, err := g.replica.GetHead(g.replica.GetSeal().Header.Height)
		require.NoError(t, err)
		g.Restart()
	}
	n.world.SetFilter(nil)
	n.world.RunUntil(func() bool { return n.world.Err() != nil }, time.Minute)
	require.ErrorContains(t, n.world.Err(), "another ledger with this genesis")
}

func TestGatewayServesItsOwnHeightsOnceItHasTracedASnapshot(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, smallWorkload, snapshotConfig)
	g := n.addGateway(0)
	n.runEmptyBlocks(givenUpHeight)
	g.Crash()
	n.runEmptyBlocks(2 * maxReadyLag)
	g.Restart()
	n.runUntil("an installed snapshot", func() bool { return g.replica.ledger.checkpointer.GetSnapshotHeight() > 0 })
	n.runUntil("the first block", func() bool {
		_, err := g.replica.GetBlock(1)
		return err == nil
	})
}
