package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire/bitmap"
)

// withholdNextBlock creates a block of one chunk that no node has finalized, and returns it.
func (n *testNetwork) withholdNextBlock() *protocol.Block {
	n.executors.honest = nil
	for _, chain := range n.chains {
		chain.isFrozen = true
	}
	n.finalizeBlock(1)
	return n.blocks[n.getTip().Height]
}

func (n *testNetwork) reportFinalizeVotes(branch ...*protocol.Block) {
	for _, sealer := range n.sealers {
		sealer.HandleFinalizeVote(branch)
	}
}

func TestFinalizeVoteReleasesShareButNoSealVote(t *testing.T) {
	t.Parallel()
	for _, isVoteFirst := range []bool{false, true} {
		n := newTestNetwork(t, networkOptions{})
		block, sealVotes := n.withholdNextBlock(), recordMessages[*sealVote](n)
		r := n.executors.getCorrect(1)
		if isVoteFirst {
			n.reportFinalizeVotes(block)
		}
		n.executors.signResult(r, 0, 1, 2, 3)
		if n.world.RunFor(200 * time.Millisecond); !isVoteFirst {
			n.reportFinalizeVotes(block)
		}
		n.world.RunFor(time.Second)
		if r.draw == nil || n.sealers[0].table.getHeight(1).findResult(r.id).approved == nil || len(*sealVotes) > 0 {
			t.Fatalf("isVoteFirst=%t: draw=%v and %d seal votes, expected a draw, approvals and 0 seal votes", isVoteFirst, r.draw, len(*sealVotes))
		}
		for _, chain := range n.chains {
			chain.isFrozen = false
		}
		n.deliverBlocks()
		n.waitUntilSealed()
	}
}

func TestFinalizeVoteReleasesNoOtherShare(t *testing.T) {
	t.Parallel()
	// Each case may alter the block before its execution, and returns the block that the nodes vote for.
	for name, prepare := range map[string]func(*testNetwork, *protocol.Block) *protocol.Block{
		"other block": func(_ *testNetwork, block *protocol.Block) *protocol.Block {
			other := *block
			other.Header.View++
			return &other
		},
		"descendant": func(n *testNetwork, _ *protocol.Block) *protocol.Block { return n.withholdNextBlock() },
		"other parent": func(_ *testNetwork, block *protocol.Block) *protocol.Block {
			block.Header.Parent[0] ^= 1
			return block
		},
		"decision": func(_ *testNetwork, block *protocol.Block) *protocol.Block {
			block.Payload.Decisions = []protocol.CertifiedDecision{{Decision: protocol.Decision{Kind: protocol.ConvictWrongResult}}}
			return block
		},
		"abstention": func(n *testNetwork, block *protocol.Block) *protocol.Block {
			for _, sealer := range n.sealers {
				sealer.Start(1, 1)
			}
			return block
		},
	} {
		n := newTestNetwork(t, networkOptions{})
		block, shares, parent := n.withholdNextBlock(), recordMessages[*protocol.DrawShare](n), n.committee.MakeGenesisResult()
		n.reportFinalizeVotes(prepare(n, block))
		n.executors.signResult(makeScriptedResult(n.committee, &parent, block, nil, 0), 0, 1, 2, 3)
		if n.world.RunFor(time.Second); len(*shares) > 0 {
			t.Errorf("%s: %d shares, expected 0", name, len(*shares))
		}
	}
}

func TestFinalizeVoteReleasesShareAboveUnfinalizedAncestors(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		parentSigners     []int
		hasParentDecision bool
		isShareExpected   bool
	}{
		"valid parent":             {[]int{0, 1}, false, true},
		"parent without a quorum":  {[]int{0}, false, false},
		"parent with any decision": {[]int{0, 1}, true, false},
	} {
		n := newTestNetwork(t, networkOptions{})
		parent, shares := n.withholdNextBlock(), recordMessages[*protocol.DrawShare](n)
		child := n.withholdNextBlock()
		if test.hasParentDecision {
			parent.Payload.Decisions = []protocol.CertifiedDecision{{}}
		}
		n.reportFinalizeVotes(parent, child)
		n.executors.signResult(n.executors.getCorrect(1), test.parentSigners...)
		n.executors.signResult(n.executors.getCorrect(2), 0, 1)
		n.world.RunFor(time.Second)
		require.Equal(t, test.isShareExpected, len(*shares) > 0, name)
		for _, share := range *shares {
			require.EqualValues(t, 2, share.message.Height, "%s: the parent has no Finalize vote of its own", name)
		}
	}
}

func TestEarlyShareNeedsValidResultAndUnspentAttempts(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	block, parent := n.withholdNextBlock(), n.committee.MakeGenesisResult()
	shares := recordMessages[*protocol.DrawShare](n)
	n.reportFinalizeVotes(block)
	malformed, first, second := n.executors.makeResult(1, 1), n.executors.makeResult(1, 2), n.executors.makeResult(1, 3)
	malformed.result.Header.Demoted = bitmap.New(1)
	malformed.id = malformed.result.Header.ComputeID()
	for _, r := range []*scriptedResult{malformed, makeScriptedResult(n.committee, &parent, block, bitmap.New(1), 0), first, second} {
		// Exactly f+1 executors sign, so one share spends every attempt.
		n.executors.signResult(r, 0, 1)
		n.world.RunFor(200 * time.Millisecond)
	}
	for _, share := range *shares {
		if share.message.ResultID != first.id {
			t.Fatalf("%s shared for result %s, expected only %s", share.sender, share.message.ResultID, first.id)
		}
	}
	if len(*shares) == 0 {
		t.Fatalf("result %s received no share", first.id)
	}
}
