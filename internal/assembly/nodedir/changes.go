package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

// The name of each file in changesName begins with the epoch that it prepares.
const (
	changesName = "changes"
	// EPOCH-approved.proposal is the proposal that the operator approves.
	approvalSuffix = "-approved.proposal"
	// EPOCH-ID.json is a complete change for which the node votes.
	changeSuffix = ".json"
	// EPOCH-ID.encrypted has the shares of all holders in a change, and EPOCH-HASH.share a share of this node.
	encryptedSuffix = ".encrypted"
	shareSuffix     = ".share"
	// EPOCH-ID-SENDER.copy is an executor's copy of a change for which a consensus node is about to vote.
	copySuffix = ".copy"
)

func makeChangeName(epoch uint64, changeData []byte, suffix string) string {
	return fmt.Sprintf("%d-%s%s", epoch, protocol.MakeEndDecision(changeData).ChangeID, suffix)
}

func (d *Directory) getChangePath(name string) string {
	return filepath.Join(d.Path, changesName, name)
}

func (d *Directory) writeChangeFile(name string, content []byte) error {
	if err := os.MkdirAll(d.ResolvePath(changesName), 0o700); err != nil {
		return err
	}
	return errors.Join(fileio.WriteAtomically(d.getChangePath(name), content, 0o600), fileio.SyncDirectory(d.Path))
}

// readChangeFiles returns the content of the readable files with suffix. It is safe for concurrent use.
func (d *Directory) readChangeFiles(suffix string) (contents [][]byte) {
	entries, _ := os.ReadDir(d.ResolvePath(changesName)) // The directory exists only after a change.
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), suffix) {
			continue
		}
		if content, err := os.ReadFile(d.getChangePath(entry.Name())); err == nil {
			contents = append(contents, content)
		}
	}
	return contents
}

// WriteApproval makes the proposal with the JSON form proposalData the only one that the operator approves
// to start epoch.
func (d *Directory) WriteApproval(epoch uint64, proposalData []byte) error {
	return d.writeChangeFile(fmt.Sprint(epoch, approvalSuffix), proposalData)
}

// ReadApproval returns the argument of WriteApproval, or an error that wraps fs.ErrNotExist.
func (d *Directory) ReadApproval(epoch uint64) ([]byte, error) {
	return os.ReadFile(d.getChangePath(fmt.Sprint(epoch, approvalSuffix)))
}

// DeleteApproval undoes WriteApproval, or returns an error that wraps fs.ErrNotExist.
func (d *Directory) DeleteApproval(epoch uint64) error {
	if err := os.Remove(d.getChangePath(fmt.Sprint(epoch, approvalSuffix))); err != nil {
		return err
	}
	return fileio.SyncDirectory(d.ResolvePath(changesName))
}

// AddChange makes the consensus node vote for the change that starts epoch.
func (d *Directory) AddChange(epoch uint64, changeData []byte) error {
	return d.writeChangeFile(makeChangeName(epoch, changeData, changeSuffix), changeData)
}

// ListChanges returns the JSON form of each change from AddChange. It is safe for concurrent use.
func (d *Directory) ListChanges() [][]byte { return d.readChangeFiles(changeSuffix) }

// AddEncryptedShares stores the shares of the change that starts epoch. If that change takes effect, they
// are kept until the next resharing.
func (d *Directory) AddEncryptedShares(epoch uint64, changeData, shares []byte) error {
	return d.writeChangeFile(makeChangeName(epoch, changeData, encryptedSuffix), shares)
}

// ReadEncryptedShares returns the shares that committee uses, or an error that wraps fs.ErrNotExist.
func (d *Directory) ReadEncryptedShares(committee *protocol.Committee) ([]byte, error) {
	if name := findResharingName(committee, encryptedSuffix); name != "" {
		return os.ReadFile(d.getChangePath(name))
	}
	return nil, fs.ErrNotExist
}

// findResharingName returns the name with suffix of the latest resharing up to committee, or "" if there was none.
func findResharingName(committee *protocol.Committee, suffix string) string {
	if reshared := committee.FindLatestResharing(); reshared != nil {
		return makeChangeName(reshared.Epoch, reshared.Transition.ChangeData, suffix)
	}
	return ""
}

// deleteObsoleteChanges deletes the files up to the epoch of committee, except those of its latest resharing and those
// whose name contains keptShareID, unless that is empty.
func (d *Directory) deleteObsoleteChanges(committee *protocol.Committee, keptShareID string) error {
	entries, err := os.ReadDir(d.ResolvePath(changesName))
	encryptedName, copyPrefix := findResharingName(committee, encryptedSuffix), findResharingName(committee, "-")
	for _, entry := range entries {
		name := entry.Name()
		if name == encryptedName || copyPrefix != "" && strings.HasPrefix(name, copyPrefix) ||
			keptShareID != "" && strings.Contains(name, keptShareID) {
			continue
		}
		prefix, _, _ := strings.Cut(name, "-")
		if epoch, parseErr := strconv.ParseUint(prefix, 10, 64); parseErr == nil && epoch <= committee.Epoch {
			err = errors.Join(err, os.Remove(d.getChangePath(name)))
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
