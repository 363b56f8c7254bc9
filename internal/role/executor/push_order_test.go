package executor

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestSlowestVerifierGetsItsChunksFirst(t *testing.T) {
	n := newSupplyNetwork(t)
	slowest := len(n.reports) - 1
	n.reports[slowest].SustainedByteTimeNs = 1
	for _, executor := range n.nodes[1:] {
		executor.Crash()
	}
	n.runFor(time.Second)
	n.drawBlock()
	var recipients []int
	for _, sent := range n.sent {
		if _, isPush := sent.message.(*protocol.ChunkPush); isPush {
			recipients = append(recipients, sent.to.Index)
		}
	}
	recipients = slices.Compact(recipients)
	require.Greater(t, len(recipients), 1)
	require.Equal(t, slowest, recipients[0])
	require.NotContains(t, recipients[1:], slowest)
}
