package follower

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// sendUnprovenTip and sendUnprovenSeal claim a height that the follower cannot reach.
func sendUnprovenTip(f *fixture, _ node.Message) node.Message {
	status := f.makeStatus(f.getHeight())
	status.Tip.Height++
	return status
}

func sendUnprovenSeal(f *fixture, _ node.Message) node.Message {
	status := f.makeStatus(f.getHeight())
	status.Seal.Header.Height++
	return status
}

func TestPollCountsOnlyNodesWhoseTipAndSealAreReached(t *testing.T) {
	const faultBound, quorum = 4, 9
	for name, others := range map[string]fault{"silent": dropAll, "later tip": sendUnprovenTip, "later seal": sendUnprovenSeal} {
		t.Run(name, func(t *testing.T) {
			for _, honestCount := range []int{faultBound, faultBound + 1, quorum - 1, quorum} {
				f := newFixture(t, false)
				f.extendChain(1, 2*protocol.StatusInterval)
				for _, id := range f.committee.ListIDs(peer.Consensus)[honestCount:] {
					f.faults[id] = others
				}
				// No status from before the faults may be in flight.
				f.world.RunFor(protocol.StatusInterval)
				poll := f.follower.StartPoll(func() {})
				f.world.RunFor(5 * pollGraceTicks * protocol.StatusInterval)
				_, hasQuorum := poll.GetQuorumHeight()
				require.Equal(t, honestCount > faultBound, poll.IsSettled(), "IsSettled with honestCount=%d", honestCount)
				require.Equal(t, honestCount >= quorum, hasQuorum, "hasQuorum with honestCount=%d", honestCount)
			}
		})
	}
}
