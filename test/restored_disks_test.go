//go:build linux

package test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func (n *network) killAllNodes() { n.killNodes(slices.Sorted(maps.Keys(n.running))...) }

// replaceBackups copies the data of names, which must be stopped.
func (n *network) replaceBackups(names ...string) {
	n.Helper()
	for _, name := range names {
		require.NoError(n.T, os.RemoveAll(n.getPath("backups", name)))
		require.NoError(n.T, os.CopyFS(n.getPath("backups", name), os.DirFS(n.getDataPath(name))))
	}
}

// restoreBackups replaces the directory with relativePath in the data of each of names by its backup.
func (n *network) restoreBackups(relativePath string, names ...string) {
	n.Helper()
	for _, name := range names {
		path := filepath.Join(n.getDataPath(name), relativePath)
		require.NoError(n.T, os.RemoveAll(path))
		require.NoError(n.T, os.CopyFS(path, os.DirFS(n.getPath("backups", name, relativePath))))
	}
}

// terminateNodes sends SIGTERM to those of names that run, and requires a clean exit.
func (n *network) terminateNodes(names ...string) {
	n.Helper()
	n.requireNoExit()
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { return n.running[name] == nil })
	n.signalNodes(syscall.SIGTERM, names...)
	for _, name := range names {
		require.Zero(n.T, n.running[name].waitForExit(n.T), "exit code of %s", name)
		delete(n.running, name)
	}
}

func (n *network) startStoppedNodes() {
	n.Helper()
	n.startNodes(slices.DeleteFunc(n.listNodes(), func(name string) bool { return n.running[name] != nil })...)
}

func (n *network) startWithIntactCount(intactCount int, names ...string) {
	n.Helper()
	for _, name := range names {
		command := newCommand(context.Background(),
			"node", "--dir", n.getPath("nodes", name), "--intact-nodes", strconv.Itoa(intactCount))
		n.adaptCommand(name, command)
		n.running[name] = startProcess(n.T, command, n.getLogPath(name))
	}
}

// recoverConsensusNodes follows the numbered steps of "More than f consensus nodes lost their data" in
// docs/operations.md.
func (n *network) recoverConsensusNodes(lost ...string) {
	n.Helper()
	consensus := n.listNodes("consensus")
	// Step 1.
	intactCount := len(consensus) - len(lost)
	// Step 2.
	n.terminateNodes(lost...)
	for _, name := range lost {
		require.NoError(n.T, os.RemoveAll(n.getDataPath(name)))
	}
	if intactCount <= peer.ComputeFaultBound(len(consensus)) {
		n.terminateNodes(n.listNodes()...)
	}
	// Step 3.
	n.startWithIntactCount(intactCount, lost...)
	n.startStoppedNodes()
	// Step 4.
	n.waitForReadiness("", consensus...)
	for _, name := range lost {
		n.terminateNodes(name)
		n.startNodes(name)
		n.waitForReadiness("", name)
	}
}

// restoration is a loss that the consensus nodes which start first cannot reveal to each other.
type restoration struct {
	// lost holds the restored consensus nodes, and replicas the restored nodes of other roles.
	lost, replicas []string
	// lagging holds the intact nodes that are down from the backup on, and offline those that are down after the
	// restore.
	lagging, offline []string
}

var restorations = map[string]restoration{
	"two consensus nodes and two executors": {
		lost: listNames("consensus", 2), replicas: append(listNames("executor", 2), "gateway-0"),
		lagging: []string{"consensus-2"}, offline: []string{"consensus-3"},
	},
	// Only an intact executor can reveal this one.
	"two consensus nodes, two executors and all collectors": {
		lost:     listNames("consensus", 2),
		replicas: slices.Concat(listNames("executor", 2), listNames("collector", 8), listNames("gateway", 1)),
		lagging:  []string{"consensus-2"}, offline: []string{"consensus-3"},
	},
	"all but f consensus nodes and executors": {
		lost: listNames("consensus", 3), replicas: append(listNames("executor", 3), "gateway-0"),
		offline: []string{"consensus-3", "executor-3", "gateway-1"},
	},
}

// restoreAndRecover requires that the nodes order nothing after r, and then recovers them.
func (n *network) restoreAndRecover(r restoration) {
	n.Helper()
	excludeNodes := func(excluded []string) []string {
		return slices.DeleteFunc(n.listNodes(), func(name string) bool { return slices.Contains(excluded, name) })
	}
	restored := slices.Concat(r.lost, r.replicas)
	n.killAllNodes()
	n.replaceBackups(restored...)
	n.startNodes(excludeNodes(r.lagging)...)
	for range 3 {
		n.requireSealing()
	}

	n.killAllNodes()
	n.restoreBackups(".", restored...)
	n.startNodes(excludeNodes(r.offline)...)
	n.waitForReadiness("that answered has", slices.Concat(r.lost, r.lagging)...)
	require.Zero(n.T, n.sumMetric("remint_consensus_views_total", slices.Concat(r.lost, r.lagging)...))
	n.killAllNodes()
	n.recoverConsensusNodes(r.lost...)
	n.requireSealing()
}

func TestRestoredBackupsRevertNoReceipt(t *testing.T) {
	for name, r := range restorations {
		t.Run(name, func(t *testing.T) {
			n := startLoadedNetwork(t)
			n.restoreAndRecover(r)
			n.checkPromisesAllowingRefusals()
		})
	}
}

