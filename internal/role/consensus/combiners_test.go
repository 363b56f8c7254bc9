package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/relay"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/long"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

// combinerNetwork has two regions of 11 nodes without site labels, so that every quorum needs both.
type combinerNetwork struct {
	*network
	// combiners holds the nodes of region 0 that have sent a bundle.
	combiners bitmap.Bitmap
	// directCount counts the Votes messages.
	directCount int
}

func startCombinerNetwork(t *testing.T) *combinerNetwork {
	long.SkipByDefault(t)
	t.Parallel()
	n := &combinerNetwork{network: newNetwork(t, 1, networkOptions{
		size: makeSize(22), hasLinkState: true, simulation: simulation.Options{Network: simulation.Network{Delay: time.Millisecond}},
	})}
	n.SetLinkDelay(func(from, to peer.ID) time.Duration {
		return time.Duration((from.Index^to.Index)&1) * 39 * time.Millisecond
	})
	n.requireProgress()
	n.runLoad(n.getBlockInterval(), 1500*time.Millisecond)
	n.AddObserver(func(from, _ peer.ID, message node.Message) {
		switch message.(type) {
		case *relay.Bundle:
			if from.Index%2 == 0 {
				n.combiners.Set(from.Index)
			}
		case *simplex.Votes:
			n.directCount++
		}
	})
	n.runLoad(n.getBlockInterval(), 500*time.Millisecond)
	require.Equal(t, relay.MaxCombiners, n.combiners.Count())
	require.Zero(t, n.directCount)
	return n
}

// measureLag runs a load for duration, and returns the most blocks by which an honest node of region 0 trailed region 1.
func (n *combinerNetwork) measureLag(duration time.Duration) (lag int) {
	for range duration / n.getBlockInterval() {
		n.runLoad(n.getBlockInterval(), n.getBlockInterval())
		for index := 0; index < len(n.nodes); index += 2 {
			if !n.combiners.Has(index) {
				lag = max(lag, int(n.nodes[1].engine.GetNotarizedView())-int(n.nodes[index].engine.GetNotarizedView()))
			}
		}
	}
	return lag
}

// The times are virtual.
func TestSilentCombinersDelayTheirSiteByAFewBlocks(t *testing.T) {
	n := startCombinerNetwork(t)
	n.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isBundle := message.(*relay.Bundle)
		return !isBundle || from.Index%2 == 1
	})
	firstHeight := n.tipHeight
	require.LessOrEqual(t, n.measureLag(3*time.Second), 4)
	require.GreaterOrEqual(t, n.tipHeight-firstHeight, uint64(50))
	n.requireProgress()
}

func TestCrashedCombinersAreReplaced(t *testing.T) {
	n := startCombinerNetwork(t)
	crashed := n.combiners.Clone()
	for index := range crashed.All() {
		n.machines[index].Crash()
	}
	n.runLoad(n.getBlockInterval(), time.Second)
	n.requireProgress()
	require.Equal(t, relay.MaxCombiners, n.combiners.Without(crashed).Count())
}

func TestCombinersCannotHideANode(t *testing.T) {
	n := startCombinerNetwork(t)
	// The victim is the first candidate of the fourth period. It is still passed over if a bypass ends while it is judged.
	const victimView = 3 * 88
	victim, getLeader := simplex.NewLeaderSchedule(n.committee).GetLeader(victimView), n.watchLeader()
	n.SetFilter(func(from, to peer.ID, message node.Message) bool {
		_, isRelayed := message.(*relay.Envelope)
		return !isRelayed || from.Index != victim
	})
	// The bypasses first have to grow.
	n.runLoad(n.getBlockInterval(), 3*time.Second)
	var recipients bitmap.Bitmap
	n.AddObserver(func(from, to peer.ID, message node.Message) {
		if votes, isVotes := message.(*simplex.Votes); isVotes && from.Index == victim && len(votes.Votes) > 0 {
			recipients.Set(to.Index)
		}
	})
	// The combiners themselves depend on no other combiner, and are hidden only by the filter.
	for range 4 {
		recipients = nil
		n.runLoad(n.getBlockInterval(), time.Second)
		require.GreaterOrEqual(t, recipients.Count(), len(n.nodes)-1-2*relay.MaxCombiners)
	}
	for n.nodes[0].engine.GetNotarizedView() < victimView+10 {
		n.runLoad(n.getBlockInterval(), n.getBlockInterval())
	}
	require.Equal(t, victim, getLeader())
}

// A combiner passes its own votes on in its bundles, so only the other site gets them directly.
func TestCombinersCannotHideAnotherCombiner(t *testing.T) {
	n := startCombinerNetwork(t)
	victim := n.combiners.Limit() - 1
	n.SetFilter(func(from, _ peer.ID, message node.Message) bool {
		_, isRelayed := message.(*relay.Envelope)
		return !isRelayed || from.Index != victim
	})
	n.runLoad(n.getBlockInterval(), 3*time.Second)
	var recipients bitmap.Bitmap
	n.AddObserver(func(from, to peer.ID, message node.Message) {
		votes, isVotes := message.(*simplex.Votes)
		bundle, isBundle := message.(*relay.Bundle)
		hasOwnEntry := isBundle && slices.ContainsFunc(bundle.Entries, func(entry relay.Entry) bool { return entry.Sender == victim })
		if from.Index == victim && (isVotes && len(votes.Votes) > 0 || hasOwnEntry) {
			recipients.Set(to.Index)
		}
	})
	n.runLoad(n.getBlockInterval(), time.Second)
	require.GreaterOrEqual(t, recipients.Count(), len(n.nodes)-1-2*relay.MaxCombiners)
}
