//go:build linux && byzantine

package test

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var previousByzantinePath = flag.String("previous-byzantine-binary", "",
	"the remint `FILE` of the previous release, built with the tag byzantine")

// restartWithBehavior makes the running nodes with names Byzantine.
func (n *network) restartWithBehavior(behavior string, names ...string) {
	n.Helper()
	n.killNodes(names...)
	for _, name := range names {
		n.behaviors[name] = behavior
	}
	n.startNodes(names...)
}

// restartWithEmptyDisk returns once the consensus node with name shares draws again.
func (n *network) restartWithEmptyDisk(name string) {
	n.Helper()
	n.killNodes(name)
	require.NoError(n.T, os.RemoveAll(n.getDataPath(name)))
	n.startNodes(name)
	n.waitUntilReady(name)
	n.waitForReadiness("", name)
	n.requireAbstention(name)
}

// Of the 4 faulty verifiers that 13 tolerate, 2 are convicted under load and 2 are down. The stages then assume only 2 others.
func TestSealingWithExcludedVerifiersSurvivesLostDisksAndRestarts(t *testing.T) {
	n := startNetwork(t, topology{"collector=8 consensus=4 verifier=13 gateway=2", 4, 4, 1}, nil)
	n.startLoad(defaultRate)
	n.requireSealing()
	n.restartWithBehavior("approve-all", "verifier-0")
	n.waitForConvictedVerifiers(1)
	n.restartWithBehavior("false-challenge", "verifier-1")
	n.waitForConvictedVerifiers(2)
	n.restartWithEmptyDisk("consensus-0")
	n.restartWithEmptyDisk("consensus-1")

	// Each draw now needs both emptied nodes.
	absent := []string{"collector-0", "collector-1", "consensus-3", "executor-3", "verifier-11", "verifier-12"}
	n.killNodes(absent...)
	n.requireSealing()
	restarted := excludeNames(n.listNodes("collector", "consensus", "executor", "verifier"), absent...)
	n.killNodes(restarted...)
	n.startNodes(restarted...)
	n.waitUntilReady(restarted...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

// The previous release convicts a verifier. This one replaces it, activates its rules, and excludes the next.
func TestUpgradeWithConvictedVerifiers(t *testing.T) {
	if *previousByzantinePath == "" {
		t.Skip("needs -previous-byzantine-binary")
	}
	installedPath := *previousByzantinePath
	c := startPreviousRelease(t, &installedPath, fault{"verifier", "approve-all", 1})
	current := decodeJSON[release](t, runCommand(t, "version", "--json"))
	c.startLoad(defaultRate)
	c.waitForConvictedVerifiers(1)
	c.waitForStatus("the convicted verifier is demoted", func(status networkStatus) bool { return slices.Contains(status.DemotedVerifiers, 0) })
	c.requireSealing()

	c.killNodes("verifier-0")
	members := excludeNames(c.listNodes(), "verifier-0")
	c.stageBinary(binaryPath, members...)
	c.beginChange()
	replacement := c.createNode("verifier")
	c.proposeChange(fmt.Sprint("--peer-protocol=", current.PeerProtocol))
	installedPath = binaryPath
	c.runOperatorStep("join", replacement)
	c.startNodes(replacement)
	installedPath = *previousByzantinePath
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	members = append(members, replacement)
	c.waitForEpoch(members...)
	c.requireSealing()

	installedPath = binaryPath
	c.beginChange()
	c.proposeChange(fmt.Sprint("--rules-version=", current.RulesVersion))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(members...)
	c.restartWithBehavior("false-challenge", "verifier-1")
	c.waitForStatus("another verifier is convicted", func(status networkStatus) bool { return len(status.ConvictedVerifiers) == 1 })
	c.restartWithEmptyDisk("consensus-0")
	c.killNodes("consensus-3", "verifier-6")
	c.requireSealing()
	c.checkPromisesAllowingRefusals()
}
