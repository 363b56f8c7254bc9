package simplex

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// restartAmongAnchors returns the failure of a node with the sealed height 2, or nil. senderCount peers answer its rejoin
// with the result of makeAnchor for its blocks.
func restartAmongAnchors(t *testing.T, senderCount int, makeAnchor func(blocks []protocol.BlockHeader) anchor) error {
	f := newFixture(t)
	var blocks []protocol.BlockHeader
	for sealedHeight := range uint64(3) {
		f.RunFor(time.Duration(f.committee.Parameters.BlockIntervalMs) * time.Millisecond)
		proposal := f.makeProposal(f.engine.Chain.GetTip())
		proposal.Block.Header.ChainState.SealedHeight = sealedHeight
		f.sendProposal(proposal)
		ballot := makeNotarizeBallot(proposal)
		f.sendQuorum(ballot)
		ballot.Kind = Finalize
		f.sendQuorum(ballot)
		blocks = append(blocks, proposal.Block.Header)
	}
	f.RunFor(time.Second)
	f.reply.Anchor = makeAnchor(blocks)
	f.SetFilter(func(from, _ peer.ID, _ node.Message) bool {
		return from == f.subject.ID() || slices.Contains(f.engine.others[:senderCount], from)
	})
	f.subject.Restart()
	require.EqualValues(t, 2, f.engine.Chain.GetTip().ChainState.SealedHeight)
	f.RunFor(time.Minute)
	return f.Err()
}

func TestNodeFailsOnlyIfMoreThanFNodesHaveReplacedItsSealedBlocks(t *testing.T) {
	makeLater := func(blocks []protocol.BlockHeader) anchor { return anchor{Height: 2, TimeMs: blocks[2].TimeMs + 1} }
	require.ErrorContains(t, restartAmongAnchors(t, 2, makeLater), "another ledger with this genesis: empty its data directory")
	require.NoError(t, restartAmongAnchors(t, 1, makeLater), "f faulty nodes")
	for name, makeAnchor := range map[string]func([]protocol.BlockHeader) anchor{
		"restored nodes":              func(blocks []protocol.BlockHeader) anchor { return anchor{1, blocks[0].TimeMs, blocks[0].ComputeID()} },
		"nodes with given-up heights": func(blocks []protocol.BlockHeader) anchor { return anchor{Height: 2, TimeMs: blocks[1].TimeMs - 1} },
		"nodes that are ahead":        func(blocks []protocol.BlockHeader) anchor { return anchor{Height: 3, TimeMs: blocks[2].TimeMs + 1} },
	} {
		require.NoError(t, restartAmongAnchors(t, 3, makeAnchor), name)
	}
}
