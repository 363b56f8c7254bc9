//go:build linux

package test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// tornByteCount is the length of the tail of a log that a torn write damages.
const tornByteCount = 700

func TestReturnWithEmptyDisk(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(firstNodes...)
	for _, name := range firstNodes {
		require.NoError(t, os.RemoveAll(n.getDataPath(name)))
	}
	n.requireSealing()
	n.startNodes(firstNodes...)
	n.requireParticipation()
	n.requireAbstention("consensus-0")
	n.checkPromises()
}

func TestReturnWithOldDisk(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(firstNodes...)
	for _, name := range firstNodes {
		require.NoError(t, os.CopyFS(n.getDataPath(name)+".old", os.DirFS(n.getDataPath(name))))
	}
	n.startNodes(firstNodes...)
	n.waitUntil("consensus-0 votes again", func() bool { return n.countLogLines("consensus is ready", "consensus-0") == 2 })
	n.requireSealing()

	n.killNodes(firstNodes...)
	for _, name := range firstNodes {
		require.NoError(t, os.RemoveAll(n.getDataPath(name)))
		require.NoError(t, os.Rename(n.getDataPath(name)+".old", n.getDataPath(name)))
	}
	n.startNodes(firstNodes...)
	n.requireParticipation()
	n.requireAbstention("consensus-0")
	n.checkPromises()
}

// requireAbstention requires that the consensus node with name found its disk to be old or empty.
func (n *network) requireAbstention(name string) {
	n.Helper()
	log := readFile(n.T, n.getLogPath(name))
	const field = "abstain_through_height="
	if index := bytes.LastIndex(log, []byte(field)); index < 0 || log[index+len(field)] == '0' {
		n.Errorf("%s did not abstain; its log is:\n%s", name, log)
	}
}

// damageLogs replaces the latest write-ahead log of each store of names by the result of damage.
func (n *network) damageLogs(names []string, damage func(log []byte) []byte) {
	n.Helper()
	for _, name := range names {
		stores, err := filepath.Glob(filepath.Join(n.getDataPath(name), "*", "format-*"))
		if err != nil || len(stores) == 0 {
			n.Fatalf("%s has no store: error=%v", name, err)
		}
		for _, store := range stores {
			paths, err := filepath.Glob(filepath.Join(store, "*.log"))
			require.NoError(n.T, err)
			path := slices.Max(paths)
			require.NoError(n.T, os.WriteFile(path, damage(readFile(n.T, path)), 0o600))
		}
	}
}

// The damage includes synced records, so each of these nodes counts against f.
func TestReturnWithTruncatedLogs(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(firstNodes...)
	n.damageLogs(firstNodes, func(log []byte) []byte { return log[:max(len(log)-tornByteCount, 0)] })
	n.startNodes(firstNodes...)
	n.requireParticipation()
	n.checkPromises()
}

// A power loss of all nodes leaves part of an unsynced write after each log's synced records.
func TestRestartWithTornLogsOnEveryNode(t *testing.T) {
	n := startLoadedNetwork(t)
	n.killNodes(n.listNodes()...)
	n.damageLogs(n.listNodes(), func(log []byte) []byte {
		return append(log, bytes.Repeat([]byte{0xa5, 0x01, 0x00}, tornByteCount/3)...)
	})
	n.startNodes(n.listNodes()...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

// A limit on the file size fails writes as a full disk does. A node must stop instead of signing
// what it cannot store.
func TestNodesStopOnWriteErrorAndReturn(t *testing.T) {
	n := startLoadedNetwork(t)
	// Only the collectors of a cluster that a gateway uses write anything.
	n.killNodes("collector-4", "collector-5")
	for _, name := range slices.Backward(firstNodes) {
		limited := n.running[name]
		delete(n.running, name)
		require.NoError(t, unix.Prlimit(limited.command.Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		n.requireFailure(limited, name, "file too large")
	}
	n.startNodes("collector-4", "collector-5")
	n.requireSealing()
	n.startNodes(firstNodes...)
	n.requireParticipation()
	n.checkPromisesAllowingRefusals()
}

// Every holder loses the batches that are ordered but not sealed, which exceeds the fault bounds.
func TestLostBatchesAreVoidedAndExecuteOnce(t *testing.T) {
	n := startLoadedNetwork(t)
	verifiers, holders := n.listNodes("verifier"), n.listNodes("collector", "executor")
	n.killNodes(verifiers...)
	n.waitForStatus("a backlog is ordered", func(status networkStatus) bool {
		return status.OrderedTransactions-status.SealedTransactions >= defaultRate
	})
	n.killNodes(holders...)
	for _, name := range holders {
		require.NoError(t, os.RemoveAll(filepath.Join(n.getDataPath(name), "batches")))
	}
	n.startNodes(slices.Concat(verifiers, holders)...)
	n.requireSealing()
	n.requireVoids(n.checkPromisesAllowingRefusals())
}

// requireVoids requires that the sealed blocks order transactions which the checked exports omit.
func (n *network) requireVoids(report checkReport) {
	n.Helper()
	if n.countLogLines("kind=void_batch", n.listNodes("consensus")...) == 0 || n.getStatus().SealedTransactions <= report.TransactionCount {
		n.Errorf("no batch was voided: status=%+v and report=%+v", n.getStatus(), report)
	}
}