// loseConsensusDisks kills every node under load, which leaves receipts that no replica has synced, and recovers with
// intactCount nodes that have none of the last blocks.
func (n *network) loseConsensusDisks(intactCount int) {
	n.Helper()
	consensus := n.listNodes("consensus")
	n.killNodes(consensus[:intactCount]...)
	n.requireSealing()
	n.killAllNodes()
	n.recoverConsensusNodes(consensus[intactCount:]...)
	n.requireSealing()
}

func TestProcedureKeepsReceiptsThatNoIntactNodeHas(t *testing.T) {
	n := startLoadedNetwork(t)
	n.loseConsensusDisks(1)
	n.loseConsensusDisks(0)
	n.checkPromisesAllowingRefusals()
}

// rollBackSealingStores restores that store with its sync count on every consensus node, which hides the rollback.
func (n *network) rollBackSealingStores() {
	n.Helper()
	consensus := n.listNodes("consensus")
	n.killNodes(consensus...)
	n.replaceBackups(consensus...)
	n.startNodes(consensus...)
	n.requireSealing()

	n.killAllNodes()
	n.restoreBackups("sealing", consensus...)
	n.restoreBackups("sync-counts", consensus...)
	n.startNodes(n.listNodes()...)
	n.requireSealing()
}

func TestSealingResumesAfterEverySealingStoreIsRolledBack(t *testing.T) {
	n := startLoadedNetwork(t)
	n.rollBackSealingStores()
	require.Zero(t, n.countLogLines("the store lacks synced writes", n.listNodes()...))
	n.checkPromisesAllowingRefusals()
}

// The restored nodes stand for the members of the genesis, who do not know the later members that have the chain.
func TestNodesRestoredFromBackupsLaunchNoSecondChain(t *testing.T) {
	n := startNetwork(t, small, nil)
	consensus := n.listNodes("consensus")
	n.waitUntilReady(consensus...)
	for _, name := range consensus {
		n.waitUntil(name+" has deleted its launch file", func() bool {
			_, err := os.Stat(n.getPath("nodes", name, "launch"))
			return os.IsNotExist(err)
		})
	}
	n.killAllNodes()
	for _, name := range n.listNodes() {
		require.NoError(t, os.RemoveAll(n.getDataPath(name)))
	}
	n.startStoppedNodes()
	n.waitForReadiness("has no file named launch", consensus...)

	n.terminateNodes(consensus...)
	n.startWithIntactCount(0, consensus...)
	n.waitForReadiness("has no file named launch", consensus...)

	n.terminateNodes(consensus...)
	for _, name := range consensus {
		require.NoError(t, os.WriteFile(n.getPath("nodes", name, "launch"), nil, 0o600))
	}
	n.startStoppedNodes()
	n.waitUntilReady(consensus...)
}

// A copy of the executor's directory may be from an epoch that has ended, which only the operator can rule out.
func TestProcedureNeedsTheEpochAfterTheExecutorWasRestored(t *testing.T) {
	n := startNetwork(t, topology{"collector=1 consensus=1 verifier=1 gateway=1", 1, 1, 1}, nil)
	executorPath := n.getPath("nodes", "executor-0")
	hasOriginFile := func() bool {
		_, err := os.Stat(filepath.Join(executorPath, "origin"))
		return err == nil
	}
	n.waitUntil("the executor has written its origin file", hasOriginFile)
	loseConsensusDisk := func() {
		n.terminateNodes("consensus-0")
		require.NoError(t, os.RemoveAll(n.getDataPath("consensus-0")))
	}
	startConsensusNode := func(flags ...string) {
		arguments := append([]string{"node", "--dir", n.getPath("nodes", "consensus-0"), "--intact-nodes", "0"}, flags...)
		n.running["consensus-0"] = startProcess(t, newCommand(context.Background(), arguments...), n.getLogPath("consensus-0"))
		n.startStoppedNodes()
	}
	n.killAllNodes()
	loseConsensusDisk()
	require.NoError(t, os.Rename(executorPath, n.getPath("backup")))
	require.NoError(t, os.CopyFS(executorPath, os.DirFS(n.getPath("backup"))))
	startConsensusNode()
	n.waitForReadiness("epoch 0 may have ended, because the directories of [executor-0]", "consensus-0")

	loseConsensusDisk()
	startConsensusNode("--latest-epoch", "1")
	n.waitForReadiness("it is in epoch 0, and --latest-epoch is 1", "consensus-0")

	loseConsensusDisk()
	require.NoError(t, os.Remove(filepath.Join(executorPath, "origin")))
	startConsensusNode("--latest-epoch", "0")
	n.waitForReadiness("", "consensus-0")

	// The copy has followed the network since, so the next recovery can rely on it.
	n.waitUntil("the executor has written its origin file", hasOriginFile)
	n.killAllNodes()
	n.recoverConsensusNodes("consensus-0")
	n.waitForIncrease("remint_sealing_height", "consensus-0")
}

// The operator needs the seal of an empty block to replace the verifier.
func TestOnlyConsensusNodeSealsWithoutVerifiersByTheProcedure(t *testing.T) {
	n := startNetwork(t, topology{"collector=1 consensus=1 verifier=1 gateway=1", 1, 1, 1}, nil)
	n.killNodes("verifier-0")
	n.terminateNodes("consensus-0")
	n.startWithIntactCount(0, "consensus-0")
	orderedHeight := n.waitForStatus("the gateway answers", func(networkStatus) bool { return true }).OrderedHeight
	n.waitForStatus("later heights are sealed", func(status networkStatus) bool { return status.SealedHeight > orderedHeight+4 })
}
