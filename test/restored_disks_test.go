//go:build linux

package test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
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

// recoverConsensusNodes follows "More than f consensus nodes lost their data" in docs/operations.md, up to the last
// step.
func (n *network) recoverConsensusNodes(lost ...string) {
	n.Helper()
	consensus := n.listNodes("consensus")
	n.killAllNodes()
	for _, name := range lost {
		require.NoError(n.T, os.RemoveAll(n.getDataPath(name)))
		intactCount := strconv.Itoa(len(consensus) - len(lost))
		command := newCommand(context.Background(), "node", "--dir", n.getPath("nodes", name),
			"--intact-nodes", intactCount)
		n.adaptCommand(name, command)
		n.running[name] = startProcess(n.T, command, n.getLogPath(name))
	}
	n.startNodes(slices.DeleteFunc(n.listNodes(), func(name string) bool { return slices.Contains(lost, name) })...)
	n.waitForReadiness("", consensus...)
}

// restoration is a loss that the consensus nodes which start first cannot reveal to each other.
type restoration struct {
	// lost holds the restored consensus nodes, and replicas the restored executors and gateways.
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
	// Collectors store a finalization once a second.
	for range 3 {
		n.requireSealing()
	}

	n.killAllNodes()
	n.restoreBackups(".", restored...)
	n.startNodes(excludeNodes(r.offline)...)
	n.waitForReadiness("that answered has", slices.Concat(r.lost, r.lagging)...)
	require.Zero(n.T, n.sumMetric("remint_consensus_views_total", slices.Concat(r.lost, r.lagging)...))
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
