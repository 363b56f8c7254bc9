package nodedir

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const ownerName = "owner.json"

// dataOwner is the content of data/owner.json.
type dataOwner struct {
	Version     int             `json:"version"`
	GenesisHash protocol.Hash   `json:"genesis_hash"`
	NodeKey     eddsa.PublicKey `json:"node_key"`
}

// CheckNetwork checks that the keys were made for the network with name. Development keys fit
// exactly the development networks.
func (d *Directory) CheckNetwork(name string, isDevelopment bool) error {
	switch {
	case isDevelopment && d.Network != "":
		return fmt.Errorf("%s has keys for network %q, but %q is a development network", d.Path, d.Network, name)
	case !isDevelopment && d.Network == "":
		return fmt.Errorf("%s has development keys, which network %q does not accept: make keys with `remint keygen`", d.Path, name)
	case !isDevelopment && d.Network != name:
		return fmt.Errorf("%s has keys for network %q, expected %q", d.Path, d.Network, name)
	}
	return nil
}

// LoadGenesis reads the genesis file, and checks that it is the chain of this node and has its BLS keys.
func (d *Directory) LoadGenesis() (*protocol.Committee, error) {
	committee, err := genesisfile.Load(d.ResolvePath(d.Config.GenesisFile))
	if errors.Is(err, fs.ErrNotExist) && d.Network != "" {
		return nil, fmt.Errorf("%w; `remint genesis join` writes it", err)
	} else if err != nil {
		return nil, err
	}
	return committee, d.checkGenesis(committee)
}

func (d *Directory) checkGenesis(committee *protocol.Committee) error {
	if err := d.CheckNetwork(committee.Name, committee.Development); err != nil {
		return err
	}
	if expected := d.Config.GenesisHash; expected != (protocol.Hash{}) && expected != committee.GenesisHash {
		return fmt.Errorf("%s has hash %s, but %s has genesis_hash=%s: it is the genesis of another chain",
			d.ResolvePath(d.Config.GenesisFile), committee.GenesisHash, configName, expected)
	}
	// A node gets its genesis_hash from a command that has verified the proofs, and development keys are public.
	if d.Config.GenesisHash == (protocol.Hash{}) && !committee.Development {
		if err := committee.Signatures().VerifyPossessions(); err != nil {
			return fmt.Errorf("%s: %w", d.ResolvePath(d.Config.GenesisFile), err)
		}
	}
	for index, member := range committee.GetMembers(d.Config.Role) {
		if member.NodeKey != d.Identity.NodeKey.Public() {
			continue
		}
		// The share may be that of a resharing, or erased by one. LoadIdentity checks it in each epoch.
		if !isKeyPair(d.Identity.VoteKey, member.VoteKey) {
			return fmt.Errorf("%s lacks the vote_key of %s in the genesis: restore the file",
				d.ResolvePath(keysName), peer.ID{Role: d.Config.Role, Index: index})
		}
	}
	return nil
}

func isKeyPair(private *bls.PrivateKey, public *bls.PublicKey) bool {
	return public == nil || private != nil && bytes.Equal(private.Public().Bytes(), public.Bytes())
}

// ClaimData records the chain and the node in a new data directory, and refuses the data of another
// chain or node. The caller has created and locked the data directory.
func (d *Directory) ClaimData(genesisHash protocol.Hash) error {
	expected := dataOwner{Version: formatVersion, GenesisHash: genesisHash, NodeKey: d.Identity.NodeKey.Public()}
	var owner dataOwner
	path := filepath.Join(d.GetDataPath(), ownerName)
	err := fileio.ReadJSON(path, &owner)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fileio.WriteJSON(path, expected, 0o600)
	case err != nil:
	case owner.Version != expected.Version:
		err = fmt.Errorf("%s has version %d, expected %d", path, owner.Version, expected.Version)
	case owner.GenesisHash != expected.GenesisHash:
		err = fmt.Errorf("%s holds the data of another chain: its genesis is %s, and this node's is %s", d.GetDataPath(), owner.GenesisHash, genesisHash)
	case owner.NodeKey != expected.NodeKey:
		err = fmt.Errorf("%s holds the data of another node: its node key is %s, and this node's is %s", d.GetDataPath(), owner.NodeKey, expected.NodeKey)
	default:
		return nil
	}
	return fmt.Errorf("%w; if this node wrote the data and only %s is damaged, delete that file, and otherwise move the data away", err, path)
}
