package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/simulation"
)

var nextVersions = protocol.Versions{PeerProtocol: protocol.Implemented.PeerProtocol + 1, Rules: protocol.Implemented.Rules + 1}

func writeScript(t *testing.T, commands string) string {
	path := filepath.Join(t.TempDir(), "remint")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+commands), 0o700))
	return path
}

// writeBinary returns a script that prints versions and runs trialCommand for a trial. It fails the test if it replaces
// the process.
func writeBinary(t *testing.T, versions protocol.Versions, trialCommand string) string {
	return writeScript(t, fmt.Sprintf(`case "$*" in
		version*) echo '{"peer_protocol":%d,"rules_version":%d,"later_field":1}';;
		*--trial=*) %s;;
		*) exit 1;;
		esac`, versions.PeerProtocol, versions.Rules, trialCommand))
}

func stageVersions(t *testing.T, versions protocol.Versions, directories ...string) {
	staged, err := StageBinary(t.Context(), writeBinary(t, versions, "echo "+TrialPassed), directories)
	require.NoError(t, err)
	require.Equal(t, versions, staged)
}

func TestOnlyABinaryThatRunsIsStaged(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	stageVersions(t, protocol.Implemented, directories...)
	stageVersions(t, nextVersions, append(directories, directories[0])...)
	for commands, expected := range map[string]string{"exit 3": "exit status 3", "echo {}": "expected peer_protocol", "echo text": "expected peer_protocol"} {
		_, err := StageBinary(t.Context(), writeScript(t, commands), directories)
		require.ErrorContains(t, err, expected)
	}
	for trialCommand, expected := range map[string]string{"echo defect >&2; exit 2": "defect", "true": TrialPassed} {
		_, err := StageBinary(t.Context(), writeBinary(t, protocol.Implemented, trialCommand), directories)
		require.ErrorContains(t, err, expected)
	}
	for _, directory := range directories {
		versions, probeErr := probeVersions(t.Context(), filepath.Join(directory, stagedName))
		entries, err := os.ReadDir(directory)
		require.NoError(t, errors.Join(probeErr, err))
		require.Equal(t, nextVersions, versions)
		require.Len(t, entries, 1)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestStartExecutesNoInsufficientBinary(t *testing.T) {
	directory := t.TempDir()
	activePath := filepath.Join(directory, activeName)
	require.NoError(t, os.Rename(writeBinary(t, nextVersions, "echo defect >&2; exit 2"), activePath))
	require.NoError(t, ExecuteActive(t.Context(), directory))
	stageVersions(t, protocol.Implemented, directory)
	ctx, cancel := context.WithCancel(t.Context())
	var log strings.Builder
	logger := slog.New(slog.NewTextHandler(writerFunc(func(line []byte) (int, error) {
		if bytes.Contains(line, []byte("requires "+nextVersions.String())) {
			cancel()
		}
		return log.Write(line)
	}), nil))
	require.ErrorIs(t, WaitForBinary(ctx, directory, nextVersions, logger), context.Canceled)
	require.Contains(t, log.String(), "defect")
	// An installed binary with the versions of the active one takes precedence, so that a patch applies.
	require.NoError(t, os.Rename(filepath.Join(directory, stagedName), activePath))
	require.NoError(t, ExecuteActive(t.Context(), directory))
}

func TestSwitcherWaitsForARequiredAndSufficientBinary(t *testing.T) {
	directory, world, prepareErr := t.TempDir(), simulation.NewWorld(1, simulation.Options{}), errors.New("disk full")
	var announced protocol.Versions
	switcher := StartSwitcher(t.Context(), world.AddNode(peer.ID{}, nil).Env(), directory, func(staged protocol.Versions) { announced = staged })
	requireAnnounced := func(expected protocol.Versions) {
		t.Helper()
		world.RunFor(2 * pollInterval)
		require.NoError(t, world.Err())
		require.Equal(t, expected, announced)
	}
	stageVersions(t, nextVersions, directory)
	requireAnnounced(nextVersions)
	require.NoError(t, os.Chmod(filepath.Join(directory, stagedName), 0o600))
	requireAnnounced(protocol.Versions{})

	// An earlier release stages a binary without a trial.
	stageVersions(t, nextVersions, directory)
	requireAnnounced(nextVersions)
	require.NoError(t, os.Rename(writeBinary(t, nextVersions, "exit 2"), filepath.Join(directory, stagedName)))
	requireAnnounced(protocol.Versions{})

	switcher.RequireVersions(nextVersions, func() error { return prepareErr })
	withoutRules := protocol.Versions{PeerProtocol: nextVersions.PeerProtocol, Rules: protocol.Implemented.Rules}
	stageVersions(t, withoutRules, directory)
	requireAnnounced(withoutRules)
	stageVersions(t, nextVersions, directory)
	world.RunFor(2 * pollInterval)
	require.ErrorIs(t, world.Err(), prepareErr)
	require.NoFileExists(t, filepath.Join(directory, activeName))
}

func TestBinaryWithAnotherPeerProtocolIsNotExecuted(t *testing.T) {
	staged := candidate{versions: nextVersions}
	require.True(t, staged.covers(nextVersions))
	require.False(t, staged.covers(protocol.Versions{Rules: nextVersions.Rules}))
	staged.versions.PeerProtocol++
	require.False(t, staged.covers(nextVersions))
}
