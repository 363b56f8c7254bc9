package nodedir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/protocol"
)

// startWithEpoch does to d what the start of a node with savedEpoch does, and returns the retained epoch.
func startWithEpoch(t *testing.T, d *Directory, savedEpoch uint64) uint64 {
	t.Helper()
	require.NoError(t, os.MkdirAll(d.GetDataPath(), 0o700))
	retainedEpoch, err := d.MarkRetainedEpoch(savedEpoch)
	require.NoError(t, err)
	require.NoError(t, d.ClaimData(protocol.Hash{}))
	require.NoError(t, d.RemoveJoinedFile())
	require.Equal(t, retainedEpoch > 0, d.HasRetainedEpochs())
	return retainedEpoch
}

func TestEpochsThatOutliveTheDataStayUnconfirmedAcrossRestarts(t *testing.T) {
	d, _ := writeDirectory(t)
	epochs, _ := makeEpochs(t, d, false, false)
	require.NoError(t, d.replaceEpochs(epochs[0], epochs[2]))
	require.Zero(t, startWithEpoch(t, d, 2), "a join vouches for its epochs")
	require.Zero(t, startWithEpoch(t, d, 2))

	require.NoError(t, os.RemoveAll(d.GetDataPath()))
	require.EqualValues(t, 2, startWithEpoch(t, d, 2))
	require.EqualValues(t, 2, startWithEpoch(t, d, 3))
	require.NoError(t, d.DiscardEpochsAfter(1))
	require.NoFileExists(t, filepath.Join(d.Path, genesisfile.EpochsName, "2.bin"))
	require.EqualValues(t, 1, startWithEpoch(t, d, 1))
	require.NoError(t, d.ConfirmEpochs())
	require.Zero(t, startWithEpoch(t, d, 1))
}

func TestJoinComparesEpochsByIdentity(t *testing.T) {
	d, _ := writeDirectory(t)
	saved, _ := makeEpochs(t, d, false, false, false)
	trusted, _ := makeEpochs(t, d, false, false)
	trusted[2].Transition.Record.Approved.Result.Header.Height++
	require.NoError(t, d.replaceEpochs(saved[0], saved[3]))
	startWithEpoch(t, d, 3)
	require.ErrorContains(t, d.replaceEpochs(saved[3], trusted[1]), "the gateway has epoch 1, expected at least the node's 3")
	require.ErrorContains(t, d.replaceEpochs(saved[3], trusted[2]), "epoch 2 or the gateway's is of another ledger")

	require.NoError(t, os.RemoveAll(d.GetDataPath()))
	secondPath := filepath.Join(d.Path, genesisfile.EpochsName, "2.bin")
	savedData, err := os.ReadFile(secondPath)
	require.NoError(t, err)
	require.NoError(t, d.replaceEpochs(saved[3], trusted[2]))
	trustedData, err := os.ReadFile(secondPath)
	require.NoError(t, err)
	require.NotEqual(t, savedData, trustedData)
	require.NoFileExists(t, filepath.Join(d.Path, genesisfile.EpochsName, "3.bin"))
	require.Zero(t, startWithEpoch(t, d, 2))
}

func TestDamagedEpochFilesLeaveTheEpochsUnconfirmed(t *testing.T) {
	for _, content := range []string{"", "\x00", "0", "-1", "notes", "99999999999999999999"} {
		d, _ := writeDirectory(t)
		require.NoError(t, os.WriteFile(d.ResolvePath(joinedName), []byte(content), 0o600))
		require.EqualValues(t, 2, startWithEpoch(t, d, 2), "joined=%q", content)
		require.FileExists(t, d.ResolvePath(joinedName))

		require.NoError(t, os.WriteFile(d.getRetainedPath(), []byte(content), 0o600))
		require.EqualValues(t, 3, startWithEpoch(t, d, 3), "retained-epoch=%q", content)
		require.NoError(t, d.ConfirmEpochs())
		require.Zero(t, startWithEpoch(t, d, 3))
	}
}
