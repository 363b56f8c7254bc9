package nodedir

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

var errNoShare = errors.New("no share_key")

// shareFile is the content of EPOCH-ID.share.
type shareFile struct {
	Version  int             `json:"version"`
	ShareKey *bls.PrivateKey `json:"share_key"`
}

// LoadCommittee returns the latest epoch that the node has saved.
func (d *Directory) LoadCommittee() (*protocol.Committee, error) {
	genesis, err := d.LoadGenesis()
	if err != nil {
		return nil, err
	}
	return genesisfile.LoadEpochs(d.Path, genesis)
}

// IsExpectedIn reports whether the node is or was a member in its role, or has asked to join.
func (d *Directory) IsExpectedIn(committee *protocol.Committee) bool {
	nodeKey := d.Identity.NodeKey.Public()
	if id, isMember := committee.FindMember(nodeKey); isMember {
		return id.Role == d.Config.Role
	}
	return d.Config.Epoch > 0 || committee.HasEverIncluded(nodeKey)
}

// AddShare keeps shareKey until the node enters epoch.
func (d *Directory) AddShare(epoch uint64, shareKey *bls.PrivateKey) error {
	text, err := json.Marshal(shareFile{Version: formatVersion, ShareKey: shareKey})
	if err != nil {
		return err
	}
	return d.writeChangeFile(fmt.Sprintf("%d-%x%s", epoch, sha256.Sum256(shareKey.Public().Bytes()), shareSuffix), text)
}

// LoadIdentity returns the keys of the node in committee. A consensus node's share is in keys.json,
// or was added by AddShare.
func (d *Directory) LoadIdentity(committee *protocol.Committee) (protocol.Identity, error) {
	identity := d.Identity
	id, isMember := committee.FindMember(identity.NodeKey.Public())
	if identity.ShareKey = nil; !isMember || id.Role != peer.Consensus {
		return identity, nil
	}
	// SaveCommittee moves a share to keys.json, so that file is read last.
	addedShares := d.readChangeFiles(shareSuffix)
	stored, err := Load(d.Path)
	if err != nil {
		return identity, err
	}
	identity.ShareKey = stored.Identity.ShareKey
	// A share of another version is an error other than errNoShare, so that SaveCommittee does not delete it.
	missingErr := fmt.Errorf("%w of %s in epoch %d: the running node requests it from the others", errNoShare, id, committee.Epoch)
	for _, text := range addedShares {
		var share shareFile
		decodeErr := json.Unmarshal(text, &share)
		if share.Version > formatVersion {
			missingErr = fmt.Errorf("a %s file in %s has version %d, expected %d", shareSuffix, changesName, share.Version, formatVersion)
		} else if decodeErr == nil && isKeyPair(share.ShareKey, committee.ShareKeys[id.Index]) {
			identity.ShareKey = share.ShareKey
		}
	}
	if !isKeyPair(identity.ShareKey, committee.ShareKeys[id.Index]) {
		identity.ShareKey = nil
		return identity, fmt.Errorf("%s: %w", d.Path, missingErr)
	}
	return identity, nil
}

// SaveCommittee records the epoch of committee. It then puts the node's share of that epoch, or none,
// in keys.json, and deletes the obsolete files of changes. It is idempotent.
func (d *Directory) SaveCommittee(committee *protocol.Committee) error {
	if err := genesisfile.SaveEpochs(d.Path, committee); err != nil {
		return err
	}
	// The operator may have edited the configuration since the node started.
	stored, err := Load(d.Path)
	if err != nil {
		return err
	}
	// The epoch is written before the keys, because LoadGenesis expects the genesis share without one.
	stored.Config.Epoch = max(stored.Config.Epoch, committee.Epoch)
	if err := stored.Write(); err != nil || d.Config.Role != peer.Consensus {
		return err
	}
	if stored.Identity, err = stored.LoadIdentity(committee); err != nil && !errors.Is(err, errNoShare) {
		return err
	}
	if err := stored.Write(); err != nil {
		return err
	}
	return d.deleteObsoleteChanges(committee)
}
