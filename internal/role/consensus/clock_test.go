package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

func TestClockErrorsLeaveTheBlockIntervalEven(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{size: makeSize(4), hasLinkState: true})
	for index, machine := range n.machines {
		machine.SetClockSkew(time.Duration(index) * 10 * time.Millisecond)
	}
	n.requireProgress()
	n.runLoad(20*time.Millisecond, 500*time.Millisecond)
	var proposedAt []time.Time
	n.AddObserver(func(from, to peer.ID, message node.Message) {
		if _, isProposal := message.(*simplex.Proposal); isProposal && to.Index == (from.Index+1)%len(n.machines) {
			proposedAt = append(proposedAt, n.Now())
		}
	})
	n.runLoad(20*time.Millisecond, time.Second)
	require.Greater(t, len(proposedAt), 15)
	for index, previous := range proposedAt[:len(proposedAt)-1] {
		require.InDelta(t, n.committee.Parameters.BlockIntervalMs, proposedAt[index+1].Sub(previous).Milliseconds(), 3)
	}
}
