package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestEmptiedJoinerBeginsItsEpochOnlyAmongAtMostFJoiners(t *testing.T) {
	size := devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 4, Executors: 1, Verifiers: 1}
	genesis, _ := devkeys.Deal(protocol.Hash{1}, size)
	joiners, identities := devkeys.Deal(protocol.Hash{2}, size)
	first, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	for joinerCount, isForbidden := range map[int]bool{1: false, 2: true} {
		next := *first
		next.Epoch, next.Previous, next.Consensus = 1, first, slices.Concat(joiners.Consensus[:joinerCount], first.Consensus[joinerCount:])
		config := Config{Committee: &next, Identity: identities[peer.ID{Role: peer.Consensus}], IsLaunchForbidden: true}
		require.Equal(t, isForbidden, isLaunchForbidden(config), "joinerCount=%d", joinerCount)
		config.IsLaunchForbidden, config.IsFirstStart = false, true
		require.False(t, isLaunchForbidden(config), "joinerCount=%d", joinerCount)
	}
}
