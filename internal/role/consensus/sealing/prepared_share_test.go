package sealing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestPreparedShareLeavesWithTheFinalizeVoteUnlessTheNodeAbstains(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	block, shares := n.withholdNextBlock(), recordMessages[*protocol.DrawShare](n)
	for _, sealer := range n.sealers {
		sealer.HandleAccepted(block)
	}
	r := n.executors.getCorrect(1)
	n.executors.signResult(r, 0, 1, 2, 3)
	n.world.RunFor(time.Second)
	n.executors.signResult(r, 0, 1, 2, 3)
	n.world.RunFor(time.Second)
	require.Empty(t, *shares)

	n.sealers[0].Start(1, 1)
	n.reportFinalizeVotes(block)
	for index, sealer := range n.sealers {
		require.Equal(t, index > 0, sealer.table.getHeight(1).findResult(r.id).drawShare != nil, "node %d", index)
	}
}

func TestAbandonedBlocksOfAHeightHoldOneAttempt(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	block, parent := *n.withholdNextBlock(), n.committee.MakeGenesisResult()
	for range maxExecutorResults {
		block.Header.View++
		n.sealers[0].HandleAccepted(&block)
		n.executors.signResult(makeScriptedResult(n.committee, &parent, &block, nil, 0), 0, 1)
		n.world.RunFor(time.Second)
	}
	require.Equal(t, 1, n.sealers[0].table.commitments.CountUnsealedAttempts(0))
}
