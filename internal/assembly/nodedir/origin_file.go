package nodedir

import (
	"bytes"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

// originName is a file with the inode number and the change time of epochs/, which an executor keeps once it has followed
// the running network. A restore that removes an epoch changes one of them, and so does a copy. A volume snapshot keeps both.
const originName = "origin"

// originMutex orders the writes of epochs/ and of the origin file.
var originMutex sync.Mutex

func (d *Directory) formatOrigin() ([]byte, error) {
	var status unix.Stat_t
	path := d.ResolvePath(genesisfile.EpochsName)
	if err := unix.Stat(path, &status); err != nil {
		return nil, fmt.Errorf("stat %s: %w", path, err)
	}
	return fmt.Appendf(nil, "%d %d\n", status.Ino, status.Ctim.Nano()), nil
}

// WriteOriginFile records that this directory knows the latest epoch.
func (d *Directory) WriteOriginFile() error {
	originMutex.Lock()
	defer originMutex.Unlock()
	if err := os.MkdirAll(d.ResolvePath(genesisfile.EpochsName), 0o777); err != nil {
		return err
	}
	return d.writeOrigin()
}

func (d *Directory) writeOrigin() error {
	origin, err := d.formatOrigin()
	if err != nil {
		return err
	}
	return fileio.WriteAtomically(d.ResolvePath(originName), origin, 0o644)
}

// saveEpochs keeps a valid origin file valid. After a crash between its writes, the directory counts as restored until WriteOriginFile.
func (d *Directory) saveEpochs(committee *protocol.Committee) error {
	originMutex.Lock()
	defer originMutex.Unlock()
	wasValid := !d.MayBeRestored()
	if err := genesisfile.SaveEpochs(d.Path, committee); err != nil {
		return err
	}
	if wasValid && d.MayBeRestored() {
		return d.writeOrigin()
	}
	return nil
}

// MayBeRestored returns false only if WriteOriginFile has run in this very directory, whose epochs/ then lacks no epoch
// that the node has entered.
func (d *Directory) MayBeRestored() bool {
	expected, statErr := d.formatOrigin()
	stored, readErr := os.ReadFile(d.ResolvePath(originName))
	return statErr != nil || readErr != nil || !bytes.Equal(stored, expected)
}
