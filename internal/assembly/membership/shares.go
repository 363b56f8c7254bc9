package membership

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const keysCheckInterval = 5 * time.Second

// encryptedShares is the stored form of the shares of a resharing, by holder. A missing one is empty.
type encryptedShares []dkg.EncryptedShare

func (s *encryptedShares) Code(c *wire.Codec) {
	c.Version("encrypted shares", 1)
	wire.List(c, (*[]dkg.EncryptedShare)(s), dkg.MaxResharingSize)
}

// shareKeeper holds the node's key share in one epoch, and the encrypted shares of the other members. From
// those a member recovers its share after it has lost the file, or has restored older keys. A node that has lost them
// gets each one again from its holder, who can harm only itself with a wrong one, or from f+1 other members.
type shareKeeper struct {
	logger    *slog.Logger
	directory *nodedir.Directory
	committee *protocol.Committee
	// resharedCommittee is the first that had the shares of committee, or nil if that is the genesis.
	resharedCommittee *protocol.Committee
	// ownIndex is -1 unless this node is a member.
	ownIndex         int
	ownShare         *bls.PrivateKey
	encrypted        encryptedShares
	hasReadEncrypted bool
	// ownCopy is ownShare in encrypted form, once a peer has lacked it.
	ownCopy *dkg.EncryptedShare
	// storeErr is the reason why keys.json lacked storedShare at storedAt.
	storeErr    error
	storedShare *bls.PrivateKey
	storedAt    time.Time
	// hasSentShare holds the peers whose encrypted share was tried. Each gets one attempt.
	hasSentShare map[peer.ID]bool
	// relayedDigests holds the digest of the copy that each member has last relayed, by the indexes of its holder and of that member.
	relayedDigests map[int]map[int]protocol.Hash
}

func newShareKeeper(logger *slog.Logger, directory *nodedir.Directory, committee *protocol.Committee) *shareKeeper {
	return &shareKeeper{
		logger: logger, directory: directory, committee: committee, hasSentShare: map[peer.ID]bool{},
		relayedDigests:    map[int]map[int]protocol.Hash{},
		ownIndex:          protocol.FindKey(committee.Consensus, directory.Identity.NodeKey.Public()),
		resharedCommittee: committee.FindLatestResharing(),
	}
}

func (k *shareKeeper) lacksOwnShare() bool { return k.ownIndex >= 0 && k.ownShare == nil }

// loadShares reads the node's share until it has one, which the operator may restore, and the others' once.
func (k *shareKeeper) loadShares() {
	if k.lacksOwnShare() {
		identity, _ := k.directory.LoadIdentity(k.committee) // The supervisor logs the error.
		k.ownShare = identity.ShareKey
	}
	if k.hasReadEncrypted {
		return
	}
	k.hasReadEncrypted = true
	data, err := k.directory.ReadEncryptedShares(k.committee)
	if err == nil {
		err = wire.Decode(data, &k.encrypted)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		k.encrypted = nil
		k.logger.Warn("cannot serve the encrypted shares of other nodes", "error", err)
	}
}

// storeOwnShare puts the node's share in keys.json, which is the file that operators back up. It is repeated, because an
// operator may replace that file or make it writable.
func (k *shareKeeper) storeOwnShare(now time.Time) {
	if k.storedShare == k.ownShare && now.Sub(k.storedAt).Abs() < keysCheckInterval {
		return
	}
	k.storedShare, k.storedAt = k.ownShare, now
	err := k.directory.StoreShare(k.committee, k.ownShare)
	if err != nil && k.storeErr == nil {
		k.logger.Warn("a backup of keys.json would not restore this node", "error", err)
	}
	k.storeErr = err
}

func (k *shareKeeper) hasCopy(index int) bool {
	return index >= 0 && index < len(k.encrypted) && !k.encrypted[index].IsEmpty()
}

func (k *shareKeeper) findEncryptedShare(nodeKey eddsa.PublicKey) *dkg.EncryptedShare {
	index := protocol.FindKey(k.committee.Consensus, nodeKey)
	if !k.hasCopy(index) {
		return nil
	}
	return &k.encrypted[index]
}

// listMissingCopies returns the other members whose encrypted share this member lacks. The shares of the genesis need
// no copies, because every backup of keys.json has them.
func (k *shareKeeper) listMissingCopies() (missing bitmap.Bitmap) {
	if k.ownIndex < 0 || k.resharedCommittee == nil {
		return nil
	}
	for index := range k.committee.Consensus {
		if index != k.ownIndex && !k.hasCopy(index) {
			missing.Set(index)
		}
	}
	return missing
}

