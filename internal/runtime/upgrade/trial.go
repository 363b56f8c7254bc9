package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// TrialFlag makes `remint node` test itself in the directory that the flag names, and then print TrialPassed.
	// Binaries of different releases share both, so they never change.
	TrialFlag   = "trial"
	TrialPassed = "trial passed"

	// probeTimeout bounds a run of a binary that prints its versions or makes a trial.
	probeTimeout = time.Minute
	// maxErrorBytes bounds the part of a binary's standard error that an error quotes.
	maxErrorBytes = 400
)

// runBinary returns the standard output of the binary at path.
func runBinary(ctx context.Context, path string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	path, err := filepath.Abs(path) // A bare name would be searched in PATH.
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, path, arguments...)
	command.WaitDelay = time.Second
	// A trial must not accept the clients of a gateway.
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, listenerVariable+"=")
	})
	output, err := command.Output()
	exit, hasExited := errors.AsType[*exec.ExitError](err)
	if hasExited {
		err = fmt.Errorf("%w: %.*q", err, maxErrorBytes, bytes.TrimSpace(exit.Stderr))
	}
	if err != nil {
		return nil, fmt.Errorf("run `%s %s`: %w", path, strings.Join(arguments, " "), err)
	}
	return output, nil
}

// probeVersions runs the binary at path, which also shows that this machine and user can execute it.
func probeVersions(ctx context.Context, path string) (versions protocol.Versions, err error) {
	output, err := runBinary(ctx, path, "version", "--json")
	if err != nil {
		return versions, err
	}
	if json.Unmarshal(output, &versions) != nil || versions.PeerProtocol == 0 || versions.Rules == 0 {
		return protocol.Versions{},
			fmt.Errorf("`%s version --json` printed %.80q, expected peer_protocol and rules_version", path, output)
	}
	return versions, nil
}

// runTrial tests the binary at path with nodeArguments, which start the node in directory.
func runTrial(ctx context.Context, path, directory string, nodeArguments []string) error {
	// The node may be unable to write anywhere else.
	scratchPath, err := os.MkdirTemp(directory, "remint.trial-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratchPath)
	output, err := runBinary(ctx, path, append(slices.Clip(nodeArguments), "--"+TrialFlag+"="+scratchPath)...)
	if err == nil && !bytes.Contains(output, []byte(TrialPassed)) {
		return fmt.Errorf("the trial of %s printed %.80q, expected %q", path, output, TrialPassed)
	}
	return err
}
