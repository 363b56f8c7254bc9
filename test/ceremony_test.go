//go:build linux

package test

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

const (
	ceremonyNetwork                       = "ceremony-test"
	ceremonyAccountCount, ceremonyBalance = 3, 1_000_000
)

// ceremonyRun is a network whose node directories are each made by their own commands.
type ceremonyRun struct {
	*network
	id string
	// lastPort is the highest port in use.
	lastPort int
}

func (c *ceremonyRun) takeAddress() string {
	c.lastPort++
	return fmt.Sprintf("127.0.0.1:%d", c.lastPort)
}

func (c *ceremonyRun) createNodes(role string, count int, flags ...string) {
	for _, name := range listNames(role, count) {
		address, monitor := c.takeAddress(), c.takeAddress()
		arguments := []string{"keygen", "--dir", c.getPath("nodes", name), "--network", ceremonyNetwork, "--role", role, "--address", address, "--monitor-listen", monitor}
		if role != "gateway" && role != "worker" {
			arguments = append(arguments, "--operator", makeOperatorName(name), "--contact", makeContact(name))
		}
		runCommand(c.T, append(arguments, flags...)...)
		c.Nodes = append(c.Nodes, nodeEntry{Name: name, Role: role, Monitor: "http://" + monitor})
		if role == "gateway" {
			c.Gateways = append(c.Gateways, "http://"+address)
		} else if role != "worker" {
			c.writeFile(c.getPath("shared", "registrations", name+".json"), readFile(c.T, c.getPath("nodes", name, "registration.json")))
		}
	}
}

func (c *ceremonyRun) writeFile(path string, data []byte) {
	require.NoError(c.T, os.WriteFile(path, data, 0o600))
}

func (c *ceremonyRun) runGenesis(step string, flags ...string) string {
	c.Helper()
	return string(runCommand(c.T, append([]string{"genesis", step, "--shared", c.getPath("shared")}, flags...)...))
}

func (c *ceremonyRun) runOperatorStep(step string, names ...string) {
	c.Helper()
	for _, name := range names {
		c.runGenesis(step, "--ceremony", c.id, "--dir", c.getPath("nodes", name))
	}
}

func (n *network) requireRefusal(expected string, arguments ...string) {
	n.Helper()
	if _, err := tryCommand(n.Context(), arguments...); err == nil || !strings.Contains(err.Error(), expected) {
		n.Fatalf("remint %v: error=%v, expected one with %q", arguments, err, expected)
	}
}

// listConsensusByIndex returns the names of the consensus directories in the order of the roster.
func (c *ceremonyRun) listConsensusByIndex() []string {
	getNodeKey := func(name string) string {
		return decodeJSON[map[string]any](c.T, readFile(c.T, c.getPath("nodes", name, "registration.json")))["node_key"].(string)
	}
	return slices.SortedFunc(slices.Values(c.listNodes("consensus")), func(a, b string) int { return strings.Compare(getNodeKey(a), getNodeKey(b)) })
}

// corruptFirstDeal makes consensus-0, whose directory is name, sign a deal with a wrong value for
// the last holder.
func (c *ceremonyRun) corruptFirstDeal(name string) {
	path := c.getPath("shared", "1-deal", "consensus-0.json")
	payload := decodeJSON[struct{ Payload []byte }](c.T, readFile(c.T, path)).Payload
	payload[len(payload)-1] ^= 1
	seed, err := hex.DecodeString(decodeJSON[map[string]any](c.T, readFile(c.T, c.getPath("nodes", name, "keys.json")))["node_seed"].(string))
	require.NoError(c.T, err)
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(seed), append([]byte("remint/dkg/v1/message/deal/"+c.id+"/"), payload...))
	message, err := json.Marshal(map[string]any{"version": 1, "sender": 0, "payload": payload, "signature": hex.EncodeToString(signature)})
	require.NoError(c.T, err)
	c.writeFile(path, message)
}

func makeAccountKey(account uint64) *client.PrivateKey {
	return client.NewPrivateKey([32]byte{byte(account)})
}

// transferToFirstAccount seals a transfer of 10 from each other account, and checks the sum.
func (c *ceremonyRun) transferToFirstAccount(ledger *client.Client, expectedBalance uint64) {
	c.Helper()
	ctx, cancel := context.WithTimeout(c.Context(), waitTimeout)
	defer cancel()
	for account := uint64(1); account < ceremonyAccountCount; account++ {
		transaction, err := ledger.Sign(account, makeAccountKey(account), client.Transfer(0, 10))
		require.NoError(c.T, err)
		_, err = ledger.Submit(ctx, transaction)
		require.NoError(c.T, err)
	}
	answer, err := ledger.Read(ctx, client.QueryAccount(0))
	if require.NoError(c.T, err); answer.Account.Balance != expectedBalance {
		c.Fatalf("account 0 has balance %d, expected %d", answer.Account.Balance, expectedBalance)
	}
}

