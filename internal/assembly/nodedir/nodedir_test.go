package nodedir

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

// writeDirectory writes the directory of consensus-0, and also returns the keys of consensus-1.
func writeDirectory(t *testing.T) (*Directory, protocol.Identity) {
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 1, ClusterSize: 4, Consensus: 4, Executors: 4, Verifiers: 4})
	genesis.Parameters, genesis.AccountCount = protocol.GetDefaultParameters(), 1
	d := &Directory{
		Path: filepath.Join(t.TempDir(), "node"), Identity: identities[peer.ID{Role: peer.Consensus}],
		Config: Config{Role: peer.Consensus, GenesisFile: genesisfile.GenesisName, Listen: "127.0.0.1:0"},
	}
	require.NoError(t, d.Write())
	require.NoError(t, genesisfile.Write(d.ResolvePath(d.Config.GenesisFile), genesis, ""))
	return d, identities[peer.ID{Role: peer.Consensus, Index: 1}]
}

func TestWrittenDirectoryLoadsAndIsPrivate(t *testing.T) {
	written, _ := writeDirectory(t)
	loaded, err := Load(written.Path)
	require.NoError(t, err)
	if !reflect.DeepEqual(loaded.Config, written.Config) || loaded.Identity.NodeKey.Public() != written.Identity.NodeKey.Public() {
		t.Errorf("loaded %+v, expected %+v", loaded, written)
	}
	_, err = loaded.LoadGenesis()
	require.NoError(t, err)
	for _, path := range []string{written.Path, written.ResolvePath(keysName)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: Stat = %v, %v, expected access for the owner only", path, info, err)
		}
	}
	require.NoError(t, os.WriteFile(written.ResolvePath(configName), []byte(`{"version": 2}`), 0o600))
	_, err = Load(written.Path)
	require.ErrorContains(t, err, "config.json has version 2")
}

func TestGenesisMustMatchTheDirectory(t *testing.T) {
	original, _ := writeDirectory(t)
	for expected, change := range map[string]func(*Directory){
		"genesis of another chain":     func(d *Directory) { d.Config.GenesisHash[0] = 1 },
		"is a development network":     func(d *Directory) { d.Network = "main" },
		"lacks the vote_key":           func(d *Directory) { d.Identity.VoteKey = nil },
		"`remint genesis join` writes": func(d *Directory) { d.Network, d.Config.GenesisFile = "main", "missing.json" },
	} {
		changed := *original
		change(&changed)
		_, err := changed.LoadGenesis()
		require.ErrorContains(t, err, expected)
	}
	require.ErrorContains(t, original.CheckNetwork("main", false), "has development keys")
	original.Network = "test"
	require.ErrorContains(t, original.CheckNetwork("main", false), `network "test", expected "main"`)
	require.NoError(t, original.CheckNetwork("test", false))
}

func TestGenesisWithoutPinnedHashNeedsProofsOfPossession(t *testing.T) {
	d, _ := writeDirectory(t)
	committee, err := d.LoadGenesis()
	require.NoError(t, err)
	genesis := committee.Genesis
	genesis.Development, genesis.Name, d.Network = false, "main", "main"
	loadGenesis := func() error {
		require.NoError(t, fileio.WriteJSON(d.ResolvePath(d.Config.GenesisFile), genesis, 0o644))
		_, err := d.LoadGenesis()
		return err
	}
	require.NoError(t, loadGenesis())
	genesis.Verifiers[1].Possession = genesis.Verifiers[0].Possession
	require.ErrorContains(t, loadGenesis(), "proof of possession of verifier-1")
}

func TestShareFileHasAVersion(t *testing.T) {
	d, other := writeDirectory(t)
	committee, err := d.LoadGenesis()
	require.NoError(t, err)
	require.NoError(t, d.AddShare(0, d.Identity.ShareKey))
	d.Identity.ShareKey = other.ShareKey
	require.NoError(t, d.Write())
	_, err = d.LoadIdentity(committee)
	require.NoError(t, err)

	names, err := os.ReadDir(d.ResolvePath(changesName))
	require.NoError(t, err)
	require.NoError(t, d.writeChangeFile(names[0].Name(), []byte(`{"version": 2, "share_key": "another encoding"}`)))
	require.ErrorContains(t, d.SaveCommittee(committee), "has version 2, expected 1")
	if shareCount := len(d.readChangeFiles(shareSuffix)); shareCount != 1 {
		t.Errorf("%d share files remain, expected 1", shareCount)
	}
}

func TestDamagedOwnerAndTransitionNameTheirRemedy(t *testing.T) {
	d, _ := writeDirectory(t)
	ownerPath, transitionPath := filepath.Join(d.GetDataPath(), ownerName), filepath.Join(d.Path, genesisfile.EpochsName, "1.bin")
	for _, path := range []string{ownerPath, transitionPath} {
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
	}
	require.ErrorContains(t, d.ClaimData(protocol.Hash{1}), ownerPath+" is damaged, delete that file")
	_, err := genesisfile.LoadEpochs(d.Path, &protocol.Committee{})
	require.ErrorContains(t, err, transitionPath)
	require.ErrorContains(t, err, "delete it")

	require.NoError(t, errors.Join(os.Remove(ownerPath), os.Remove(transitionPath)))
	require.NoError(t, d.ClaimData(protocol.Hash{1}))
	_, err = genesisfile.LoadEpochs(d.Path, &protocol.Committee{})
	require.NoError(t, err)
}

func TestDataBelongsToOneChainAndNode(t *testing.T) {
	d, other := writeDirectory(t)
	require.NoError(t, os.Mkdir(d.GetDataPath(), 0o700))
	for range 2 {
		require.NoError(t, d.ClaimData(protocol.Hash{1}))
	}
	require.ErrorContains(t, d.ClaimData(protocol.Hash{2}), "data of another chain")
	d.Identity = other
	require.ErrorContains(t, d.ClaimData(protocol.Hash{1}), "data of another node")
}
