package nodedir

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"sync"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
)

var (
	errNoShare   = errors.New("no share_key")
	errStaleKeys = errors.New(keysName + " is not current")
)

// sharesMutex orders the moves of shares from changes/ to keys.json, and the reads of both.
var sharesMutex sync.Mutex

// shareFile is the content of EPOCH-ID.share.
type shareFile struct {
	Version  int             `json:"version"`
	ShareKey *bls.PrivateKey `json:"share_key"`
}

func computeShareID(shareKey *bls.PublicKey) string {
	return fmt.Sprintf("%x", sha256.Sum256(shareKey.Bytes()))
}

// AddShare keeps shareKey until keys.json has it, or until a later epoch has replaced it.
func (d *Directory) AddShare(epoch uint64, shareKey *bls.PrivateKey) error {
	text, err := json.Marshal(shareFile{Version: formatVersion, ShareKey: shareKey})
	if err != nil {
		return err
	}
	return d.writeChangeFile(fmt.Sprintf("%d-%s%s", epoch, computeShareID(shareKey.Public()), shareSuffix), text)
}

// isShareOf reports whether shareKey is this node's in the epoch of committee.
func (d *Directory) isShareOf(committee *protocol.Committee, shareKey *bls.PrivateKey) bool {
	index := protocol.FindKey(committee.Consensus, d.Identity.NodeKey.Public())
	return index >= 0 && isKeyPair(shareKey, committee.ShareKeys[index])
}

// LoadIdentity returns the keys of the node in committee. A consensus node's share is in keys.json,
// or was added by AddShare.
func (d *Directory) LoadIdentity(committee *protocol.Committee) (protocol.Identity, error) {
	identity := d.Identity
	index := protocol.FindKey(committee.Consensus, identity.NodeKey.Public())
	if identity.ShareKey = nil; index < 0 {
		return identity, nil
	}
	sharesMutex.Lock()
	defer sharesMutex.Unlock()
	keys, _ := d.readKeys() // StoreShare reports the error.
	candidates := []*bls.PrivateKey{keys.ShareKey, d.Identity.ShareKey}
	remedy := "the running node requests it from the others"
	if committee.FindLatestResharing() == nil {
		remedy = "unless a later epoch has a resharing, run `remint genesis join` or restore " + keysName
	}
	missingErr := fmt.Errorf("%w of consensus-%d in epoch %d: %s", errNoShare, index, committee.Epoch, remedy)
	for _, text := range d.readChangeFiles(shareSuffix) {
		var share shareFile
		decodeErr := json.Unmarshal(text, &share)
		if share.Version > formatVersion {
			// This is not errNoShare, so that SaveCommittee does not delete the file.
			missingErr = fmt.Errorf("a %s file in %s has version %d, expected %d", shareSuffix, changesName, share.Version, formatVersion)
		} else if decodeErr == nil {
			candidates = append(candidates, share.ShareKey)
		}
	}
	for _, shareKey := range candidates {
		if d.isShareOf(committee, shareKey) {
			identity.ShareKey = shareKey
			return identity, nil
		}
	}
	return identity, fmt.Errorf("%s: %w", d.Path, missingErr)
}

// StoreShare puts shareKey, the node's share in committee or nil, in keys.json, and deletes the obsolete files of changes.
// The share stays in changes/ while keys.json lacks it. It does nothing once the next epoch is saved, which precedes the caller's
// notice of that epoch.
func (d *Directory) StoreShare(committee *protocol.Committee, shareKey *bls.PrivateKey) error {
	sharesMutex.Lock()
	defer sharesMutex.Unlock()
	if genesisfile.HasEpoch(d.Path, committee.Epoch+1) {
		return nil
	}
	keysErr, keptShareID := d.replaceShare(committee, shareKey), ""
	if index := protocol.FindKey(committee.Consensus, d.Identity.NodeKey.Public()); index >= 0 && (keysErr != nil || shareKey == nil) {
		keptShareID = computeShareID(committee.ShareKeys[index])
	}
	if err := d.deleteObsoleteChanges(committee, keptShareID); err != nil || keysErr == nil {
		return err
	}
	return fmt.Errorf("%w in epoch %d, whose share_key is in %s/*%s: %w", errStaleKeys, committee.Epoch, changesName, shareSuffix, keysErr)
}

// replaceShare erases only a share that an epoch before committee proves obsolete. A restored node passes through
// epochs that precede its share.
func (d *Directory) replaceShare(committee *protocol.Committee, shareKey *bls.PrivateKey) error {
	keys, err := d.readKeys()
	if err != nil {
		return err
	}
	if keys.NodeSeed != d.Identity.NodeKey.Seed() {
		return errors.New("it has the node_seed of another node")
	}
	if d.isShareOf(committee, keys.ShareKey) || keys.ShareKey == nil && shareKey == nil {
		return nil
	}
	isReplaceable := keys.ShareKey == nil
	for earlier := committee.Previous; earlier != nil && !isReplaceable; earlier = earlier.Previous {
		isReplaceable = d.isShareOf(earlier, keys.ShareKey)
	}
	switch {
	case isReplaceable:
		keys.ShareKey = shareKey
		return updateFile(d.ResolvePath(keysName), keys)
	case shareKey == nil:
		return nil
	default:
		return errors.New("its share_key is of no epoch that the node knows")
	}
}