// initializeCeremony creates the node directories and the accounts file, and fixes the roster.
func (c *ceremonyRun) initializeCeremony(consensusCount int) {
	require.NoError(c.T, os.MkdirAll(c.getPath("shared", "registrations"), 0o700))
	for role, count := range map[string]int{"collector": 8, "consensus": consensusCount, "executor": 4, "verifier": 7, "gateway": 1} {
		c.createNodes(role, count)
	}
	c.createNodes("worker", 1, "--executor", c.getPath("nodes", "executor-0"))
	table := "account,public_key,balance\n"
	for account := range uint64(ceremonyAccountCount) {
		table += fmt.Sprintf("%d,%s,%d\n", account, makeAccountKey(account).Public(), ceremonyBalance)
	}
	c.writeFile(c.getPath("accounts.csv"), []byte(table))
	c.id = strings.Fields(c.runGenesis("init", "--network", ceremonyNetwork, "--accounts", c.getPath("accounts.csv"),
		"--cluster-size", strconv.Itoa(small.clusterSize), "--work", "100", "--block-interval-ms", "200"))[1]
}

// launchNodes joins and starts names, and returns a client of their network.
func (c *ceremonyRun) launchNodes(names ...string) *client.Client {
	c.Helper()
	c.runOperatorStep("join", names...)
	c.startNodes(names...)
	c.waitUntilReady(names...)
	ledger, err := client.New(readFile(c.T, c.getPath("shared", "genesis.json")), client.Config{Gateways: c.Gateways})
	require.NoError(c.T, err)
	c.Cleanup(ledger.Close)
	return ledger
}

func (c *ceremonyRun) getClientFlags() []string {
	return []string{"--genesis", c.getPath("shared", "genesis.json"), "--gateway", c.Gateways[0]}
}

func (c *ceremonyRun) runAudit() {
	c.Helper()
	runCommand(c.T, append([]string{"audit", "--accounts", c.getPath("shared", "accounts.bin")}, c.getClientFlags()...)...)
}

func TestLaunchByCeremonyWithAbsentAndLyingDealers(t *testing.T) {
	directory, basePort := reserveResources(t, small.slotCount)
	c := &ceremonyRun{network: newNetwork(t, directory), lastPort: basePort}
	c.initializeCeremony(7)

	// Of 7 consensus nodes, f=2 are faulty: index 0 deals a wrong value, and index 1 sends nothing.
	consensus := c.listConsensusByIndex()
	faultyDealer, correct := consensus[0], consensus[2:]
	c.requireRefusal("holds ceremony", "genesis", "contribute", "--shared", c.getPath("shared"), "--dir", c.getPath("nodes", faultyDealer), "--ceremony", strings.Repeat("0", 64))
	c.runOperatorStep("contribute", faultyDealer)
	c.corruptFirstDeal(faultyDealer)
	for _, expectedCount := range []int{6, 5, 5, 5} {
		c.runOperatorStep("contribute", correct...)
		c.requireRefusal("consensus-1 at", "genesis", "close", "--shared", c.getPath("shared"))
		if output := c.runGenesis("close", "--allow-absent"); !strings.Contains(output, fmt.Sprintf("with %d messages", expectedCount)) {
			t.Fatalf("close printed %q, expected %d messages", output, expectedCount)
		}
	}
	if output := c.runGenesis("verify", "--accounts", c.getPath("accounts.csv")); !strings.Contains(output, "[2 3 4 5 6]") {
		t.Fatalf("verify printed %q, expected the dealers 2 to 6", output)
	}
	c.requireRefusal("remint genesis join", "node", "--dir", c.getPath("nodes", faultyDealer))

	names := slices.DeleteFunc(c.listNodes(), func(name string) bool { return slices.Contains(consensus[:2], name) })
	ledger := c.launchNodes(names...)
	c.transferToFirstAccount(ledger, ceremonyBalance+20)

	// The nodes that missed rounds still get shares: a seal now needs both of them.
	c.runOperatorStep("join", consensus[:2]...)
	c.startNodes(consensus[:2]...)
	c.waitUntil("the late nodes have caught up", func() bool { return c.countLogLines("consensus is ready", consensus[:2]...) == 2 })
	c.waitForMetric("remint_sealing_height", c.sumMetric("remint_consensus_finalized_height", correct[0])+abstentionHeightCount, correct[0])
	c.killNodes(correct[:2]...)
	c.transferToFirstAccount(ledger, ceremonyBalance+40)
	c.runAudit()

	require.NoError(t, os.RemoveAll(c.getDataPath(correct[0])))
	require.NoError(t, os.Rename(c.getDataPath(correct[1]), c.getDataPath(correct[0])))
	c.requireRefusal("holds the data of another node", "node", "--dir", c.getPath("nodes", correct[0]))
}
