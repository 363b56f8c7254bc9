//go:build linux

package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

var buildNextRelease = sync.OnceValue(func() error { return compileBinary(binaryPath+"-next", "nextrelease") })

// release is a binary and the output of its `version --json`.
type release struct {
	path         string
	PeerProtocol int `json:"peer_protocol"`
	RulesVersion int `json:"rules_version"`
}

// getNextRelease returns a binary with the next peer protocol and rules version.
func getNextRelease(t *testing.T) release {
	require.NoError(t, buildNextRelease())
	current := decodeJSON[release](t, runCommand(t, "version", "--json"))
	return release{binaryPath + "-next", current.PeerProtocol + 1, current.RulesVersion + 1}
}

// upgradeReadiness is an element of upgrades in the output of `remint status`.
type upgradeReadiness struct {
	Ready bool
	Roles map[string]struct{ Missing []string }
}

func (n *network) stageBinary(path string, names ...string) {
	n.Helper()
	arguments := []string{"stage", "--binary", path}
	for _, name := range names {
		arguments = append(arguments, "--dir", n.getPath("nodes", name))
	}
	runCommand(n.T, arguments...)
}

// requireActiveBinary checks that the processes which the test started have become the active binary.
func (n *network) requireActiveBinary(names ...string) {
	n.Helper()
	for _, name := range names {
		executable, err := os.Readlink(fmt.Sprintf("/proc/%d/exe", n.running[name].command.Process.Pid))
		require.NoError(n.T, err)
		require.Equal(n.T, n.getPath("nodes", name, "remint.active"), executable)
	}
}

// waitForUpgrade waits until `remint status` lists exactly missingExecutors as not ready, and has isReady.
func (n *network) waitForUpgrade(isReady bool, missingExecutors ...string) {
	n.Helper()
	n.waitForStatus(fmt.Sprintf("ready=%t without %v", isReady, missingExecutors), func(status networkStatus) bool {
		return len(status.Upgrades) == 1 && status.Upgrades[0].Ready == isReady && slices.Equal(status.Upgrades[0].Roles["executor"].Missing, missingExecutors)
	})
}

// startDialing connects to the first gateway in a loop. The result stops that, and returns the first error.
func (n *network) startDialing() (stopDialing func() error) {
	ctx, cancel := context.WithCancel(n.Context())
	var group errgroup.Group
	group.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(pollInterval / 4) {
			connection, err := net.Dial("tcp", strings.TrimPrefix(n.Gateways[0], "http://"))
			if err != nil {
				return err
			}
			_ = connection.Close() // Nothing was sent on it.
		}
		return nil
	})
	return func() error {
		cancel()
		return group.Wait()
	}
}

func excludeNames(names []string, excluded ...string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func TestUpgradeUnderLoad(t *testing.T) {
	c := startChangingNetwork(t)
	next := getNextRelease(t)
	flags := []string{fmt.Sprint("--peer-protocol=", next.PeerProtocol), fmt.Sprint("--rules-version=", next.RulesVersion)}

	// The unstaged nodes run through the activation without the binary, and the absent ones miss it.
	unstaged, absent, absentAndUnstaged := []string{"consensus-3", "executor-3", "verifier-6"}, []string{"collector-7", "worker-0"}, "verifier-5"
	staged := excludeNames(c.listNodes(), append(unstaged, absentAndUnstaged)...)
	// A worker switches with its executor.
	punctual := excludeNames(staged, append(absent, "worker-3")...)
	c.beginChange()
	c.requireRefusal("version --json", "stage", "--binary", c.getPath("genesis.json"), "--dir", c.getPath("nodes", "verifier-0"))
	c.stageBinary(next.path, excludeNames(staged, "executor-2")...)
	c.waitForUpgrade(false, "executor-2", "executor-3")
	c.requireRefusedProposal("too few nodes have a binary", flags...)
	c.stageBinary(next.path, "executor-2")
	c.waitForUpgrade(true, "executor-3")

	c.killNodes(append(absent, absentAndUnstaged)...)
	stopDialing := c.startDialing()
	c.proposeChange(flags...)
	c.runOperatorStep("approve", "consensus-1", "consensus-3")
	c.waitForEpoch(punctual...)
	c.requireActiveBinary(punctual...)
	c.requireSealing()
	require.NoError(t, stopDialing())
	require.Contains(t, c.runOperatorStep("approve", "consensus-2"), "already taken effect")

	// Each of these starts from the path of the old binary.
	c.killNodes("gateway-1", "collector-0")
	// A crash between the saved transition and the switch leaves the binary staged.
	require.NoError(t, os.Rename(c.getPath("nodes", "collector-0", "remint.active"), c.getPath("nodes", "collector-0", "remint.staged")))
	c.startNodes(append(absent, absentAndUnstaged, "gateway-1", "collector-0")...)
	c.waitForEpoch(absent...)
	unstaged = append(unstaged, absentAndUnstaged)
	for _, name := range unstaged {
		c.waitForMetric("remint_rules_unsupported", 0, name)
		c.waitUntil(name+" logs the reason", func() bool { return c.countLogLines("signs nothing until it is upgraded", name) > 0 })
		if reason, isReady := c.fetchMonitorPage(name, "/readyz"); isReady || !strings.Contains(reason, fmt.Sprint("requires peer protocol ", next.PeerProtocol)) {
			t.Errorf("/readyz of %s answers %q, expected the required peer protocol", name, reason)
		}
	}
	c.stageBinary(next.path, unstaged...)
	c.waitForEpoch(c.listNodes()...)
	c.requireActiveBinary(c.listNodes()...)
	for _, name := range c.listNodes() {
		c.waitUntil(name+" is ready", func() bool {
			_, isReady := c.fetchMonitorPage(name, "/readyz")
			return isReady
		})
	}
	c.waitForIncrease("remint_executor_transactions_total", "executor-3")
	c.waitForIncrease("remint_verifier_chunks_total", absentAndUnstaged)
	c.waitForIncrease("remint_worker_jobs_total", "worker-0")

	c.requireRefusal("install a newer one", "audit", "--dir", c.directory)
	c.adaptCommand = func(_ string, command *exec.Cmd) { command.Path = next.path }
	c.checkPromises()
	t.Logf("load: %s", c.loads[0].output.Bytes())
}

// No connection is refused here, so nodes and workers learn the transition from ordinary messages.
func TestUpgradeOfOnlyTheRules(t *testing.T) {
	directory, basePort := reserveResources(t, minimal.slotCount)
	c := &changingNetwork{network: newNetwork(t, directory)}
	next := getNextRelease(t)
	c.adaptCommand = func(name string, command *exec.Cmd) {
		if command.Env = append(os.Environ(), "REMINT_TEST_RULES_ONLY=1"); name == "" {
			command.Path = next.path
		}
	}
	c.generateAndStart(minimal, basePort, nil)
	require.NotEmpty(t, c.listNodes("worker"))
	c.startLoad(defaultRate)
	c.stageBinary(next.path, c.listNodes()...)
	c.killNodes("verifier-0")
	c.beginChange()
	c.proposeChange(fmt.Sprint("--rules-version=", next.RulesVersion))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(c.listNodes(), "verifier-0")...)
	c.startNodes("verifier-0")
	c.waitForEpoch("verifier-0")
	c.requireActiveBinary(c.listNodes()...)
	c.requireSealing()
	c.checkPromises()
}
