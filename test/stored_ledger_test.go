//go:build linux

package test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

var newFixturePath = flag.String("write-ledger", "", "make TestWriteStoredLedger write a fixture to the new `DIRECTORY`")

const (
	// storedLockPort precedes the ports of the stored networks. Those are fixed, because the genesis
	// hash covers the members' addresses.
	storedLockPort = 27900
	// A fixture directory has these two files.
	archiveName, receiptName = "ledger.tar.gz", "receipt.json"
	// The archive has these files besides the network's own.
	exportName, statusName, walletKeyName = "export.jsonl", "status.json", "wallet.key"
)

// damagedDiskPattern matches an error, and the abstention of a node that takes its disk for old or empty.
var damagedDiskPattern = regexp.MustCompile(`.*(level=ERROR|abstain_through_height=[1-9]).*`)

// minimal tolerates one node of each registered role.
var minimal = topology{"collector=4 consensus=4 verifier=4 gateway=1 worker=1", 4, 4, 1}

// storedPortsMutex queues the tests of this process for the fixed ports, so that only another process can cause a timeout.
var storedPortsMutex sync.Mutex

// reserveStoredNetwork returns a network without files, once no other test uses the fixed ports.
func reserveStoredNetwork(t *testing.T) *network {
	n := newNetwork(t, reserveSlots(t, minimal.slotCount))
	storedPortsMutex.Lock()
	t.Cleanup(storedPortsMutex.Unlock)
	n.waitUntil(fmt.Sprintf("port %d is free", storedLockPort), func() bool {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", storedLockPort))
		if err == nil {
			t.Cleanup(func() { _ = listener.Close() })
		}
		return err == nil
	})
	return n
}

func runTar(t *testing.T, arguments ...string) {
	t.Helper()
	if output, err := exec.CommandContext(t.Context(), "tar", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("tar %q: %v\n%s", arguments, err, output)
	}
}

func (n *network) extractFixture(fixturePath string) {
	n.Helper()
	runTar(n.T, "--extract", "--no-same-owner", "--file", filepath.Join(fixturePath, archiveName), "--directory", n.directory)
	n.readManifest()
}

func (n *network) runWallet(arguments ...string) []byte {
	n.Helper()
	return runCommand(n.T, append([]string{"wallet", "--dir", n.directory, "--timeout", waitTimeout.String()}, arguments...)...)
}

// stopNodes shuts all nodes down with SIGTERM.
func (n *network) stopNodes() {
	n.Helper()
	n.signalNodes(syscall.SIGTERM, n.listNodes()...)
	for _, p := range n.running {
		p.waitForExit(n.T)
	}
	clear(n.running)
}

func (n *network) exportUpTo(height int) []byte {
	n.Helper()
	return runCommand(n.T, "export", "--dir", n.directory, "--to", strconv.Itoa(height))
}

// Earlier versions wrote the fixtures, so they are never regenerated. A new format gets a further one.
func TestStoredLedgersResume(t *testing.T) {
	archivePaths, err := filepath.Glob(filepath.Join("testdata", "*", archiveName))
	if err != nil || len(archivePaths) == 0 {
		t.Fatalf("found the archives %q with error=%v, expected at least one", archivePaths, err)
	}
	for _, path := range archivePaths {
		fixturePath := filepath.Dir(path)
		t.Run(filepath.Base(fixturePath), func(t *testing.T) { testStoredLedger(t, fixturePath) })
	}
}

func testStoredLedger(t *testing.T, fixturePath string) {
	n := reserveStoredNetwork(t)
	n.extractFixture(fixturePath)
	stored := decodeJSON[networkStatus](t, readFile(t, n.getPath(statusName)))

	verified := runCommand(t, "wallet", "verify", filepath.Join(fixturePath, receiptName), "--dir", n.directory, "--json")
	receipt := decodeJSON[struct{ ID, Op, Status string }](t, verified)
	if receipt.Op != "transfer" || receipt.Status != "ok" {
		t.Fatalf("the receipt proves %s, expected a transfer with status=ok", verified)
	}

	// A node that runs alone has only its own disk, so a peer cannot hide a store that it fails to read.
	for _, probe := range []struct{ name, heightMetric string }{
		{"consensus-0", "remint_sealing_height"}, {"executor-0", "remint_replica_sealed_height"}, {"gateway-0", "remint_replica_sealed_height"},
	} {
		name := probe.name
		n.startNodes(name)
		n.waitForMetric("remint_epoch", 0, name)
		n.waitForMetric(probe.heightMetric, float64(stored.SealedHeight-1), name)
		if name == "gateway-0" {
			// The metrics appear before the API listens.
			n.waitUntil(name+" has started", func() bool {
				_, isOK := n.fetchMonitorPage(name, "/startupz")
				return isOK
			})
			checkStoredExport(t, n.exportUpTo(stored.SealedHeight), readFile(t, n.getPath(exportName)))
			// The gateway also reports the fee, which a receipt does not prove.
			expected := decodeJSON[map[string]json.RawMessage](t, verified)
			expected["reported_fee"] = json.RawMessage("1")
			require.Equal(t, expected,
				decodeJSON[map[string]json.RawMessage](t, n.runWallet("lookup", receipt.ID, "--json")))
		}
		n.killNodes(name)
	}

	n.startNodes(n.listNodes()...)
	n.waitUntilReady(n.listNodes()...)
	n.runWallet("transfer", "--key", n.getPath(walletKeyName), "--to", "1", "--amount", "1")
	// The status counts an atomic transaction by its operations, whereas an export has one line for it.
	report, storedCount := n.checkSafety(), bytes.Count(readFile(t, n.getPath(exportName)), []byte("\n"))
	if report.TransactionCount <= storedCount {
		t.Errorf("check report %+v, expected more than the %d stored transactions", report, storedCount)
	}
	for _, name := range n.listNodes() {
		if match := damagedDiskPattern.Find(readFile(t, n.getLogPath(name))); match != nil {
			t.Errorf("%s logged %s, expected no error and no abstention", name, match)
		}
	}
}

