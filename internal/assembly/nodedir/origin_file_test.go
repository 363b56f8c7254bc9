package nodedir

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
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

// waitForLaterFileTime returns once a changed file gets a later time than path has, because that clock is coarse.
func waitForLaterFileTime(t *testing.T, path string) {
	reference, err := os.Stat(path)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		probe, err := os.Stat(t.TempDir())
		return err == nil && probe.ModTime().After(reference.ModTime())
	}, time.Minute, time.Millisecond)
}

// Such a restore is that of rsync --delete, which does not touch an unchanged keys.json.
func TestRestoreInPlaceThatRemovesAnEpochIsRecognized(t *testing.T) {
	for backupEpoch := range 2 {
		d, _ := writeDirectory(t)
		epochs, _ := makeEpochs(t, d, false, false)
		d.Config.Role = peer.Executor
		require.NoError(t, d.WriteOriginFile())
		require.NoError(t, d.SaveCommittee(epochs[backupEpoch]))
		backup, err := os.ReadFile(d.ResolvePath(originName))
		require.NoError(t, err)
		waitForLaterFileTime(t, d.ResolvePath(originName))

		require.NoError(t, d.SaveCommittee(epochs[backupEpoch+1]))
		require.False(t, d.MayBeRestored(), "after a new epoch, with backupEpoch=%d", backupEpoch)
		paths, err := filepath.Glob(d.ResolvePath("epochs/*.bin"))
		require.NoError(t, err)
		require.NoError(t, os.Remove(paths[backupEpoch]))
		require.NoError(t, os.WriteFile(d.ResolvePath(originName), backup, 0o644))
		require.True(t, d.MayBeRestored(), "after the restore, with backupEpoch=%d", backupEpoch)
		require.NoError(t, d.SaveCommittee(epochs[backupEpoch+1]))
		require.True(t, d.MayBeRestored(), "after learning an epoch that may have ended too, with backupEpoch=%d", backupEpoch)
	}
}
