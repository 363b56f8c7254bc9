package fileio

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWalkFollowsLinksAndReportsBrokenOnes(t *testing.T) {
	directory, volume, root := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "root")
	require.NoError(t, os.Mkdir(filepath.Join(volume, "lost+found"), 0o700))
	for _, name := range []string{"file", "lost+found/file"} {
		require.NoError(t, os.WriteFile(filepath.Join(volume, name), nil, 0o600))
	}
	for link, target := range map[string]string{root: directory, directory + "/moved": volume, volume + "/cycle": directory, directory + "/broken": "absent"} {
		require.NoError(t, os.Symlink(target, link))
	}
	errs := map[string]error{}
	require.NoError(t, WalkFiles(root, func(path string, err error) error {
		errs[path] = err
		return nil
	}))
	require.Len(t, errs, 2)
	require.Contains(t, errs, root+"/moved/file")
	require.NoError(t, errs[root+"/moved/file"])
	require.ErrorIs(t, errs[root+"/broken"], ErrBrokenLink)
	require.NotErrorIs(t, errs[root+"/broken"], fs.ErrNotExist)
	require.ErrorIs(t, CheckLinks(root+"/broken/a/b"), ErrBrokenLink)
	require.NoError(t, CheckLinks(root+"/moved/a/b"))
}

func TestParentOfALinkIsThatOfItsTarget(t *testing.T) {
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	link, volume := filepath.Join(root, "link"), filepath.Join(root, "volume")
	require.NoError(t, os.MkdirAll(filepath.Join(volume, "project"), 0o700))
	require.NoError(t, os.Symlink(filepath.Join(volume, "project"), link))
	require.NoError(t, os.WriteFile(filepath.Join(volume, "present"), nil, 0o600))
	t.Chdir(link)
	for _, name := range []string{"present", "absent", "absent/child"} {
		for _, path := range []string{"../" + name, link + "/../" + name} {
			resolved, err := ResolveLinks(path)
			require.NoError(t, err)
			require.Equal(t, filepath.Join(volume, name), resolved, "path=%s", path)
		}
	}
	_, err = ResolveLinks("../absent/../present")
	require.ErrorIs(t, err, fs.ErrNotExist)
}
