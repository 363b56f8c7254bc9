package nodedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/fileio"
	"github.com/remint/remint/internal/runtime/genesisfile"
)

const (
	// changesName holds each approved change as EPOCH-ID.json, and each new share as EPOCH-ID.share.
	changesName  = "changes"
	changeSuffix = ".json"
	shareSuffix  = ".share"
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

// writeChangeFile durably writes one file of the change with the JSON form changeData, which starts
// epoch. The name begins with the epoch, so that SaveCommittee can tell which files are obsolete.
func (d *Directory) writeChangeFile(epoch uint64, changeData []byte, suffix string, content []byte) error {
	path := d.ResolvePath(changesName)
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	name := fmt.Sprintf("%d-%s%s", epoch, protocol.MakeEndDecision(changeData).ChangeID, suffix)
	return errors.Join(fileio.WriteAtomically(filepath.Join(path, name), content, 0o600), fileio.SyncDirectory(d.Path))
}

// ApproveChange makes the consensus node vote for the change that starts epoch.
func (d *Directory) ApproveChange(epoch uint64, changeData []byte) error {
	return d.writeChangeFile(epoch, changeData, changeSuffix, changeData)
}

// AddShare keeps shareKey until the node enters epoch.
func (d *Directory) AddShare(epoch uint64, changeData []byte, shareKey *bls.PrivateKey) error {
	text, err := json.Marshal(shareFile{Version: formatVersion, ShareKey: shareKey})
	if err != nil {
		return err
	}
	return d.writeChangeFile(epoch, changeData, shareSuffix, text)
}

// readChangeFiles returns the content of the readable files with suffix. It is safe for concurrent use.
func (d *Directory) readChangeFiles(suffix string) (contents [][]byte) {
	entries, _ := os.ReadDir(d.ResolvePath(changesName)) // The directory exists only after a change.
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), suffix) {
			continue
		}
		if content, err := os.ReadFile(filepath.Join(d.ResolvePath(changesName), entry.Name())); err == nil {
			contents = append(contents, content)
		}
	}
	return contents
}

// ListChanges returns the JSON form of each approved change. It is safe for concurrent use.
func (d *Directory) ListChanges() [][]byte { return d.readChangeFiles(changeSuffix) }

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
	missingErr := fmt.Errorf("%w of %s in epoch %d: run `remint membership join`", errNoShare, id, committee.Epoch)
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
// in keys.json, and deletes the changes and shares up to that epoch. It is idempotent.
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
	entries, err := os.ReadDir(d.ResolvePath(changesName))
	for _, entry := range entries {
		prefix, _, _ := strings.Cut(entry.Name(), "-")
		if epoch, parseErr := strconv.ParseUint(prefix, 10, 64); parseErr == nil && epoch <= committee.Epoch {
			err = errors.Join(err, os.Remove(filepath.Join(d.ResolvePath(changesName), entry.Name())))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
