//go:build linux

package test

import (
	"bytes"
	"os"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// firstNodes holds f nodes of each role of a small network, and one of its two gateways.
var firstNodes = []string{"collector-0", "collector-1", "consensus-0", "executor-0", "verifier-0", "verifier-1", "gateway-0"}

// startLoadedNetwork returns a small honest network that is sealing a load.
func startLoadedNetwork(t *testing.T, flags ...string) *network {
	t.Helper()
	n := startNetwork(t, small, nil, flags...)
	n.startLoad(defaultRate)
	n.requireSealing()
	return n
}

// requireParticipation shows that firstNodes work again. It kills so many others that each
// certificate, block and receipt needs them, and waits for new results and approvals of theirs.
func (n *network) requireParticipation() {
	n.Helper()
	n.waitUntilReady(firstNodes...)
	n.waitForIncrease("remint_executor_transactions_total", "executor-0")
	n.waitForIncrease("remint_verifier_chunks_total", "verifier-0")
	// A consensus node without its disk counts against f at the heights from before its return.
	height := n.getStatus().OrderedHeight + abstentionHeightCount
	n.waitForStatus("the abstention ends", func(status networkStatus) bool { return status.SealedHeight >= height })
	n.killNodes("collector-3", "collector-4", "collector-5", "consensus-3", "executor-3", "verifier-5", "verifier-6", "gateway-1")
	n.requireSealing()
}

// abstentionHeightCount exceeds the views in which a consensus node of a small network abstains.
const abstentionHeightCount = 12

// startDevnet runs `remint devnet` on the directory of n until it is ready.
func (n *network) startDevnet(flags ...string) *process {
	n.Helper()
	logPath := n.getPath("devnet.log")
	require.NoError(n.T, os.RemoveAll(logPath))
	devnet := startProcess(n.T, newSupervisorCommand(slices.Concat([]string{"devnet", "--dir", n.directory}, genesisFlags, flags)...), logPath)
	n.waitUntil("devnet is ready", func() bool {
		log := readFile(n.T, logPath)
		if devnet.hasExited() {
			n.Fatalf("devnet exited: %s", log)
		}
		return bytes.Contains(log, []byte("ready: "))
	})
	n.readManifest()
	return devnet
}

// waitUntilAllExit waits for the nodes of a devnet, which are not children of the test.
func (n *network) waitUntilAllExit(devnet *process) {
	n.Helper()
	n.waitUntil("every node has exited", func() bool {
		return devnet.hasExited() && !slices.ContainsFunc(n.listNodes(), func(name string) bool {
			_, isRunning := n.fetchMonitorPage(name, "/healthz")
			return isRunning
		})
	})
}

func TestDevnetResumesAfterEveryNodeIsKilled(t *testing.T) {
	directory, basePort := reserveResources(t, small.slotCount)
	n := newNetwork(t, directory)
	devnet := n.startDevnet("--base-port", strconv.Itoa(basePort))
	n.startLoad(defaultRate)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGTERM} {
		n.requireSealing()
		devnet.sendSignal(signal)
		n.waitUntilAllExit(devnet)
		devnet = n.startDevnet()
	}
	n.requireSealing()
	n.checkPromisesAllowingRefusals()

	require.NoError(t, devnet.command.Process.Signal(syscall.SIGINT))
	if code := devnet.waitForExit(t); code != 0 {
		t.Errorf("devnet has exit code %d after SIGINT, expected 0", code)
	}
	n.waitUntilAllExit(devnet)
}

func TestKilledNodes(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(firstNodes...)
	n.requireSealing()
	n.waitForIncrease("remint_consensus_leader_changes_total", "consensus-1")
	n.startNodes(firstNodes...)
	n.requireParticipation()
	n.checkPromises()
}

func TestPausedNodes(t *testing.T) {
	n := startLoadedNetwork(t)
	n.signalNodes(syscall.SIGSTOP, firstNodes...)
	n.requireSealing()
	n.waitForStatus("the paused verifiers are demoted", func(status networkStatus) bool { return slices.Equal(status.DemotedVerifiers, []int{0, 1}) })
	n.signalNodes(syscall.SIGCONT, firstNodes...)
	n.waitForStatus("the verifiers are readmitted", func(status networkStatus) bool { return len(status.DemotedVerifiers) == 0 })
	n.requireParticipation()
	n.checkPromises()
}

// With intact disks, a restart of every node resumes although f of each role stay down.
func TestRestartWithoutSomeNodes(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(n.listNodes()...)
	n.startNodes(slices.DeleteFunc(n.listNodes(), func(name string) bool { return slices.Contains(firstNodes, name) })...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

func TestOutageOfWholeRole(t *testing.T) {
	for _, role := range []string{"collector", "consensus", "executor", "verifier", "gateway"} {
		t.Run(role, func(t *testing.T) {
			n := startLoadedNetwork(t)
			n.killNodes(n.listNodes(role)...)
			if role != "gateway" {
				n.waitForMetric("remint_gateway_in_flight", 2*defaultRate, n.listNodes("gateway")...)
			}
			n.startNodes(n.listNodes(role)...)
			n.requireSealing()
			n.checkPromisesAllowingRefusals()
		})
	}
}

func TestFailedWorkers(t *testing.T) {
	size := small
	size.roleCounts += " worker=4"
	n := startNetwork(t, size, nil)
	workers, executors := n.listNodes("worker"), n.listNodes("executor")
	n.startLoad(defaultRate)
	n.requireSealing()
	n.waitForIncrease("remint_worker_jobs_total", "worker-0")

	// The paused workers accept jobs, so they hold some when they are killed.
	retriedCount := n.sumMetric("remint_execution_retried_jobs_total", executors...)
	n.signalNodes(syscall.SIGSTOP, workers[:2]...)
	n.killNodes(workers[2:]...)
	n.waitForMetric("remint_execution_retried_jobs_total", retriedCount, executors...)
	n.killNodes(workers[:2]...)
	n.requireSealing()

	n.startNodes(workers...)
	n.waitForMetric("remint_worker_jobs_total", defaultRate, workers...)
	n.requireSealing()
	n.checkPromises()
}
