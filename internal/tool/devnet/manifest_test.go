package devnet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestManifestHasAVersion(t *testing.T) {
	directory, _ := generateNetwork(t)
	readManifest := func(text string) error {
		require.NoError(t, os.WriteFile(filepath.Join(directory, manifestName), []byte(text), 0o644))
		_, err := ReadManifest(directory)
		return err
	}
	require.NoError(t, readManifest(`{"gateways": []}`))
	require.ErrorContains(t, readManifest(`{"version": 2, "sites": []}`), "cluster.json has version 2, expected 1")
}
