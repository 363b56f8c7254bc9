package membership

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// encryptedShares is the stored form of the shares of a resharing, by holder.
type encryptedShares []dkg.EncryptedShare

func (s *encryptedShares) Code(c *wire.Codec) {
	c.Version("encrypted shares", 1)
	wire.List(c, (*[]dkg.EncryptedShare)(s), dkg.MaxResharingSize)
}

// shareKeeper holds the node's key share in one epoch, and the encrypted shares of the other members. From
// those a member recovers its share after it has lost the file, or has restored older keys.
type shareKeeper struct {
	logger    *slog.Logger
	directory *nodedir.Directory
	committee *protocol.Committee
	// ownIndex is -1 unless this node is a member.
	ownIndex         int
	ownShare         *bls.PrivateKey
	encrypted        encryptedShares
	hasReadEncrypted bool
	// hasSentShare holds the peers whose encrypted share was tried. Each gets one attempt.
	hasSentShare map[peer.ID]bool
}

func newShareKeeper(logger *slog.Logger, directory *nodedir.Directory, committee *protocol.Committee) *shareKeeper {
	return &shareKeeper{
		logger: logger, directory: directory, committee: committee, hasSentShare: map[peer.ID]bool{},
		ownIndex: protocol.FindKey(committee.Consensus, directory.Identity.NodeKey.Public()),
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

func (k *shareKeeper) findEncryptedShare(nodeKey eddsa.PublicKey) *dkg.EncryptedShare {
	if index := protocol.FindKey(k.committee.Consensus, nodeKey); index >= 0 && index < len(k.encrypted) {
		return &k.encrypted[index]
	}
	return nil
}

// recoverOwnShare stores the share in encrypted, if the node lacks it. A wrong one may be a dealer's fault.
func (k *shareKeeper) recoverOwnShare(sender peer.ID, encrypted *dkg.EncryptedShare) error {
	if !k.lacksOwnShare() || k.hasSentShare[sender] {
		return nil
	}
	k.hasSentShare[sender] = true
	shareKey, err := encrypted.Decrypt(k.directory.Identity.NodeKey)
	if err != nil || !bytes.Equal(shareKey.Public().Bytes(), k.committee.ShareKeys[k.ownIndex].Bytes()) {
		k.logger.Warn("a peer's copy of this node's share is invalid: if all are, approve a change with --reshare", "peer", sender.String())
		return nil
	}
	k.logger.Info("recovered the key share", "epoch", k.committee.Epoch, "peer", sender.String())
	k.ownShare = shareKey
	return k.directory.AddShare(k.committee.Epoch, shareKey)
}

// saveOutcome syncs the shares of the change with the JSON form changeData, which ends this epoch.
func (k *shareKeeper) saveOutcome(changeData []byte, outcome *dkg.Outcome) error {
	err := k.directory.AddEncryptedShares(k.committee.Epoch+1, changeData, wire.Encode((*encryptedShares)(&outcome.Shares)))
	if err != nil || outcome.OwnShare == nil {
		return err
	}
	return k.directory.AddShare(k.committee.Epoch+1, outcome.OwnShare)
}
