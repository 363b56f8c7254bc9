//go:build linux

package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

var previousBinaryPath = flag.String("previous-binary", "",
	"the remint `FILE` of the previous release, to upgrade from")

// startPreviousRelease returns a ready network. Each of its commands runs the binary that installedPath names at that time.
func startPreviousRelease(t *testing.T, installedPath *string, faults ...fault) *changingNetwork {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c := &changingNetwork{network: newNetwork(t, directory), nextPort: basePort + membershipBlockPortCount/2}
	c.adaptCommand = func(_ string, command *exec.Cmd) { command.Path, command.Args[0] = *installedPath, *installedPath }
	require.NoError(t,
		os.WriteFile(c.getPath("hosts"), []byte("127.0.0.1 executor=4 worker=2 "+small.roleCounts), 0o600))
	c.runClientCommand(append([]string{
		"network", "generate", "--dir", directory, "--hosts", c.getPath("hosts"),
		"--base-port", strconv.Itoa(basePort), "--cluster-size", strconv.Itoa(small.clusterSize),
	}, genesisFlags...)...)
	c.readManifest()
	c.assignBehaviors(faults)
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	return c
}

// A running network of the previous release follows docs/membership.md under the load of that release's client.
func TestUpgradeFromThePreviousRelease(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Skip("needs -previous-binary")
	}
	installedPath := *previousBinaryPath
	c := startPreviousRelease(t, &installedPath)
	current, previous := decodeJSON[release](t, runCommand(t, "version", "--json")), decodeJSON[release](t, c.runClientCommand("version", "--json"))
	c.startLoad(defaultRate)
	c.requireSealing()

	// The current binary's command makes the trials, which the previous release does not know.
	c.stageBinary(binaryPath, c.listNodes()...)
	c.killNodes("verifier-0")
	c.beginChange()
	c.proposeChange(fmt.Sprint("--peer-protocol=", current.PeerProtocol))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(c.listNodes(), "verifier-0")...)
	c.requireSealing()
	require.EqualValues(t, previous.RulesVersion, c.sumMetric("remint_rules_version", "executor-0"))

	// These start from the previous binary, and the verifier has missed the activation.
	restarted := []string{"collector-0", "consensus-0", "executor-0", "gateway-0", "worker-0"}
	c.killNodes(restarted...)
	c.startNodes(append(restarted, "verifier-0")...)
	c.waitForEpoch(c.listNodes()...)
	c.waitForReadiness("", c.listNodes()...)
	c.requireActiveBinary(c.listNodes()...)

	installedPath = binaryPath
	previousRulesHeight := fmt.Sprint(c.getStatus().SealedHeight)
	c.beginChange()
	c.proposeChange(fmt.Sprint("--rules-version=", current.RulesVersion))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(c.listNodes()...)
	c.startLoad(defaultRate)
	c.requireSealing()
	require.EqualValues(t, current.RulesVersion, c.sumMetric("remint_rules_version", "executor-0"))

	// The previous release exports the blocks of its own rules, and fails at the later ones. Its load continues.
	installedPath = *previousBinaryPath
	require.NotEmpty(t, c.runClientCommand("export", "--dir", c.directory, "--to", previousRulesHeight))
	_, err := tryAdaptedCommand(t.Context(), func(command *exec.Cmd) { c.adaptCommand("", command) }, []string{"export", "--dir", c.directory})
	require.ErrorContains(t, err, "malformed encoding")
	installedPath = binaryPath
	c.checkPromises()
	t.Logf("load of the previous release: %s", c.loads[0].output.Bytes())
}

// A release with the peer protocol of the previous one is installed on one node at a time, under the load of that release's client.
func TestRollingUpgradeFromThePreviousRelease(t *testing.T) {
	if *previousBinaryPath == "" {
		t.Skip("needs -previous-binary")
	}
	installedPath := *previousBinaryPath
	c := startPreviousRelease(t, &installedPath)
	current, previous := decodeJSON[release](t, runCommand(t, "version", "--json")), decodeJSON[release](t, c.runClientCommand("version", "--json"))
	require.Equal(t, previous.PeerProtocol, current.PeerProtocol, "TestUpgradeFromThePreviousRelease covers a new peer protocol")
	c.startLoad(defaultRate)
	c.requireSealing()

	installedPath = binaryPath
	for _, name := range c.listNodes() {
		c.killNodes(name)
		c.startNodes(name)
		c.waitForReadiness("", name)
		c.requireSealing()
	}
	require.EqualValues(t, previous.RulesVersion, c.sumMetric("remint_rules_version", "executor-0"))

	c.beginChange()
	c.proposeChange(fmt.Sprint("--rules-version=", current.RulesVersion))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(c.listNodes()...)
	c.startLoad(defaultRate)
	c.requireSealing()
	require.EqualValues(t, current.RulesVersion, c.sumMetric("remint_rules_version", "executor-0"))
	c.checkPromises()
}
