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

// buildNextRelease returns a binary with the next peer protocol and rules version.
var buildNextRelease = sync.OnceValues(func() (string, error) {
	return binaryPath + "-next", compileBinary(binaryPath+"-next", "nextrelease")
})

// upgradeReadiness is an element of upgrades in the output of `remint status`, or the output of `remint version`.
type upgradeReadiness struct {
	PeerProtocol int `json:"peer_protocol"`
	RulesVersion int `json:"rules_version"`
	Ready        bool
	Roles        map[string]struct{ Missing []string }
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
	nextPath, err := buildNextRelease()
	require.NoError(t, err)
	versionText, err := exec.Command(nextPath, "version", "--json").Output()
	require.NoError(t, err)
	next := decodeJSON[upgradeReadiness](t, versionText)
	flags := []string{fmt.Sprint("--peer-protocol=", next.PeerProtocol), fmt.Sprint("--rules-version=", next.RulesVersion)}

	// The unstaged nodes run through the activation without the binary, and the absent ones miss it.
	unstaged, absent, absentAndUnstaged := []string{"consensus-3", "executor-3", "verifier-6"}, []string{"collector-7", "worker-0"}, "verifier-5"
	staged := excludeNames(c.listNodes(), append(unstaged, absentAndUnstaged)...)
	// A worker switches with its executor.
	punctual := excludeNames(staged, append(absent, "worker-3")...)
	c.beginChange()
	c.requireRefusal("version --json", "stage", "--binary", c.getPath("genesis.json"), "--dir", c.getPath("nodes", "verifier-0"))
	c.stageBinary(nextPath, excludeNames(staged, "executor-2")...)
	c.waitForUpgrade(false, "executor-2", "executor-3")
	c.requireRefusedProposal("too few nodes have a binary", flags...)
	c.stageBinary(nextPath, "executor-2")
	c.waitForUpgrade(true, "executor-3")

	c.killNodes(append(absent, absentAndUnstaged)...)
	stopDialing := c.startDialing()
	c.proposeChange(flags...)
	c.runOperatorStep("approve", "consensus-1", "consensus-3")
	c.waitForEpoch(punctual...)
	c.requireActiveBinary(punctual...)
	c.requireSealing()
	require.NoError(t, stopDialing())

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
	c.stageBinary(nextPath, unstaged...)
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
	c.adaptCommand = func(_ string, command *exec.Cmd) { command.Path = nextPath }
	c.checkPromises()
	t.Logf("load: %s", c.loads[0].output.Bytes())
}
