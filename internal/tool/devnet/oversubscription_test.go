package devnet

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestNodeDensityLimitsThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, test := range []struct {
		coreCount, nodeCount int
		userValue, expected  string
	}{
		{1, oversubscribedNodesPerCore - 1, "", ""},
		{1, oversubscribedNodesPerCore, "", "1"},
		{1, oversubscribedNodesPerCore, "3", "3"},
		{minDenseCoreCount, minDenseCoreCount*denseNodesPerCore - 1, "", ""},
		{minDenseCoreCount, minDenseCoreCount * denseNodesPerCore, "", "2"},
		{minDenseCoreCount, minDenseCoreCount * oversubscribedNodesPerCore, "", "1"},
	} {
		runtime.GOMAXPROCS(test.coreCount)
		if t.Setenv("GOMAXPROCS", test.userValue); test.userValue == "" {
			require.NoError(t, os.Unsetenv("GOMAXPROCS"))
		}
		directory, options := prepareNetwork(t, `printf %s "$GOMAXPROCS" >"$3/max_procs"`)
		manifest, err := ReadManifest(directory)
		require.NoError(t, err)
		entry := manifest.Nodes[slices.IndexFunc(manifest.Nodes, func(entry NodeEntry) bool { return entry.Role == peer.Verifier })]
		manifest.Nodes, options.Host = slices.Repeat([]NodeEntry{entry}, test.nodeCount), entry.Host
		require.NoError(t, manifest.write(directory))
		network, err := Start(t.Context(), directory, options)
		require.NoError(t, err)
		for _, started := range network.processes {
			<-started.exited
		}
		if actual, err := os.ReadFile(filepath.Join(GetNodePath(directory, entry.Name), "max_procs")); err != nil || string(actual) != test.expected {
			t.Errorf("%+v: GOMAXPROCS=%q and error %v", test, actual, err)
		}
	}
}
