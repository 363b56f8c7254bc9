package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// Nodes 0 and 1 forget their part of a void certificate that no block holds yet. With the vote of node 3,
// theirs would seal the result that the void supersedes.
func TestRecoveredHeightIsSealedOnlyAfterItIsKept(t *testing.T) {
	t.Parallel()
	n := splitVotes(t, 3)
	for index := range 2 {
		n.abstentions[index] = 2
		n.nodes[index].RestartWithEmptyDisk()
	}
	n.world.RunFor(5 * time.Second)
	n.expectSealedHeight(0)
	require.ErrorContains(t, n.sealers[0].CheckVoting(), "abstaining from sealing through height 2")
	n.runBlocksUntil("the seal of height 2", 0, func(chainState *protocol.ChainState) bool { return chainState.SealedHeight >= 2 })
	expectSet(t, "Voided", n.records[1].Approved.Result.Header.Voided, 1)
	require.NoError(t, n.sealers[0].CheckVoting())
}

func TestAbstainingNodeAttestsOnlyAfterMoreThanFOthers(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{intactNodeCount: 1})
	n.executors.honest = nil
	n.runBlocks(1, 1)
	n.abstentions[0] = 1
	n.nodes[0].RestartWithEmptyDisk()
	for index, expected := range []bool{false, true} {
		for _, recipient := range []int{index + 1, 0} {
			n.reportMissing(1, 0, recipient)
			n.world.RunFor(3 * time.Second)
		}
		actual := n.sealers[0].table.commitments.GetAttested(1).Has(0)
		if actual != expected {
			t.Fatalf("attested=%t after %d attestations, expected %t", actual, index+1, expected)
		}
	}
}
