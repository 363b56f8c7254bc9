package nodedir

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestLaunchFileNamesItsEpoch(t *testing.T) {
	directory := &Directory{Path: t.TempDir(), Config: Config{Role: peer.Consensus}}
	for text, expected := range map[string]uint64{"": 0, "\n": 0, "3\n": 3} {
		require.NoError(t, os.WriteFile(directory.ResolvePath(launchName), []byte(text), 0o600))
		epoch, err := directory.ReadLaunchEpoch()
		require.NoError(t, err)
		require.Equal(t, expected, epoch)
	}
	require.NoError(t, os.WriteFile(directory.ResolvePath(launchName), []byte("yes"), 0o600))
	_, err := directory.ReadLaunchEpoch()
	require.ErrorContains(t, err, `contains "yes", expected nothing or the number of an epoch`)
	directory.Config.Role = peer.Gateway
	_, err = directory.ReadLaunchEpoch()
	require.NoError(t, err, "a gateway may have a start script of that name")
}
