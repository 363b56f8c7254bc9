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

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
)

// launchName is an empty file that a consensus node has from its first join until it has started to vote. A backup lacks it,
// which tells a restored node from a new one. An operator may also create it with the number of an epoch that has never begun.
const launchName = "launch"

// CreateLaunchFile records that a consensus node has never voted. It does nothing for another role.
func (d *Directory) CreateLaunchFile() error {
	if d.Config.Role != peer.Consensus {
		return nil
	}
	return fileio.WriteAtomically(d.ResolvePath(launchName), nil, 0o644)
}

// HasLaunchFile reports whether the node may begin the epoch of ReadLaunchEpoch.
func (d *Directory) HasLaunchFile() bool {
	_, err := os.Stat(d.ResolvePath(launchName))
	return err == nil
}

// ReadLaunchEpoch returns the number in the file, or 0 if that is empty or missing. Other roles may use its name for anything.
func (d *Directory) ReadLaunchEpoch() (uint64, error) {
	if d.Config.Role != peer.Consensus {
		return 0, nil
	}
	path := d.ResolvePath(launchName)
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	epoch, err := strconv.ParseUint(cmp.Or(strings.TrimSpace(string(data)), "0"), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s contains %.40q, expected nothing or the number of an epoch", path, data)
	}
	return epoch, nil
}

// RemoveLaunchFile durably removes the file, if it exists.
func (d *Directory) RemoveLaunchFile() error { return removeDurably(d.ResolvePath(launchName)) }

// removeDurably succeeds also if path does not exist.
func removeDurably(path string) error {
	err := os.Remove(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return fileio.SyncDirectory(filepath.Dir(path))
}
