// Package upgrade replaces a node's process with a binary that its operator has staged, at the epoch that
// requires that binary. docs/upgrades.md has the procedure.
//
// A node's directory has up to two binaries. The staged one waits for its epoch, and then becomes the active
// one. An older binary that starts on the directory executes the active one, so no service file changes.
package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

const (
	stagedName = "remint.staged"
	activeName = "remint.active"
	// probeTimeout bounds the run of a binary that only prints its versions.
	probeTimeout = time.Minute
)

// probeVersions runs the binary at path, which also shows that this machine and user can execute it.
func probeVersions(ctx context.Context, path string) (versions protocol.Versions, err error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if path, err = filepath.Abs(path); err != nil { // A bare name would be searched in PATH.
		return versions, err
	}
	output, err := exec.CommandContext(ctx, path, "version", "--json").Output()
	if err != nil {
		return versions, fmt.Errorf("run `%s version --json`: %w", path, err)
	}
	if json.Unmarshal(output, &versions) != nil || versions.PeerProtocol == 0 || versions.Rules == 0 {
		return protocol.Versions{}, fmt.Errorf("`%s version --json` printed %.80q, expected peer_protocol and rules_version", path, output)
	}
	return versions, nil
}

// StageBinary copies the binary at binaryPath into each of the node directories, and returns its versions.
// Directories on one file system share one copy.
func StageBinary(ctx context.Context, binaryPath string, directories []string) (protocol.Versions, error) {
	versions, err := probeVersions(ctx, binaryPath)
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

// ExecuteActive replaces the process with the active binary of the node directory, if that has a later
// version than this one. It must precede every read of the directory, whose formats may be later too.
func ExecuteActive(ctx context.Context, directory string) error {
	path := filepath.Join(directory, activeName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || os.Args[0] == path {
		return nil
	}
	versions, err := probeVersions(ctx, path)
	if err != nil || protocol.Implemented.Covers(versions) {
		return err
	}
	return replaceProcess(path)
}

// ExecuteStaged makes the staged binary of the node directory the active one, and replaces the process with
// it. It returns only if that fails, or if the binary does not cover required.
func ExecuteStaged(ctx context.Context, directory string, required protocol.Versions) error {
	versions, err := probeVersions(ctx, filepath.Join(directory, stagedName))
	if err == nil && !versions.Covers(required) {
		err = fmt.Errorf("the staged binary has %s", versions)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", required.CheckImplemented(), err)
	}
	return activateStaged(directory)
}

func activateStaged(directory string) error {
	path := filepath.Join(directory, activeName)
	if err := renameDurably(filepath.Join(directory, stagedName), path); err != nil {
		return err
	}
	return replaceProcess(path)
}

// replaceProcess keeps the process ID, the arguments and the environment. It closes no store: to the node's
// data it is a crash, from which every role recovers, and an orderly stop would lengthen the pause.
func replaceProcess(path string) error {
	return fmt.Errorf("execute %s: %w", path, syscall.Exec(path, append([]string{path}, os.Args[1:]...), os.Environ()))
}
