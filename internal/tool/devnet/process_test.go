package devnet

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/protocol/peer"
)

// prepareNetwork generates a network whose nodes run script. Their monitor answers only on paths.
func prepareNetwork(t *testing.T, script string, paths ...string) (directory string, options StartOptions) {
	monitor := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !slices.Contains(paths, request.URL.Path) {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(monitor.Close)
	directory, manifest := generateNetwork(t)
	for index := range manifest.Nodes {
		manifest.Nodes[index].Monitor = monitor.URL
	}
	require.NoError(t, manifest.write(directory))
	options = StartOptions{Executable: filepath.Join(directory, "node.sh"), Host: "a"}
	require.NoError(t, os.WriteFile(options.Executable, []byte("#!/bin/sh\n"+script), 0o700))
	return directory, options
}

func TestNodesOfOneHostStartStopAndResume(t *testing.T) {
	directory, options := prepareNetwork(t, "exec sleep 60", "/startupz", "/readyz")
	accountsPath := filepath.Join(directory, genesisfile.AccountsName)
	accounts, err := os.ReadFile(accountsPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(accountsPath))
	for range 2 {
		network, err := Start(t.Context(), directory, options)
		require.NoError(t, err)
		t.Cleanup(network.Stop)
		require.NoError(t, network.WaitUntilReady(t.Context()))
		if network.CountNodes() != 4 {
			t.Errorf("CountNodes=%d, expected the 4 of host a", network.CountNodes())
		}
		manifest, err := ReadManifest(directory)
		require.NoError(t, err)
		checkProcesses := func(isStarted bool) {
			for _, entry := range manifest.Nodes {
				if isRunning := entry.PID != 0 && syscall.Kill(entry.PID, 0) == nil; isRunning != (isStarted && entry.Host == "a") {
					t.Errorf("%+v has isRunning=%t with isStarted=%t", entry, isRunning, isStarted)
				}
			}
		}
		checkProcesses(true)
		network.Stop()
		checkProcesses(false)
	}
	if restored, err := os.ReadFile(accountsPath); err != nil || !bytes.Equal(restored, accounts) {
		t.Errorf("the restored accounts file differs; error: %v", err)
	}
}

func TestNetworkServesWhileItsGatewaysAreNotReady(t *testing.T) {
	directory, options := prepareNetwork(t, "exec sleep 60", "/startupz", "/servingz")
	options.Host = ""
	network, err := Start(t.Context(), directory, options)
	require.NoError(t, err)
	defer network.Stop()
	require.NoError(t, network.WaitUntilServing(t.Context()))
}

func TestEarlyExitReportsTheLastLogLine(t *testing.T) {
	directory, options := prepareNetwork(t, `[ -z "$5" ] && exec sleep 60; echo first; echo "invalid flag $5"; exit 3`)
	options.GetFlags = func(id peer.ID) []string {
		return map[peer.ID][]string{{Role: peer.Executor}: {"--unknown"}}[id]
	}
	network, err := Start(t.Context(), directory, options)
	require.NoError(t, err)
	defer network.Stop()
	err = network.WaitUntilReady(t.Context())
	require.ErrorContains(t, err, "executor-0 stopped (exit status 3)")
	require.ErrorContains(t, err, "ends with: invalid flag --unknown")
}

func TestStartRefusesARunningNetworkAndAnUnknownHost(t *testing.T) {
	directory, options := prepareNetwork(t, "exit 1", "/healthz")
	_, err := Start(t.Context(), directory, options)
	require.ErrorContains(t, err, "a node already answers")
	options.Host = "c"
	_, err = Start(t.Context(), directory, options)
	require.ErrorContains(t, err, `no node on host "c"`)
}