// salePattern matches the member that exports have had since the release d3b75baa.
var salePattern = regexp.MustCompile(`,"sale":\{"buyer":\d+,"seller":\d+,"price":\d+,"royalty":\d+\}`)

// checkStoredExport requires that actual equals stored byte for byte, apart from the sales that stored may lack. The
// model of checkSafety checks those.
func checkStoredExport(t *testing.T, actual, stored []byte) {
	t.Helper()
	require.True(t, salePattern.Match(actual), "the export has no sale")
	if !salePattern.Match(stored) {
		actual = salePattern.ReplaceAll(actual, nil)
	}
	require.Equal(t, string(stored), string(actual))
}

// writeRules3Records creates the kinds of record that rules version 3 adds. Account 44 must be the issuer.
func (n *network) writeRules3Records() {
	n.Helper()
	n.runWalletLine("open-account --dev-account 40 --new-key %s", n.getPath("opened.key"))
	n.runWalletLine("add-key --key %s --sponsor-dev-account 40 --new-key %s", n.getPath("opened.key"), n.getPath("added.key"))
	n.runWalletLine("set-recovery --dev-account 41 --delay-ms 259200000 --new-key %s", n.getPath("recovery.key"))
	n.runWalletLine("issue --dev-account 44 --to 46 --amount 500 --reference card-1")
	n.runWalletLine("redeem --dev-account 46 --sponsor-dev-account 44 --amount 200 --reference wire-1")
	n.startLoadCommand(strings.Fields("--workload raffle --seed 1 --rate 150 --duration 1s")...).stop()
	n.startLoadCommand(strings.Fields("--workload settlement --seed 1 --rate 50 --duration 1s")...).stop()
}

// writeRules4Records creates the kinds of record that rules version 4 adds. It follows writeRules3Records.
func (n *network) writeRules4Records() {
	n.Helper()
	n.runWalletLine("set-recovery --dev-account 41 --delay-ms 259200000 --new-key %s", n.getPath("next-recovery.key"))
	n.runWalletLine("set-threshold --key %s --sponsor-dev-account 40 --threshold 2", n.getPath("opened.key"))
	n.startLoadCommand(strings.Fields("--workload limited-sponsor --seed 2 --rate 20 --duration 1s")...).stop()
	n.startLoadCommand(strings.Fields("--workload carts --seed 2 --rate 40 --duration 1s")...).stop()
}

// The fixture has the marketplace's operations in epoch 0, and a transfer with its receipt in epoch 1. Its
// chunks are small, so that some end inside a batch.
func TestWriteStoredLedger(t *testing.T) {
	if *newFixturePath == "" {
		t.Skip("needs -write-ledger")
	}
	require.NoError(t, os.Mkdir(*newFixturePath, 0o755))
	c := &changingNetwork{network: reserveStoredNetwork(t)}
	c.generateAndStart(minimal, storedLockPort+1, nil, "--issuer", "44", "--chunk-transactions", "16")
	c.runStages(operationStages...)
	c.writeRules3Records()
	c.writeRules4Records()
	c.runWallet("create-account", "--dev-account", "30", "--new-key", c.getPath(walletKeyName))
	account := decodeJSON[struct{ Account int }](t, readFile(t, c.getPath(walletKeyName))).Account

	c.beginChange()
	c.proposeChange()
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)
	// A restart flushes the write-ahead logs, so the fixture has sorted tables as well as logs.
	c.stopNodes()
	c.startNodes(c.listNodes()...)
	c.waitUntilReady(c.listNodes()...)
	c.runWallet("transfer", "--dev-account", "30", "--to", strconv.Itoa(account), "--amount", "100", "--receipt", filepath.Join(*newFixturePath, receiptName))

	statusText := runCommand(t, "status", "--dir", c.directory, "--json")
	sealedHeight := decodeJSON[networkStatus](t, statusText).SealedHeight
	require.NoError(t, os.WriteFile(c.getPath(statusName), statusText, 0o600))
	require.NoError(t, os.WriteFile(c.getPath(exportName), c.exportUpTo(sealedHeight), 0o600))
	c.waitForStatus("every node has had time to sync", func(status networkStatus) bool { return status.SealedHeight > sealedHeight+10 })
	c.stopNodes()
	runTar(t, "--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--numeric-owner", "--exclude=node.log", "--exclude=history-*",
		"--file", filepath.Join(*newFixturePath, archiveName), "--directory", c.directory, ".")
}
