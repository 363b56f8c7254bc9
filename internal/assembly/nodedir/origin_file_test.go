package nodedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheDirectoryThatWroteTheOriginFileIsNotRestored(t *testing.T) {
	original, copied := &Directory{Path: t.TempDir()}, &Directory{Path: t.TempDir()}
	require.NoError(t, os.WriteFile(original.ResolvePath(keysName), nil, 0o600))
	require.True(t, original.MayBeRestored())
	require.NoError(t, original.WriteOriginFile())
	require.False(t, original.MayBeRestored())

	require.NoError(t, os.CopyFS(copied.Path, os.DirFS(original.Path)))
	require.True(t, copied.MayBeRestored())
	renamed := &Directory{Path: filepath.Join(t.TempDir(), "renamed")}
	require.NoError(t, os.Rename(original.Path, renamed.Path))
	require.False(t, renamed.MayBeRestored())
}
