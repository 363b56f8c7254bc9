package nodedir

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// makeEpochs returns the genesis of d and one later epoch for each of reshares, with the node's share in each.
func makeEpochs(t *testing.T, d *Directory, reshares ...bool) ([]*protocol.Committee, []*bls.PrivateKey) {
	genesis, err := d.LoadGenesis()
	require.NoError(t, err)
	epochs, shares := []*protocol.Committee{genesis}, []*bls.PrivateKey{d.Identity.ShareKey}
	for index, isResharing := range reshares {
		next, share := *epochs[index], shares[index]
		next.Epoch, next.Previous, next.Transition = next.Epoch+1, epochs[index], &protocol.Transition{ChangeData: []byte{byte(index)}}
		if isResharing {
			share, next.ShareKeys = bls.NewPrivateKey([32]byte{byte(index)}), slices.Clone(next.ShareKeys)
			next.ShareKeys[0] = share.Public()
		}
		epochs, shares = append(epochs, &next), append(shares, share)
	}
	return epochs, shares
}

func requireStoredShare(t *testing.T, d *Directory, expected *bls.PrivateKey) {
	t.Helper()
	keys, err := d.readKeys()
	require.NoError(t, err)
	require.Equal(t, expected, keys.ShareKey)
}

// Each backup has the config.json of the launch, and the keys.json of one epoch.
func TestBackupOfEveryEpochKeepsItsShareUntilThatIsReplaced(t *testing.T) {
	reshares := []bool{false, true, false, true, true, false}
	for backupEpoch := range len(reshares) + 1 {
		d, _ := writeDirectory(t)
		epochs, shares := makeEpochs(t, d, reshares...)
		d.Config.GenesisHash, d.Identity.ShareKey = epochs[0].GenesisHash, shares[backupEpoch]
		require.NoError(t, d.Write())
		_, err := d.LoadCommittee()
		require.NoError(t, err)
		for epoch, committee := range epochs {
			require.NoError(t, d.SaveCommittee(committee))
			if epoch <= backupEpoch || shares[epoch] == shares[backupEpoch] {
				requireStoredShare(t, d, shares[backupEpoch])
			} else {
				requireStoredShare(t, d, nil)
			}
		}
	}
}

func TestShareOfAnEarlierEpochDoesNotReplaceALaterOne(t *testing.T) {
	d, _ := writeDirectory(t)
	epochs, shares := makeEpochs(t, d, true, true)
	d.Identity.ShareKey = shares[2]
	require.NoError(t, d.Write())
	require.NoError(t, d.AddShare(1, shares[1]))
	require.NoError(t, d.SaveCommittee(epochs[1]))
	requireStoredShare(t, d, shares[2])
	identity, err := d.LoadIdentity(epochs[1])
	require.NoError(t, err)
	require.Equal(t, shares[1], identity.ShareKey)
}

// The membership agent checks keys.json periodically, and may do so between SaveCommittee and its own entry into the epoch.
func TestCheckOfTheEndedEpochNeitherFailsNorRestoresItsShare(t *testing.T) {
	for _, hasNextShare := range []bool{true, false} {
		d, _ := writeDirectory(t)
		epochs, shares := makeEpochs(t, d, true)
		var expected *bls.PrivateKey
		if hasNextShare {
			expected = shares[1]
			require.NoError(t, d.AddShare(1, expected))
		}
		require.NoError(t, d.SaveCommittee(epochs[1]))
		require.NoError(t, d.StoreShare(epochs[0], shares[0]))
		requireStoredShare(t, d, expected)
	}
}

func TestEpochChangeRewritesNoUnchangedFile(t *testing.T) {
	for _, role := range []peer.Role{peer.Consensus, peer.Executor} {
		d, _ := writeDirectory(t)
		epochs, _ := makeEpochs(t, d, false)
		d.Config.Role = role
		const mistypedConfig = `{"state_cache_mb": 512}`
		require.NoError(t, os.WriteFile(d.ResolvePath(configName), []byte(mistypedConfig), 0o600))
		keysBefore, err := os.Stat(d.ResolvePath(keysName))
		require.NoError(t, err)

		require.NoError(t, d.SaveCommittee(epochs[1]))
		_, err = d.LoadIdentity(epochs[1])
		require.NoError(t, err)
		keysAfter, err := os.Stat(d.ResolvePath(keysName))
		require.NoError(t, err)
		require.True(t, os.SameFile(keysBefore, keysAfter))
		config, err := os.ReadFile(d.ResolvePath(configName))
		require.NoError(t, err)
		require.Equal(t, mistypedConfig, string(config))
	}
}

func TestShareWaitsInChangesWhileKeysCannotTakeIt(t *testing.T) {
	d, _ := writeDirectory(t)
	epochs, shares := makeEpochs(t, d, true, false)
	require.NoError(t, d.AddShare(1, shares[1]))
	require.NoError(t, os.WriteFile(d.ResolvePath(keysName), []byte("{"), 0o600))
	for _, committee := range epochs[1:] {
		require.NoError(t, d.SaveCommittee(committee))
		identity, err := d.LoadIdentity(committee)
		require.NoError(t, err)
		require.ErrorContains(t, d.StoreShare(committee, identity.ShareKey), "keys.json is not current")
	}
	require.NoError(t, d.Write())
	require.NoError(t, d.StoreShare(epochs[2], shares[1]))
	requireStoredShare(t, d, shares[1])
	require.Empty(t, d.readChangeFiles(shareSuffix))
}

func TestResharingUpdatesTheTargetOfALink(t *testing.T) {
	d, _ := writeDirectory(t)
	epochs, shares := makeEpochs(t, d, true)
	secrets := &Directory{Path: t.TempDir()}
	require.NoError(t, os.Rename(d.ResolvePath(keysName), secrets.ResolvePath(keysName)))
	require.NoError(t, os.Symlink(filepath.Join(secrets.Path, keysName), d.ResolvePath(keysName)))
	require.NoError(t, d.AddShare(1, shares[1]))
	require.NoError(t, d.SaveCommittee(epochs[1]))
	requireStoredShare(t, secrets, shares[1])
}

func TestCopiesOfOneSenderAreBounded(t *testing.T) {
	d, _ := writeDirectory(t)
	honestChange := []byte("change")
	require.NoError(t, d.AddCopy(1, honestChange, 11, []byte("copy")))
	for index := range 2 * maxSenderCopies {
		require.NoError(t, d.AddCopy(1, []byte{byte(index)}, 1, nil))
	}
	require.Len(t, d.readChangeFiles(copySuffix), maxSenderCopies+1)
	require.Equal(t, "copy", string(d.ReadCopy(1, protocol.MakeEndDecision(honestChange).ChangeID, 5)))
}

func TestNodeWithoutAFittingShareStartsAndGetsNoIdentity(t *testing.T) {
	d, other := writeDirectory(t)
	for _, d.Identity.ShareKey = range []*bls.PrivateKey{nil, other.ShareKey} {
		require.NoError(t, d.Write())
		committee, err := d.LoadCommittee()
		require.NoError(t, err)
		_, err = d.LoadIdentity(committee)
		require.ErrorContains(t, err, "no share_key of consensus-0 in epoch 0")
		require.ErrorContains(t, err, "remint genesis join")
	}
}
