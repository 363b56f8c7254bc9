package nodedir

import (
	"errors"
	"io/fs"
	"os"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
)

// launchName is an empty file that a consensus node has from its first join until it has started to vote. A backup lacks it,
// which tells a restored node from a new one.
const launchName = "launch"

// CreateLaunchFile records that a consensus node has never voted. It does nothing for another role.
func (d *Directory) CreateLaunchFile() error {
	if d.Config.Role != peer.Consensus {
		return nil
	}
	return fileio.WriteAtomically(d.ResolvePath(launchName), nil, 0o644)
}

// HasLaunchFile reports whether the node has never voted, and so may begin the chain.
func (d *Directory) HasLaunchFile() bool {
	_, err := os.Stat(d.ResolvePath(launchName))
	return err == nil
}

// RemoveLaunchFile durably removes the file, if it exists.
func (d *Directory) RemoveLaunchFile() error {
	err := os.Remove(d.ResolvePath(launchName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileio.SyncDirectory(d.Path)
}
