package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// fillBallots makes the node with index attest, at height, as many batches as open ballots at its peers.
func (n *testNetwork) fillBallots(index int, height uint64) {
	sealer := n.sealers[index]
	for batchIndex := range maxOpenedBallots {
		sealer.decisions.castVotes(sealer.disputes.attestVoid(protocol.Void{Height: height, BatchIndex: batchIndex}))
	}
	n.world.RunFor(time.Second)
	require.Len(n.t, sealer.decisions.ordered, maxOpenedBallots)
}

// Every quorum needs node 0, whose attestations only keeps can release.
func TestVoidVotesOfLaterHeightsDoNotExcludeThoseOfTheLowest(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.nodes[3].Crash()
	n.world.SetFilter(func(_, _ peer.ID, message node.Message) bool { return !isType[*protocol.ApprovalSums](message) })
	n.runBlocks(2, 2)
	n.fillBallots(0, 2)
	n.reportMissing(1, 1, 0)
	n.world.RunFor(3 * time.Second)
	n.world.SetFilter(nil)
	n.runBlocksUntil("both heights are sealed", 0, func(chainState *protocol.ChainState) bool { return chainState.SealedHeight >= 2 })
	require.Zero(t, n.records[1].Approved.Result.Header.Voided.Count())
}

func TestVoidVotesDoNotExcludeConvictions(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	n.executors.honest = nil
	n.runBlocks(2, 1)
	n.fillBallots(0, 2)
	n.nodes[3].Crash()
	conviction := protocol.Decision{Kind: protocol.ConvictWrongResult, Index: 1}
	n.sealers[0].decisions.castVote(conviction)
	n.world.RunFor(time.Second)
	require.Equal(t, 1, n.sealers[1].decisions.countVotes(conviction))
}

func TestBallotsOfOnePeerAreBounded(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	for height := range uint64(maxPendingHeights) {
		message := &decisionVotes{}
		for index := range 4 {
			message.Votes = append(message.Votes,
				decisionVote{Decision: protocol.Decision{Kind: protocol.VoidBatch, Height: height + 2, Index: index}},
				decisionVote{Decision: protocol.Decision{Kind: protocol.EndEpoch, ChangeID: protocol.Hash{byte(height), byte(index)}}})
		}
		n.sealers[0].decisions.handleVotes(n.nodes[1].ID(), message)
	}
	require.Len(t, n.sealers[0].decisions.ordered, maxOpenedBallots)
}
