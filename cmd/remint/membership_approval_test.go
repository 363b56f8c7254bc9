package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
)

func TestAbsentFlagAcceptsOnlyALeavingExecutor(t *testing.T) {
	genesis, _ := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 4, Executors: 4, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	require.NoError(t, err)
	change := &protocol.Change{Leaving: []eddsa.PublicKey{committee.Executors[0].NodeKey}}

	nodeKeys, err := (&approvalFlags{absentNames: []string{"executor-0", "consensus-1"}}).findAbsentKeys(committee, change)
	require.NoError(t, err)
	require.ElementsMatch(t, []eddsa.PublicKey{committee.Executors[0].NodeKey, committee.Consensus[1].NodeKey}, nodeKeys)
	_, err = (&approvalFlags{absentNames: []string{"executor-1"}}).findAbsentKeys(committee, change)
	require.ErrorContains(t, err, `absent="executor-1"`)
}
