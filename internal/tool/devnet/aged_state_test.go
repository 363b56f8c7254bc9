package devnet

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/replica"
)

func TestImportGenesisWritesOnlyTheStatesOfItsHost(t *testing.T) {
	directory, spec := t.TempDir(), makeSpec(t)
	spec.AgedEntryCount = 1000
	require.NoError(t, Generate(directory, spec))
	require.ErrorContains(t, ImportGenesis(directory, "unknown"), `no executor or gateway on host "unknown"`)
	require.NoError(t, ImportGenesis(directory, "a"))
	manifest, err := ReadManifest(directory)
	require.NoError(t, err)
	for _, entry := range manifest.Nodes {
		isImported := !isAbsent(filepath.Join(GetNodePath(directory, entry.Name), "data", replica.StateStoreName))
		require.Equal(t, entry.Role.HasState() && entry.Host == "a", isImported, entry.Name)
	}
}
