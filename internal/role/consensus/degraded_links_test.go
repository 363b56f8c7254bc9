package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// For five minutes only the proposals are lost, so that the timeouts grow to their limit. The times are virtual.
func TestOrderingResumesSoonAfterDegradedLinksAndAPartition(t *testing.T) {
	forEachSeed(t, 4, func(t *testing.T, seed uint64) {
		n := newNetwork(t, seed, networkOptions{size: makeSize(4), hasLinkState: true, simulation: simulation.Options{Network: healthyNetwork}})
		n.requireProgress()
		n.SetFilter(func(_, _ peer.ID, message node.Message) bool {
			_, isProposal := message.(*simplex.Proposal)
			return !isProposal
		})
		n.RunFor(5*time.Minute + time.Duration(n.Random().Int64N(int64(time.Minute))))
		n.Partition(n.machines[:2], n.machines[2:])
		n.RunFor(time.Duration(1+n.Random().IntN(10)) * time.Second)
		n.SetFilter(nil)
		n.Heal()
		height := n.tipHeight
		require.True(t, n.RunUntil(func() bool { return n.tipHeight > height }, 6*time.Second))
	})
}
