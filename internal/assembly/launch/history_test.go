package launch

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestArchiveSettingsAreChecked(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	directory := &nodedir.Directory{Path: t.TempDir(), Config: nodedir.Config{Role: peer.Gateway}}
	require.NoError(t, os.WriteFile(directory.ResolvePath("s3.json"), []byte(`{"access_key_id": "a", "secret_access_key": "b"}`), 0o600))
	for expected, archive := range map[string]nodedir.Archive{
		"expected either directory or url": {},
		"either directory or url":          {Directory: "archive", URL: "http://127.0.0.1:1/bucket"},
		"a directory does not use them":    {Directory: "archive", Region: "east"},
		"which may be emptied":             {Directory: "data/old"},
		"only on a development network":    {Directory: "archive", SegmentHeights: 8},
		"url needs the keys":               {URL: "http://127.0.0.1:1/bucket"},
		"absent.json":                      {URL: "http://127.0.0.1:1/bucket", CredentialsFile: "absent.json"},
		"url is malformed":                 {URL: "s3://bucket", CredentialsFile: "s3.json"},
		`has the bucket name ""`:           {URL: "http://127.0.0.1:1", CredentialsFile: "s3.json"},
	} {
		directory.Config.Archive = &archive
		_, err := makeHistoryConfig(t.Context(), directory, &protocol.Committee{})
		require.ErrorContains(t, err, expected)
	}
	for archive, expected := range map[*nodedir.Archive]uint64{nil: 0, {Directory: "absent"}: defaultRetainedHeights} {
		directory.Config.Archive = archive
		if history, err := makeHistoryConfig(t.Context(), directory, &protocol.Committee{}); err != nil || history.RetainedHeights != expected {
			t.Errorf("archive=%v gives RetainedHeights=%d and error %v, expected %d", archive, history.RetainedHeights, err, expected)
		}
	}
}

func TestExecutorWithoutAnArchiveKeepsEveryBlock(t *testing.T) {
	for _, testCase := range []struct {
		role     peer.Role
		archive  *nodedir.Archive
		expected uint64
	}{{peer.Executor, nil, 0}, {peer.Executor, &nodedir.Archive{Directory: t.TempDir()}, minRetainedHeights}, {peer.Gateway, nil, minRetainedHeights}} {
		directory := &nodedir.Directory{Config: nodedir.Config{Role: testCase.role, Archive: testCase.archive, RetainedHeights: minRetainedHeights}}
		if history, err := makeHistoryConfig(t.Context(), directory, &protocol.Committee{}); err != nil || history.RetainedHeights != testCase.expected {
			t.Errorf("%+v gives RetainedHeights=%d and error %v", testCase, history.RetainedHeights, err)
		}
	}
}

func TestEnvironmentSuppliesTheSessionToken(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "test-key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "test-secret")
	t.Setenv("AWS_SESSION_TOKEN", "test-token")
	credentials, err := loadCredentials("")
	require.NoError(t, err)
	require.Equal(t, "test-token", credentials.SessionToken)
}

func TestLinksDoNotHideAnArchiveInsideTheData(t *testing.T) {
	volume := t.TempDir()
	directory := &nodedir.Directory{Path: t.TempDir(), Config: nodedir.Config{Role: peer.Gateway}}
	require.NoError(t, os.Symlink(volume, directory.GetDataPath()))
	require.NoError(t, os.Symlink(directory.GetDataPath(), directory.ResolvePath("link")))
	require.NoError(t, os.Symlink(t.TempDir(), filepath.Join(volume, "outside")))
	for _, path := range []string{filepath.Join(volume, "old"), "link/old/blocks", "data/outside"} {
		directory.Config.Archive = &nodedir.Archive{Directory: path}
		_, err := makeHistoryConfig(t.Context(), directory, &protocol.Committee{})
		require.ErrorContains(t, err, "which may be emptied", path)
	}
}
