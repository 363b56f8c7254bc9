package upgrade

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/remint/remint/internal/protocol"
)

// retryInterval is the time after which a binary that failed is tested again, because the cause may be temporary.
const retryInterval = time.Minute

// candidate is the staged or the active binary of this process's node, with the result of its latest test.
type candidate struct {
	directory, name string

	// file is nil if the binary is absent.
	file fs.FileInfo
	// versions is zero unless the binary has passed.
	versions protocol.Versions
	testedAt time.Time
}

func (c *candidate) getPath() string { return filepath.Join(c.directory, c.name) }

// covers reports whether the binary has passed its test and has the required versions. It speaks only one peer protocol,
// which must be the required one or else that of this process.
func (c *candidate) covers(required protocol.Versions) bool {
	return c.versions.PeerProtocol == max(required.PeerProtocol, protocol.Implemented.PeerProtocol) && c.versions.Covers(required)
}

// refresh tests the binary if it has changed or a retry is due, and returns the error of that test.
func (c *candidate) refresh(ctx context.Context, now time.Time) error {
	file, err := os.Stat(c.getPath())
	if err != nil {
		c.file, c.versions = nil, protocol.Versions{}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}
	isKnown := c.file != nil && os.SameFile(file, c.file) && file.ModTime().Equal(c.file.ModTime()) &&
		file.Mode() == c.file.Mode()
	if isKnown && (c.versions != protocol.Versions{} || now.Sub(c.testedAt).Abs() < retryInterval) {
		return nil
	}
	c.file, c.versions, c.testedAt = file, protocol.Versions{}, now
	versions, err := probeVersions(ctx, c.getPath())
	if err != nil {
		return err
	}
	err = runTrial(ctx, c.getPath(), c.directory, os.Args[1:])
	if err == nil {
		c.versions = versions
	}
	return err
}

// execute makes the binary the active one, and replaces the process with it. It returns only after a failure.
func (c *candidate) execute() error {
	activePath := filepath.Join(c.directory, activeName)
	if c.name != activeName {
		err := renameDurably(c.getPath(), activePath)
		if err != nil {
			return err
		}
	}
	return replaceProcess(activePath)
}
