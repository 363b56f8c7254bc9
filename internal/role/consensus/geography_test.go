package consensus

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// lineSpacing is the delay between neighbours of nodes on a line, of which 2, 3 and 4 are the central ones.
const lineSpacing = 40 * time.Millisecond

// startLineNetwork returns 7 nodes without site labels. The collectors are at nodes 0 and 1.
func startLineNetwork(t *testing.T, options networkOptions) *network {
	options.size, options.hasLinkState = makeSize(7), true
	n := newNetwork(t, 1, options)
	n.SetLinkDelay(func(from, to peer.ID) time.Duration {
		return (time.Duration(from.Index-to.Index) * lineSpacing).Abs()
	})
	n.requireProgress()
	n.runLoad(n.getBlockInterval(), 4*time.Second)
	return n
}

func (n *network) getBlockInterval() time.Duration {
	return time.Duration(n.committee.Parameters.BlockIntervalMs) * time.Millisecond
}

// countProposals runs a load for duration, and returns the number of proposals of each node.
func (n *network) countProposals(duration time.Duration) map[int]int {
	counts := map[int]int{}
	n.AddObserver(func(from, to peer.ID, message node.Message) {
		_, isProposal := message.(*simplex.Proposal)
		if isProposal && to.Index == (from.Index+1)%len(n.nodes) {
			counts[from.Index]++
		}
	})
	n.runLoad(n.getBlockInterval(), duration)
	return counts
}

// A voting round takes 120 ms or more. The times are virtual.
func TestCentralNodesLeadAtTheBlockInterval(t *testing.T) {
	t.Parallel()
	n := startLineNetwork(t, networkOptions{})
	firstHeight := n.tipHeight
	counts := n.countProposals(40 * n.getBlockInterval())
	require.GreaterOrEqual(t, n.tipHeight-firstHeight, uint64(35))
	require.Subset(t, []int{2, 3, 4}, slices.Collect(maps.Keys(counts)))

	n.machines[2].Crash()
	n.machines[3].Crash()
	n.requireProgress()
}

// centralCensorEnv claims the lowest round trips, and proposes no batches.
type centralCensorEnv struct{ node.Env }

func (e centralCensorEnv) Register(route node.Route) {
	_, isNotice := route.New().(*protocol.CertificateNotice)
	if isNotice {
		route.Deliver = func(peer.ID, node.Message) {}
	}
	e.Env.Register(route)
}

func (e centralCensorEnv) Send(message node.Message, recipients ...peer.ID) {
	votes, isVotes := message.(*simplex.Votes)
	if isVotes {
		votes.MeanRoundTripMs = 1
	}
	e.Env.Send(message, recipients...)
}

func TestFalseClaimsOfCentralityDisplaceNoCentralNode(t *testing.T) {
	t.Parallel()
	n := startLineNetwork(t, networkOptions{faultyCount: 2, startFaulty: func(env node.Env, config Config) error {
		_, err := Start(centralCensorEnv{env}, config)
		return err
	}})
	counts := n.countProposals(20 * time.Second)
	require.Greater(t, counts[3], 0)
	require.Less(t, 10*(counts[0]+counts[1]+counts[5]+counts[6]), counts[2]+counts[3]+counts[4], "counts=%v", counts)
	n.requireProgress()
}
