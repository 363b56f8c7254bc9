package outage

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// The prober is in epoch 1, and the first consensus node is faulty.
func TestSealsOfRestoredNodesAreNamedOnlyInAStallAndDespiteAFaultyNode(t *testing.T) {
	committee := &protocol.Committee{Epoch: 1, Genesis: protocol.Genesis{Consensus: make([]protocol.Member, 4)}}
	expected := protocol.OutsideSeal{Height: 7, ResultID: protocol.Hash{255}}
	var invented []protocol.OutsideSeal
	for index := range 4 * protocol.MaxOutsideSeals {
		invented = append(invented, protocol.OutsideSeal{ResultID: protocol.Hash{byte(index / 4)}})
	}
	honest := report{Epoch: 1}
	p := prober{committee: committee, query: func(_ context.Context, member *protocol.Member) ([]byte, error) {
		if member == &committee.Consensus[0] {
			return json.Marshal(report{Epoch: 1, OutsideSeals: invented})
		}
		return json.Marshal(honest)
	}}
	_, seals := p.pollConsensus(t.Context())
	require.Empty(t, seals)

	honest = report{OutsideSeals: []protocol.OutsideSeal{expected}}
	_, seals = p.pollConsensus(t.Context())
	require.Equal(t, expected, seals[0])
	require.LessOrEqual(t, len(seals), protocol.MaxOutsideSeals)
}