// checkCopies returns nil if keys.json restores the node's own share, and its directory those of a quorum (I15).
func (k *shareKeeper) checkCopies() error {
	missing, faultBound := k.listMissingCopies(), k.committee.GetFaultBound(peer.Consensus)
	if missing.Count() > faultBound {
		return fmt.Errorf("the encrypted key shares of the consensus nodes %v are missing, expected at most f=%d",
			slices.Collect(missing.All()), faultBound)
	}
	if k.lacksOwnShare() {
		return fmt.Errorf("the key share of epoch %d is missing", k.committee.Epoch)
	}
	return k.storeErr
}

// getOwnCopy returns nil while the node lacks its share.
func (k *shareKeeper) getOwnCopy() *dkg.EncryptedShare {
	if k.ownCopy == nil && k.ownShare != nil {
		// It fails only for a node key that is not a point, which no private key has.
		k.ownCopy, _ = dkg.EncryptShare(k.directory.Identity.NodeKey, k.ownShare)
	}
	return k.ownCopy
}

// drawCopy returns a random one of the other members' copies among missing, with its index, or nil.
func (k *shareKeeper) drawCopy(random *rand.Rand, missing bitmap.Bitmap) (int, *dkg.EncryptedShare) {
	indexes := slices.DeleteFunc(slices.Collect(missing.All()), func(index int) bool { return index == k.ownIndex || !k.hasCopy(index) })
	if len(indexes) == 0 {
		return 0, nil
	}
	index := indexes[random.IntN(len(indexes))]
	return index, &k.encrypted[index]
}

// countRelay records the copy that sender has of the share of holder, and reports whether f+1 members have sent that copy.
func (k *shareKeeper) countRelay(sender, holder int, encrypted *dkg.EncryptedShare) bool {
	if holder < 0 || holder >= len(k.committee.Consensus) || k.hasCopy(holder) {
		return false
	}
	if k.relayedDigests[holder] == nil {
		k.relayedDigests[holder] = map[int]protocol.Hash{}
	}
	digest, equalCount := protocol.Hash(sha256.Sum256(wire.Encode(encrypted))), 0
	k.relayedDigests[holder][sender] = digest
	for _, other := range k.relayedDigests[holder] {
		if other == digest {
			equalCount++
		}
	}
	return equalCount > k.committee.GetFaultBound(peer.Consensus)
}

// saveCopies syncs those of copies that the node lacks. copies holds the result of collectCopies.
func (k *shareKeeper) saveCopies(copies map[int]*dkg.EncryptedShare) error {
	updated, hasChanged := make(encryptedShares, len(k.committee.Consensus)), false
	copy(updated, k.encrypted)
	for index := range k.listMissingCopies().All() {
		if copies[index] != nil && !copies[index].IsEmpty() {
			updated[index], hasChanged = *copies[index], true
		}
	}
	if !hasChanged {
		return nil
	}
	reshared := k.resharedCommittee
	err := k.directory.AddEncryptedShares(reshared.Epoch, reshared.Transition.ChangeData, wire.Encode(&updated))
	if err == nil {
		k.encrypted = updated
	}
	return err
}

// recoverOwnShare is recoverShare with one attempt for each consensus node, which has only one copy.
func (k *shareKeeper) recoverOwnShare(sender peer.ID, encrypted *dkg.EncryptedShare) error {
	if !k.lacksOwnShare() || k.hasSentShare[sender] {
		return nil
	}
	k.hasSentShare[sender] = true
	err := k.recoverShare(sender, encrypted)
	if k.lacksOwnShare() {
		k.logger.Warn("a peer's copy of this node's share is invalid: if all are, approve a change with --reshare", "peer", sender.String())
	}
	return err
}

// recoverShare stores the share in encrypted if it is the one that the node lacks. A wrong one may be a dealer's fault.
func (k *shareKeeper) recoverShare(sender peer.ID, encrypted *dkg.EncryptedShare) error {
	shareKey, err := encrypted.Decrypt(k.directory.Identity.NodeKey)
	if isValid := err == nil && bytes.Equal(shareKey.Public().Bytes(), k.committee.ShareKeys[k.ownIndex].Bytes()); !isValid {
		return nil
	}
	k.logger.Info("recovered the key share", "epoch", k.committee.Epoch, "peer", sender.String())
	k.ownShare = shareKey
	return k.directory.AddShare(k.committee.Epoch, shareKey)
}
