package nodedir

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeysThatOthersCanReadBecomePrivate(t *testing.T) {
	directory := &Directory{Path: t.TempDir()}
	path := directory.ResolvePath(keysName)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	for mode, expected := range map[fs.FileMode]fs.FileMode{0o600: 0o600, 0o644: 0o600, 0o440: 0o400} {
		require.NoError(t, os.Chmod(path, mode))
		wasExposed, err := directory.RestrictKeys()
		require.NoError(t, err)
		require.Equal(t, mode != expected, wasExposed)
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, expected, info.Mode())
	}
}
