package sealing

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestLeaderProposesNoForgedDemotionReport(t *testing.T) {
	t.Parallel()
	n := newTestNetwork(t, networkOptions{})
	pool, weights := n.sealers[0].demotions, slices.Repeat([]int{protocol.FullWeight}, len(n.committee.Verifiers))
	weights[0] = 0
	for _, id := range n.committee.ListIDs(peer.Executor) {
		report := &protocol.DemotionReport{Flagged: protocol.EncodeWeights(weights)}
		report.Signer = protocol.NodeSignature{Index: id.Index, Signature: n.identities[id].NodeKey.Sign(n.committee.Statements().EncodeDemotion(report))}
		if id.Index == 1 {
			report.Signer.Signature[0]++
		}
		pool.handleReport(id, report)
	}
	payload := &protocol.Payload{DemotionReports: pool.listReports(n.getTip())}
	require.Len(t, payload.DemotionReports, len(n.committee.Executors)-1)
	require.NoError(t, n.committee.Signatures().VerifyPayload(payload))
	require.True(t, pool.faulty.hasPeer(peer.ID{Role: peer.Executor, Index: 1}))
}
