package ceremony

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

func TestDefaultClusterSizeFitsTheRemainingCollectors(t *testing.T) {
	for clusterCount, expected := range map[int]int{1: 4, 2: 5} {
		size := devkeys.Size{Clusters: clusterCount, ClusterSize: 5, Consensus: 4, Executors: 4, Verifiers: 4}
		genesis, _ := devkeys.Deal(protocol.Hash{1}, size)
		genesis.StateRoot = protocol.Hash{1}
		committee, err := protocol.NewCommittee(genesis)
		require.NoError(t, err)
		var terms ProposalTerms
		terms.Leaving = append(terms.Leaving, committee.Collectors[0].NodeKey)
		proposal, err := MakeProposal(committee, &protocol.ChainState{}, terms)
		require.NoError(t, err)
		change, err := CheckProposal(proposal, committee, &protocol.ChainState{})
		require.NoError(t, err)
		require.Equal(t, expected, change.ClusterSize)
	}
}
