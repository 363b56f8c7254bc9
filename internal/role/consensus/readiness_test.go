package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestIdleNodeStaysReadyAtTheLargestBlockInterval(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{
		size: makeSize(4), hasLinkState: true, configure: func(p *protocol.Parameters) { p.BlockIntervalMs = 10_000 },
	})
	n.SetNetwork(healthyNetwork)
	isReady := func() bool { return n.nodes[0].GetStatus().Tip.Height > 0 && n.nodes[0].CheckReady() == nil }
	require.True(t, n.RunUntil(isReady, time.Minute))
	n.machines[1].Crash()
	require.False(t, n.RunUntil(func() bool { return !isReady() }, 3*time.Minute), n.nodes[0].CheckReady())
}
