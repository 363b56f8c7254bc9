//go:build linux

package test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const membershipFirstPort, membershipBlockPortCount, membershipBlockCount = 28000, 200, 5

// changingNetwork is a network whose members change through `remint membership`.
type changingNetwork struct {
	*network
	// New addresses have nextHost, by default 127.0.0.1, and the ports after nextPort.
	nextHost string
	nextPort int
	// networkName and clientFlags are empty for a development network. clientFlags select the genesis
	// file and the gateways.
	networkName string
	clientFlags []string
	// epoch is that of the latest proposal, and proposalID its ID.
	epoch      int
	proposalID string
	// proposer is the consensus node whose operator proposes. The default is the first.
	proposer string
	// registrationFlags names the registrations since beginChange.
	registrationFlags []string
}

func startChangingNetwork(t *testing.T, faults ...fault) *changingNetwork {
	directory := reserveSlots(t, small.slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c := &changingNetwork{network: newNetwork(t, directory), nextPort: basePort + membershipBlockPortCount/2}
	size := small
	size.roleCounts += " worker=4"
	c.generateAndStart(size, basePort, faults)
	c.startLoad(defaultRate)
	c.requireSealing()
	return c
}

func (c *changingNetwork) takeAddress() string {
	c.nextPort++
	return fmt.Sprintf("%s:%d", cmp.Or(c.nextHost, "127.0.0.1"), c.nextPort)
}

func (c *changingNetwork) beginChange() { c.epoch, c.registrationFlags = c.epoch+1, nil }

func (c *changingNetwork) publishRegistration(name string) {
	c.registrationFlags = append(c.registrationFlags, "--registration", c.getPath("nodes", name, "registration.json"))
}

// createNode makes the keys of a joining node, and returns its name.
func (c *changingNetwork) createNode(role string) string {
	return c.createNamedNode(role, fmt.Sprintf("%s-epoch%d", role, c.epoch))
}

// createNamedNode is createNode with a chosen name.
func (c *changingNetwork) createNamedNode(role, name string) string {
	monitor := c.takeAddress()
	runCommand(c.T, "keygen", "--dir", c.getPath("nodes", name), "--network", cmp.Or(c.networkName, "devnet"), "--role", role, "--address", c.takeAddress(), "--monitor-listen", monitor)
	c.Nodes = append(c.Nodes, nodeEntry{Name: name, Role: role, Monitor: "http://" + monitor})
	c.publishRegistration(name)
	return name
}

func (c *changingNetwork) getProposer() string {
	return cmp.Or(c.proposer, c.listNodes("consensus")[0])
}

// tryOperatorCommand runs remint on the machine of the node with name.
func (c *changingNetwork) tryOperatorCommand(name string, arguments []string) ([]byte, error) {
	return tryAdaptedCommand(c.Context(), func(command *exec.Cmd) { c.adaptCommand(name, command) }, arguments)
}

func (c *changingNetwork) makeProposeArguments(flags []string) []string {
	return slices.Concat([]string{"membership", "propose", "--dir", c.getPath("nodes", c.getProposer())}, c.registrationFlags, flags)
}

// proposeChange waits until the proposer has heard that enough nodes have the versions in flags.
func (c *changingNetwork) proposeChange(flags ...string) string {
	c.Helper()
	var output []byte
	var err error
	c.waitUntil("enough nodes are ready", func() bool {
		output, err = c.tryOperatorCommand(c.getProposer(), c.makeProposeArguments(flags))
		return err == nil || !strings.Contains(err.Error(), "too few nodes have a binary")
	})
	require.NoError(c.T, err)
	c.proposalID = strings.Fields(string(output))[1]
	return string(output)
}

func (c *changingNetwork) requireRefusedProposal(expected string, flags ...string) {
	c.Helper()
	c.requireRefusal(expected, c.makeProposeArguments(flags)...)
}

func (c *changingNetwork) makeStepArguments(step, name string) []string {
	arguments := []string{"membership", step, "--dir", c.getPath("nodes", name)}
	switch {
	case step == "approve":
		return append(arguments, "--proposal", c.proposalID)
	case step != "join":
		return arguments
	case c.clientFlags == nil:
		return append(arguments, "--genesis", c.getPath("genesis.json"), "--gateway", c.Gateways[0])
	default:
		return slices.Concat(arguments, c.clientFlags, []string{"--accounts", c.getPath("shared", "accounts.bin")})
	}
}

// runOperatorStep runs a membership command for each of names, and returns the last output.
func (c *changingNetwork) runOperatorStep(step string, names ...string) (output string) {
	c.Helper()
	for _, name := range names {
		text, err := c.tryOperatorCommand(name, c.makeStepArguments(step, name))
		require.NoError(c.T, err)
		output = string(text)
	}
	return output
}

// waitForTally waits until `membership show`, on the node with name, prints expected.
func (c *changingNetwork) waitForTally(name, expected string) {
	c.Helper()
	c.waitUntil("show prints "+expected, func() bool { return strings.Contains(c.runOperatorStep("show", name), expected) })
}

func (c *changingNetwork) waitForEpoch(names ...string) {
	c.Helper()
	for _, name := range names {
		c.waitForMetric("remint_epoch", float64(c.epoch-1), name)
	}
}

// editConfig replaces the first match of old in the configuration of the node with name.
func (c *changingNetwork) editConfig(name, old, replacement string) {
	path := c.getPath("nodes", name, "config.json")
	require.NoError(c.T, os.WriteFile(path, []byte(strings.Replace(string(readFile(c.T, path)), old, replacement, 1)), 0o600))
}

func (c *changingNetwork) getShareKey(name string) any {
	return decodeJSON[map[string]any](c.T, readFile(c.T, c.getPath("nodes", name, "keys.json")))["share_key"]
}

func TestReplaceNodeOfEachRoleUnderLoad(t *testing.T) {
	c := startChangingNetwork(t)
	leaving := []string{"collector-0", "consensus-0", "executor-0", "verifier-0"}
	current := listNames("consensus", 4)
	oldShare, oldKeys := c.getShareKey("consensus-1"), readFile(t, c.getPath("nodes", "consensus-1", "keys.json"))

	c.beginChange()
	c.requireRefusedProposal("3 executor nodes would tolerate no fault", "--leave", "executor-0")
	c.requireRefusedProposal(`leave="verifier-99"`, "--leave", "verifier-99")
	joining := []string{c.createNode("collector"), c.createNode("consensus"), c.createNode("executor"), c.createNode("verifier")}
	c.requireRefusal("nor a pending proposal", c.makeStepArguments("join", joining[0])...)
	c.proposer = current[1]
	c.proposeChange("--leave", strings.Join(leaving, ","))
	c.runOperatorStep("approve", current[0])
	c.waitForTally(current[3], "approvals   2 of 4 (3 required); missing: consensus-2 consensus-3")
	c.runOperatorStep("withdraw", current[0])
	for _, name := range current {
		c.waitForTally(name, "approvals   1 of 4")
	}
	c.runOperatorStep("join", joining...)
	c.startNodes(joining...)

	c.runOperatorStep("approve", current[2])
	c.waitForTally(current[3], "deals       0 of 4")
	c.requireSealing()
	require.Zero(t, c.sumMetric("remint_epoch", current...), "epochs after 2 approvals, below the quorum of 3")
	require.Zero(t, c.countLogLines("kind=end_epoch", current...), "votes after 2 approvals, below the quorum of 3")
	require.Nil(t, c.getShareKey(joining[1]))
	c.runOperatorStep("approve", current[3])
	c.waitForEpoch(slices.DeleteFunc(c.listNodes(), func(name string) bool { return strings.HasPrefix(name, "worker") })...)
	c.waitUntilReady(joining...)
	c.requireSealing()
	if share := c.getShareKey("consensus-1"); share == oldShare || share == nil || c.getShareKey("consensus-0") != nil {
		t.Error("expected a new share_key on consensus-1 and none on consensus-0")
	}
	require.Zero(t, c.countLogLines("kind=end_epoch", current[0]), "votes of the node whose operator withdrew")
	require.Contains(t, c.runOperatorStep("approve", current[2]), "already taken effect")
	c.killNodes(leaving...)

	// A node with keys from before the resharing recovers its share from the others.
	c.killNodes("consensus-1")
	require.NoError(t, os.WriteFile(c.getPath("nodes", "consensus-1", "keys.json"), oldKeys, 0o600))
	require.NoError(t, os.RemoveAll(c.getPath("nodes", "consensus-1", "changes")))
	c.runOperatorStep("join", "consensus-1")
	c.startNodes("consensus-1")
	c.waitUntilReady("consensus-1")

	// A verifier moves, and two nodes miss the change. One of them also loses its epochs and its data.
	c.killNodes("verifier-1", "executor-1", "gateway-1")
	require.NoError(t, os.RemoveAll(c.getDataPath("gateway-1")))
	require.NoError(t, os.RemoveAll(c.getPath("nodes", "gateway-1", "epochs")))
	c.beginChange()
	address := c.takeAddress()
	runCommand(t, "membership", "register", "--dir", c.getPath("nodes", "verifier-1"), "--address", address)
	c.publishRegistration("verifier-1")
	c.editConfig("verifier-1", decodeJSON[struct{ Listen string }](t, readFile(t, c.getPath("nodes", "verifier-1", "config.json"))).Listen, address)
	c.proposeChange()
	c.runOperatorStep("approve", joining[1], current[1], current[2])
	c.waitForEpoch(joining...)
	c.startNodes("verifier-1", "executor-1", "gateway-1")
	c.waitForEpoch("verifier-1", "executor-1", "gateway-1")
	c.waitUntilReady("gateway-1")
	if members := string(runCommand(t, "membership", "show", "--dir", c.directory)); !strings.HasPrefix(members, "epoch 2,") || !strings.Contains(members, address) {
		t.Errorf("show printed %q, expected epoch 2 and address %s", members, address)
	}

	// A worker stores no epoch. After a restart it learns both, and accepts the new members' approvals.
	c.killNodes("worker-2")
	c.startNodes("worker-2")
	c.waitForEpoch("worker-1", "worker-2")
	c.waitForIncrease("remint_execution_delegated_evidence_total", "executor-2")

	// Every block and result now needs the nodes that joined or returned.
	c.waitForIncrease("remint_executor_transactions_total", "executor-1")
	c.waitForIncrease("remint_executor_transactions_total", joining[2])
	c.waitForIncrease("remint_verifier_chunks_total", joining[3])
	c.waitForIncrease("remint_verifier_chunks_total", "verifier-1")
	c.killNodes("consensus-3", "executor-3")
	c.requireSealing()
	c.checkPromises()
	t.Logf("load: %s", c.loads[0].output.Bytes())
}

func TestOperatorsRenewTheDrawBudget(t *testing.T) {
	c := startChangingNetwork(t)
	voters := listNames("consensus", 4)
	c.waitForTally(voters[0], "draws       688 of 688 remain in budget 0")
	c.beginChange()
	require.Regexp(t, `draw_budget +1, RENEWED`, c.proposeChange("--renew-draws"))
	c.runOperatorStep("approve", voters[1], voters[2])
	c.waitForEpoch(voters...)
	c.requireSealing()
	c.waitUntil("status prints the new budget", func() bool {
		output := runCommand(t, "status", "--genesis", c.getPath("genesis.json"), "--gateway", c.Gateways[0])
		return strings.Contains(string(output), "draws       688 of 688 remain in budget 1")
	})
}
