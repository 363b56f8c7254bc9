//go:build linux

package test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBenchInjectsFaultsAndChecksTheLedger(t *testing.T) {
	directory, basePort := reserveResources(t, small.slotCount)
	hostsPath, resultDirectory := filepath.Join(directory, "hosts"), filepath.Join(directory, "results")
	require.NoError(t, os.WriteFile(hostsPath, []byte("127.0.0.1 collector=4 consensus=4 executor=4 verifier=4 gateway=1"), 0o600))
	runCommand(t, "bench", "--hosts", hostsPath, "--dir", directory, "--results", resultDirectory, "--base-port", strconv.Itoa(basePort),
		"--cluster-size=4", "--accounts=1000", "--work=10", "--block-interval-ms=200", "--rate=50", "--warmup=1s", "--duration=3s", "slow", "outage", "epoch")
	if check := string(readFile(t, filepath.Join(resultDirectory, "check-0.txt"))); !strings.Contains(check, "600 confirmed outcomes and 0 reads: 0 violations") {
		t.Errorf("the history check printed %q, expected 600 confirmed outcomes and no violation", check)
	}
	if audit := string(readFile(t, filepath.Join(resultDirectory, "audit.txt"))); !strings.HasPrefix(audit, "audit passed") {
		t.Errorf("the audit printed %q", audit)
	}
	if samples := decodeJSON[[]struct{ Epoch int }](t, readFile(t, filepath.Join(resultDirectory, "3-epoch-change.json"))); samples[len(samples)-1].Epoch != 1 {
		t.Errorf("the change has the samples %v, expected the last in epoch 1", samples)
	}
	stats := decodeJSON[map[string]struct {
		DownCount int `json:"down_count"`
	}](t, readFile(t, filepath.Join(resultDirectory, "2-outage-stats.json")))
	for _, role := range []string{"collector", "consensus", "executor", "verifier"} {
		if stats[role].DownCount != 1 {
			t.Errorf("%d %s nodes restarted, expected 1", stats[role].DownCount, role)
		}
	}
}

func TestBenchKeepsItsNodesAfterALateStartAndAnError(t *testing.T) {
	directory, basePort := reserveResources(t, singleGateway.slotCount)
	n := newNetwork(t, directory)
	require.NoError(t, os.WriteFile(n.getPath("hosts"), []byte("127.0.0.1 executor=4 "+singleGateway.roleCounts+"\n127.0.0.2 site=east\n"), 0o600))
	runCommand(t, slices.Concat([]string{
		"network", "generate", "--dir", directory, "--hosts", n.getPath("hosts"), "--base-port", strconv.Itoa(basePort), "--cluster-size=4",
	}, genesisFlags)...)
	n.readManifest()
	// The result file of the second scenario cannot be written.
	require.NoError(t, os.MkdirAll(n.getPath("results", "2-step-cores-127.0.0.1.json"), 0o700))
	bench := startProcess(t, newSupervisorCommand("bench", "--hosts", n.getPath("hosts"), "--dir", directory, "--results", n.getPath("results"),
		"--host=127.0.0.1", "--start-at=1", "step", "step"), n.getPath("bench.log"))
	n.waitUntil("the schedule has ended", func() bool {
		return bench.hasExited() || strings.Contains(string(readFile(t, n.getPath("bench.log"))), "keeping the nodes running")
	})
	require.False(t, bench.hasExited(), "bench exited: %s", readFile(t, n.getPath("bench.log")))
	require.FileExists(t, n.getPath("results", "1-step-cores-127.0.0.1.json"))
	n.getStatus()
	bench.sendSignal(syscall.SIGTERM)
	require.NotZero(t, bench.waitForExit(t))
}
