package nodedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

// Both files hold the number of an epoch.
const (
	// retainedName, in the data directory, has the latest epoch that was saved before that directory was emptied. It exists until
	// the members have confirmed the epoch.
	retainedName = "retained-epoch"
	// joinedName has the epoch that the operator has installed from a trusted gateway since the last start.
	joinedName = "joined"
)

func (d *Directory) getRetainedPath() string { return filepath.Join(d.GetDataPath(), retainedName) }

// readEpochFile returns 0 if path is missing, unreadable or damaged. Neither file exists for epoch 0.
func readEpochFile(path string) uint64 {
	data, readErr := os.ReadFile(path)
	epoch, err := strconv.ParseUint(strings.TrimSpace(string(data)), 10, 64)
	if readErr != nil || err != nil {
		return 0
	}
	return epoch
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, fs.ErrNotExist)
}

func (d *Directory) isDataNew() bool { return isMissing(filepath.Join(d.GetDataPath(), ownerName)) }

// HasRetainedEpochs reports whether the saved epochs have outlived the node's data and are unconfirmed. It is safe for concurrent use.
func (d *Directory) HasRetainedEpochs() bool { return d.isDataNew() || !isMissing(d.getRetainedPath()) }

// MarkRetainedEpoch returns the latest epoch up to savedEpoch that has outlived the node's data and is unconfirmed, or 0.
// A damaged file leaves all saved epochs unconfirmed. It must precede ClaimData. The caller has created and locked the data directory.
func (d *Directory) MarkRetainedEpoch(savedEpoch uint64) (uint64, error) {
	switch {
	case savedEpoch == 0 || savedEpoch == readEpochFile(d.ResolvePath(joinedName)):
		return 0, d.ConfirmEpochs()
	case d.isDataNew():
		return savedEpoch, fileio.WriteAtomically(d.getRetainedPath(), fmt.Append(nil, savedEpoch), 0o600)
	case isMissing(d.getRetainedPath()):
		return 0, nil
	}
	return min(cmp.Or(readEpochFile(d.getRetainedPath()), savedEpoch), savedEpoch), nil
}

// RemoveJoinedFile follows ClaimData, so that a join does not vouch for the epochs after the next loss of the data.
// It keeps a file without an epoch, which vouches for nothing and may be the operator's.
func (d *Directory) RemoveJoinedFile() error {
	if path := d.ResolvePath(joinedName); readEpochFile(path) > 0 {
		return removeDurably(path)
	}
	return nil
}

// ConfirmEpochs records that the saved epochs belong to the ledger of the node's data.
func (d *Directory) ConfirmEpochs() error { return removeDurably(d.getRetainedPath()) }

// DiscardEpochsAfter deletes the transitions that follow epoch. Epoch 0 needs no confirmation.
func (d *Directory) DiscardEpochsAfter(epoch uint64) error {
	if err := genesisfile.DeleteEpochsAfter(d.Path, epoch); err != nil || epoch > 0 {
		return err
	}
	return d.ConfirmEpochs()
}

// InstallTrustedEpochs saves the epochs up to that of trusted. It replaces those of another ledger only if the node has no data of them.
func (d *Directory) InstallTrustedEpochs(trusted *protocol.Committee) error {
	saved, err := d.LoadCommittee()
	if err != nil {
		return err
	}
	return d.replaceEpochs(saved, trusted)
}

func (d *Directory) replaceEpochs(saved, trusted *protocol.Committee) (err error) {
	commonEpoch, epochsPath := saved.FindCommonEpoch(trusted), d.ResolvePath(genesisfile.EpochsName)
	switch {
	case commonEpoch == saved.Epoch:
	case commonEpoch == trusted.Epoch:
		return fmt.Errorf("the gateway has epoch %d, expected at least the node's %d: use a gateway that is ready, or, "+
			"if the later epochs were given up, empty %s and delete %s", trusted.Epoch, saved.Epoch, d.GetDataPath(), epochsPath)
	case !d.HasRetainedEpochs():
		return fmt.Errorf("the node's epoch %d or the gateway's is of another ledger with this genesis: if the gateway is right, empty %s and join again",
			commonEpoch+1, d.GetDataPath())
	default:
		err = genesisfile.DeleteEpochsAfter(d.Path, commonEpoch)
	}
	if err != nil || trusted.Epoch == 0 {
		return err
	}
	if err := genesisfile.SaveEpochs(d.Path, trusted); err != nil {
		return err
	}
	return fileio.WriteAtomically(d.ResolvePath(joinedName), fmt.Append(nil, trusted.Epoch), 0o644)
}
