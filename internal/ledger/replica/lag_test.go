package replica

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const slowBlockInterval = 400 * time.Millisecond

func newSlowBlockNetwork(t *testing.T) *network {
	n := newFollowerNetwork(t, Config{})
	n.chain.Committee.Parameters.BlockIntervalMs = uint64(slowBlockInterval.Milliseconds())
	return n
}

// sealSlowBlocks finalizes and seals a block in each slowBlockInterval, until isDone or for duration. It returns isDone's last result.
func (n *network) sealSlowBlocks(duration time.Duration, isDone func() bool) bool {
	for range duration / slowBlockInterval {
		n.finalizeBlock(0)
		n.world.RunFor(slowBlockInterval)
		if n.sealNext(nil); isDone != nil && isDone() {
			return true
		}
	}
	return false
}

func (g *testGateway) isLagging() bool { return g.replica.CheckLag() != nil }

func TestLagIsBoundedInTimeWithAnyClock(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-10 * time.Second, 0, 10 * time.Second} {
		n := newSlowBlockNetwork(t)
		g := n.addGateway(0)
		downstream := n.addFollower(1, 0)
		g.SetClockSkew(skew)
		require.False(t, n.sealSlowBlocks(8*time.Second, g.isLagging), "skew=%s", skew)
		g.isBusy = true
		require.False(t, n.sealSlowBlocks(maxServingLag-time.Second, g.isLagging))
		require.True(t, n.sealSlowBlocks(2500*time.Millisecond, g.isLagging))
		require.True(t, g.replica.IsReady(), "a lagging replica still answers")
		require.True(t, n.sealSlowBlocks(time.Second, downstream.isDirect))
		require.False(t, n.sealSlowBlocks(4*time.Second, func() bool { return !g.isLagging() || downstream.isLagging() }))
		g.isBusy = false
		n.waitUntilCurrent(&g.replica.core)
		require.NoError(t, g.replica.CheckLag())
	}
}

func TestStallAndItsBurstOfSealsAreNoLag(t *testing.T) {
	t.Parallel()
	n := newSlowBlockNetwork(t)
	root, g := n.addGateway(0), n.addFollower(1, 0)
	n.sealSlowBlocks(8*time.Second, nil)
	isDisturbed := func() bool { return root.isLagging() || g.isLagging() || g.isDirect() }
	for range 30 {
		n.finalizeBlock(0)
		require.False(t, n.world.RunUntil(isDisturbed, slowBlockInterval))
	}
	require.False(t, n.world.RunUntil(isDisturbed, 5*time.Second), "in a halt of ordering")
	for n.getSealedHeight() < n.chain.GetTip().Header.Height {
		n.sealNext(nil)
	}
	require.False(t, n.sealSlowBlocks(8*time.Second, func() bool { return root.isLagging() || g.isLagging() }))
}

func TestStallWithoutTheDataOfItsLastHeightIsNoLag(t *testing.T) {
	t.Parallel()
	n := newSlowBlockNetwork(t)
	g := n.addGateway(0)
	n.sealSlowBlocks(4*time.Second, nil)
	n.world.SetFilter(func(from, _ peer.ID, _ node.Message) bool { return from.Role != peer.Executor })
	n.sealSlowBlocks(2*slowBlockInterval, nil)
	require.False(t, n.world.RunUntil(g.isLagging, 15*time.Second))
	require.Less(t, g.replica.ledger.getHeight(), g.replica.GetNetworkHeight())
}

func TestFollowerLeavesASlowUpstreamWithSlowBlocks(t *testing.T) {
	for name, isDelayed := range map[string]func(node.Message) bool{
		"current blocks": func(message node.Message) bool {
			switch message.(type) {
			case *protocol.ChainStatus, *protocol.SealRecords, *BlockPart, *fetch.Fragment:
				return true
			}
			return false
		},
		"late blocks": func(message node.Message) bool {
			_, isStatus := message.(*protocol.ChainStatus)
			return isStatus || message.Spec().Bulk
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newSlowBlockNetwork(t)
			slow, g := n.addGateway(0), n.addFollower(1, 0)
			n.sealSlowBlocks(8*time.Second, nil)
			require.False(t, g.isDirect())
			n.world.SetFilter(func(from, to peer.ID, message node.Message) bool {
				if _, isRepeated := message.(delayedMessage); isRepeated || from != slow.ID() || to != g.ID() || !isDelayed(message) {
					return true
				}
				slow.Env().After(4*time.Second, func() { slow.Env().Send(delayedMessage{message}, to) })
				return false
			})
			clear(n.sealedAt)
			n.sealSlowBlocks(20*time.Second, nil)
			n.waitUntilCurrent(&g.replica.core)
			require.Less(t, n.getMaxDelay(g), 3*time.Second)
		})
	}
}
