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

// handoverOutcome describes what follows a pause of the leader.
type handoverOutcome struct {
	// isSplit is true if two blocks of one view each had more than f Notarize votes.
	isSplit bool
	// proposerCount includes the paused leader.
	proposerCount int
	// maxGap is the longest virtual time between two finalized blocks.
	maxGap time.Duration
}

// pauseLeader pauses the leader of 16 busy, honest nodes in three sites that are 80 ms apart.
func pauseLeader(t *testing.T, seed uint64, pause time.Duration) (outcome handoverOutcome) {
	const nodeCount, siteCount = 16, 3
	n := newNetwork(t, seed, networkOptions{
		size: makeSize(nodeCount), hasLinkState: true, simulation: simulation.Options{Network: simulation.Network{Jitter: 10 * time.Millisecond}},
	})
	n.SetLinkDelay(func(from, to peer.ID) time.Duration {
		if from.Index%siteCount == to.Index%siteCount {
			return time.Millisecond
		}
		return 40 * time.Millisecond
	})
	getLeader := n.watchLeader()
	n.requireProgress()
	n.runLoad(n.getBlockInterval()/2, 500*time.Millisecond)

	proposers, tipHeight, finalizedAt := map[int]bool{}, n.tipHeight, n.Now()
	n.AddObserver(func(from, _ peer.ID, message node.Message) {
		if _, isProposal := message.(*simplex.Proposal); isProposal {
			proposers[from.Index] = true
		}
		if n.tipHeight > tipHeight {
			outcome.maxGap, tipHeight, finalizedAt = max(outcome.maxGap, n.Now().Sub(finalizedAt)), n.tipHeight, n.Now()
		}
	})
	leader := n.machines[getLeader()]
	proposers[leader.ID().Index] = true
	leader.Pause()
	n.After(pause, leader.Resume)
	n.runLoad(n.getBlockInterval()/2, 1200*time.Millisecond)
	n.requireProgress()

	voteCounts, attestedCounts := map[simplex.Ballot]int{}, map[uint64]int{}
	for _, ballot := range n.votes {
		if voteCounts[ballot]++; ballot.Kind == simplex.Notarize && voteCounts[ballot] == nodeCount/3+1 {
			attestedCounts[uint64(ballot.View)]++
			outcome.isSplit = outcome.isSplit || attestedCounts[uint64(ballot.View)] > 1
		}
	}
	outcome.proposerCount = len(proposers)
	return outcome
}

// After these pauses, the leader's late proposal crosses the requests for its successor. A dead leader costs a gap of 200 ms.
func TestLateProposalDoesNotSplitTheVotesOfTheSuccessor(t *testing.T) {
	for _, pause := range []time.Duration{90 * time.Millisecond, 120 * time.Millisecond, 150 * time.Millisecond} {
		t.Run(pause.String(), func(t *testing.T) {
			t.Parallel()
			outcome := pauseLeader(t, 2, pause)
			require.False(t, outcome.isSplit)
			require.LessOrEqual(t, outcome.proposerCount, 2)
			require.Less(t, outcome.maxGap, 250*time.Millisecond)
		})
	}
}
