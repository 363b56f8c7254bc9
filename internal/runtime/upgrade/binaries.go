// Package upgrade replaces a node's process with a binary that its operator has staged, at the epoch that
// requires that binary. docs/membership.md has the procedure.
//
// A node's directory has up to two binaries. The staged one waits for its epoch, and then becomes the active
// one. An older binary that starts on the directory executes the active one, so no service file changes.
// No binary is announced or executed before it has passed a trial.
package upgrade

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/logqueue"
)

const (
	stagedName = "remint.staged"
	activeName = "remint.active"
	// maxConcurrentTrials bounds the processes of one StageBinary.
	maxConcurrentTrials = 4
)

// StageBinary copies the binary at binaryPath into each of the node directories, and returns its versions. It copies
// nothing unless the binary passes a trial for each. Directories on one file system share one copy.
func StageBinary(ctx context.Context, binaryPath string, directories []string) (protocol.Versions, error) {
	versions, err := probeVersions(ctx, binaryPath)
	if err != nil {
		return versions, err
	}
	trials, trialContext := errgroup.WithContext(ctx)
	trials.SetLimit(maxConcurrentTrials)
	for _, directory := range directories {
		trials.Go(func() error {
			return runTrial(trialContext, binaryPath, directory, []string{"node", "--dir", directory})
		})
	}
	err = trials.Wait()
	for index := 0; index < len(directories) && err == nil; index++ {
		path := filepath.Join(directories[index], stagedName)
		if index == 0 || linkFile(filepath.Join(directories[0], stagedName), path) != nil {
			err = copyExecutable(binaryPath, path)
		}
	}
	return versions, err
}

func copyExecutable(sourcePath, targetPath string) error {
	source, err := os.Open(sourcePath)
	if err != nil {
		return err
	}
	defer source.Close()
	return fileio.StreamAtomically(targetPath, 0o755, func(target io.Writer) error {
		_, err := io.Copy(target, source)
		return err
	})
}

// linkFile durably replaces targetPath with a hard link to sourcePath.
func linkFile(sourcePath, targetPath string) error {
	temporaryPath := targetPath + ".link"
	defer os.Remove(temporaryPath)
	if err := os.Link(sourcePath, temporaryPath); err != nil {
		return err
	}
	return renameDurably(temporaryPath, targetPath)
}

func renameDurably(oldPath, newPath string) error {
	if err := os.Rename(oldPath, newPath); err != nil {
		return err
	}
	return fileio.SyncDirectory(filepath.Dir(newPath))
}

// replaceProcess keeps the process ID, the arguments and the environment. It closes no store: to the node's
// data it is a crash, from which every role recovers, and an orderly stop would lengthen the pause.
func replaceProcess(path string) error {
	logqueue.Stderr.Flush()
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ()))
}
