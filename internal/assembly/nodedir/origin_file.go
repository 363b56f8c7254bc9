package nodedir

import (
	"bytes"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/remint/remint/internal/fileio"
)

// originName is a file with the inode number and the change time that keys.json had when an executor last followed the
// running network. A backup lacks it, and a copy of the whole directory has another keys.json. A volume snapshot keeps both.
const originName = "origin"

func (d *Directory) formatOrigin() ([]byte, error) {
	var status unix.Stat_t
	if err := unix.Lstat(d.ResolvePath(keysName), &status); err != nil {
		return nil, fmt.Errorf("lstat %s: %w", d.ResolvePath(keysName), err)
	}
	return fmt.Appendf(nil, "%d %d\n", status.Ino, status.Ctim.Nano()), nil
}

// WriteOriginFile records that this directory knows the latest epoch.
func (d *Directory) WriteOriginFile() error {
	origin, err := d.formatOrigin()
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(d.ResolvePath(originName), origin, 0o644)
}

// MayBeRestored returns false only if WriteOriginFile has run in this very directory, whose epochs/ then lacks no epoch
// that the node has entered.
func (d *Directory) MayBeRestored() bool {
	expected, statErr := d.formatOrigin()
	stored, readErr := os.ReadFile(d.ResolvePath(originName))
	return statErr != nil || readErr != nil || !bytes.Equal(stored, expected)
}
