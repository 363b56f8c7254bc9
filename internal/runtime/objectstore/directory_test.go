package objectstore

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriteRemovesOnlyAbandonedTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	for name, age := range map[string]time.Duration{".abandoned": 2 * abandonedFileAge, ".active": 0, "object": 2 * abandonedFileAge} {
		path := filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, nil, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	}
	require.NoError(t, Directory(directory).WriteObject("new", writeText))
	require.NoFileExists(t, filepath.Join(directory, ".abandoned"))
	require.FileExists(t, filepath.Join(directory, ".active"))
	require.FileExists(t, filepath.Join(directory, "object"))
}
