package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// startWithFaultyLeader returns a busy network that node 0 leads. From then on that node requests no term, and every 50 ms it sends
// the result of forge instead of its proposals. forge gets the last genuine one, and the number of earlier calls.
func startWithFaultyLeader(t *testing.T, seed uint64, nodeCount int, forge func(last simplex.Proposal, callCount int) []simplex.Proposal) *network {
	hasBegun := false
	var last simplex.Proposal
	n := newNetwork(t, seed, networkOptions{
		size: makeSize(nodeCount), faultyCount: 1, hasLinkState: true,
		configure: func(parameters *protocol.Parameters) { parameters.WindowTransactions = 32 * 64 },
		startFaulty: func(env node.Env, config Config) error {
			others := slices.DeleteFunc(config.Committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == env.Self() })
			callCount := 0
			node.Repeat(env, 50*time.Millisecond, func() {
				if hasBegun {
					for _, proposal := range forge(last, callCount) {
						env.Send(&proposal, others...)
					}
					callCount++
				}
			})
			_, err := Start(&claimingEnv{Env: env, hasBegun: &hasBegun, rewrite: func(node.Env, *simplex.Votes) {}}, config)
			return err
		},
	})
	n.SetLinkDelay(func(_, _ peer.ID) time.Duration { return 20 * time.Millisecond })
	n.AddObserver(func(_, _ peer.ID, message node.Message) {
		if proposal, isProposal := message.(*simplex.Proposal); isProposal && !hasBegun {
			last = *proposal
		}
	})
	getLeader := n.watchLeader()
	n.requireProgress()
	n.runLoad(20*time.Millisecond, 300*time.Millisecond)
	require.Zero(t, getLeader())
	hasBegun = true
	return n
}

// makeChild returns an empty child of parent, viewCount views after it.
func makeChild(parent *simplex.Proposal, viewCount int) simplex.Proposal {
	child := simplex.Proposal{ParentView: parent.Block.Header.View}
	header := &child.Block.Header
	*header = parent.Block.Header
	header.Parent, header.PayloadHash = header.ComputeID(), child.Block.Payload.ComputeHash()
	header.View, header.Height, header.TimeMs = header.View+protocol.View(viewCount), header.Height+1, header.TimeMs+50
	return child
}

// The times are virtual.
func TestProposalsOfAReplacedLeaderHoldNoView(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(header *protocol.BlockHeader){
		"unknown parent": func(header *protocol.BlockHeader) { header.Parent[0]++ },
		"future time":    func(header *protocol.BlockHeader) { header.TimeMs += uint64(time.Hour.Milliseconds()) },
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, 2, func(t *testing.T, seed uint64) {
				n := startWithFaultyLeader(t, seed, 7-3*int(seed%2), func(last simplex.Proposal, _ int) (proposals []simplex.Proposal) {
					for offset := range 32 {
						proposals = append(proposals, makeChild(&last, offset+1))
						spoil(&proposals[offset].Block.Header)
					}
					return proposals
				})
				n.RunFor(100 * time.Millisecond)
				batch := n.submitBatch()
				require.True(t, n.RunUntil(func() bool { return n.orderedAt[batch] > 0 }, time.Second))
			})
		})
	}
}

// More batches wait than fit the window, so the leader is late with none. Its period has 124 views. The times are virtual.
func TestLeaderThatSendsOnlyOrphansIsReplacedUnderABacklog(t *testing.T) {
	t.Parallel()
	n := startWithFaultyLeader(t, 1, 31, func(last simplex.Proposal, callCount int) []simplex.Proposal {
		orphan := makeChild(&last, callCount+1)
		orphan.Block.Header.Parent[0]++
		orphan.ParentView, orphan.IsOptimistic = orphan.Block.Header.View-1, true
		return []simplex.Proposal{orphan}
	})
	for range 40 {
		n.submitBatch()
	}
	n.RunFor(200 * time.Millisecond)
	height := n.tipHeight
	require.True(t, n.RunUntil(func() bool { return n.tipHeight > height }, 2*time.Second))
}

// Node 0 signs Notarize for an unknown block in each of the next 128 views, and stops. The times are virtual.
func TestVotesOfAStoppedNodeFailNoView(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1, networkOptions{
		size: makeSize(4), faultyCount: 1, hasLinkState: true, simulation: simulation.Options{Network: healthyNetwork}, startFaulty: startWithholding,
	})
	n.requireProgress()
	faulty, message := n.machines[0], &simplex.Votes{}
	for offset := range protocol.View(128) {
		ballot := simplex.Ballot{Kind: simplex.Notarize, View: n.nodes[1].engine.GetNotarizedView() + offset + 1}
		message.Votes = []simplex.Vote{{Ballot: ballot, Signature: n.identities[faulty.ID()].VoteKey.Sign(ballot.MakeStatement(n.committee))}}
		faulty.Env().Send(message, n.committee.ListIDs(peer.Consensus)[1:]...)
	}
	n.RunFor(50 * time.Millisecond)
	faulty.Crash()
	n.RunFor(500 * time.Millisecond)
	batch := n.submitBatch()
	require.True(t, n.RunUntil(func() bool { return n.orderedAt[batch] > 0 }, time.Second))
}
