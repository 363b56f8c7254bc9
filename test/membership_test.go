//go:build linux

package test

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const membershipFirstPort, membershipBlockPortCount, membershipBlockCount = 28000, 200, 5

// changingNetwork is a network whose members change through `remint membership`.
type changingNetwork struct {
	*network
	nextPort int
	// networkName and clientFlags are empty for a development network. clientFlags select the genesis
	// file and the gateways.
	networkName string
	clientFlags []string
	// epoch is that of the latest proposal, and proposalID its ID.
	epoch      int
	proposalID string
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
	return fmt.Sprintf("127.0.0.1:%d", c.nextPort)
}

func (c *changingNetwork) getSharedPath() string { return c.getPath(fmt.Sprintf("change-%d", c.epoch)) }

func (c *changingNetwork) beginChange() {
	c.epoch++
	require.NoError(c.T, os.MkdirAll(c.getSharedPath()+"/registrations", 0o700))
}

func (c *changingNetwork) publishRegistration(name string) {
	registration := readFile(c.T, c.getPath("nodes", name, "registration.json"))
	require.NoError(c.T, os.WriteFile(c.getSharedPath()+"/registrations/"+name+".json", registration, 0o600))
}

// createNode makes the keys of a joining node, and returns its name.
func (c *changingNetwork) createNode(role string) string {
	name, monitor := fmt.Sprintf("%s-epoch%d", role, c.epoch), c.takeAddress()
	runCommand(c.T, "keygen", "--dir", c.getPath("nodes", name), "--network", cmp.Or(c.networkName, "devnet"), "--role", role, "--address", c.takeAddress(), "--monitor-listen", monitor)
	c.Nodes = append(c.Nodes, nodeEntry{Name: name, Role: role, Monitor: "http://" + monitor})
	c.publishRegistration(name)
	return name
}

func (c *changingNetwork) makeProposeArguments(flags []string) []string {
	clientFlags := c.clientFlags
	if clientFlags == nil {
		clientFlags = []string{"--dir", c.directory}
	}
	return slices.Concat([]string{"membership", "propose", "--shared", c.getSharedPath()}, clientFlags, flags)
}

func (c *changingNetwork) proposeChange(flags ...string) string {
	c.Helper()
	output := string(runCommand(c.T, c.makeProposeArguments(flags)...))
	c.proposalID = strings.Fields(output)[1]
	return output
}

func (c *changingNetwork) requireRefusedProposal(expected string, flags ...string) {
	c.Helper()
	c.requireRefusal(expected, c.makeProposeArguments(flags)...)
}

func (c *changingNetwork) runOperatorStep(step string, names ...string) {
	c.Helper()
	for _, name := range names {
		runCommand(c.T, "membership", step, "--shared", c.getSharedPath(), "--proposal", c.proposalID, "--dir", c.getPath("nodes", name))
	}
}

// runResharing runs all four rounds with the current and joining consensus nodes in names.
func (c *changingNetwork) runResharing(names ...string) {
	c.Helper()
	for range 4 {
		c.runOperatorStep("contribute", names...)
		runCommand(c.T, "membership", "close", "--shared", c.getSharedPath())
	}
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
	oldShare := c.getShareKey("consensus-1")

	c.beginChange()
	c.requireRefusedProposal("3 executor nodes would tolerate no fault", "--leave", "executor-0")
	c.requireRefusedProposal(`leave="verifier-99"`, "--leave", "verifier-99")
	joining := []string{c.createNode("collector"), c.createNode("consensus"), c.createNode("executor"), c.createNode("verifier")}
	c.requireRefusedProposal("needs a registration", "--leave", strings.Join(leaving, ","))
	for _, name := range current[1:] {
		runCommand(t, "membership", "register", "--dir", c.getPath("nodes", name))
		c.publishRegistration(name)
	}
	c.proposeChange("--leave", strings.Join(leaving, ","))
	c.runResharing(append(slices.Clone(current), joining[1])...)
	c.runOperatorStep("join", joining...)
	c.startNodes(joining...)

	c.runOperatorStep("approve", current[1:3]...)
	c.waitUntil("two nodes have voted", func() bool { return c.countLogLines("kind=end_epoch", current...) == 2 })
	c.requireSealing()
	if epochSum := c.sumMetric("remint_epoch", current...); epochSum > 0 {
		t.Fatalf("remint_epoch sums to %v after 2 approvals, expected 0 below the quorum of 3", epochSum)
	}
	c.runOperatorStep("approve", current[3])
	c.waitForEpoch(slices.DeleteFunc(c.listNodes(), func(name string) bool { return strings.HasPrefix(name, "worker") })...)
	c.waitUntilReady(joining...)
	c.requireSealing()
	if share := c.getShareKey("consensus-1"); share == oldShare || share == nil || c.getShareKey("consensus-0") != nil {
		t.Error("expected a new share_key on consensus-1 and none on consensus-0")
	}
	c.killNodes(leaving...)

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
