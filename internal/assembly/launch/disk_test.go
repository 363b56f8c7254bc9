package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/fileio"
)

func TestLinkedStoreIsMeasured(t *testing.T) {
	data, volume := t.TempDir(), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(volume, "table"), make([]byte, 1000), 0o600))
	require.NoError(t, os.Symlink(volume, filepath.Join(data, "blocks")))
	registry := prometheus.NewRegistry()
	registry.MustRegister(diskCollector(data))
	families, err := registry.Gather()
	require.NoError(t, err)
	stores := families[len(families)-1]
	require.Equal(t, "remint_store_bytes", stores.GetName())
	require.EqualValues(t, 1000, stores.GetMetric()[0].GetGauge().GetValue())
}

func TestNodeDoesNotStartWithABrokenLink(t *testing.T) {
	for _, name := range []string{"data", "changes", "epochs"} {
		directory := writeGatewayDirectory(t, t.TempDir())
		require.NoError(t, os.Symlink("unmounted", directory.ResolvePath(name)))
		require.ErrorIs(t, directory.Validate(), fileio.ErrBrokenLink, name)
	}
}
