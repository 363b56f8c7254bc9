//go:build linux

package test

import (
	"encoding/json"
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// snapshotHeight is a height from which a node with an empty disk and prefer_snapshot takes a snapshot.
const snapshotHeight = 80

// updateConfigs sets fields in the config.json of names, for their next start.
func (n *network) updateConfigs(fields map[string]any, names ...string) {
	n.Helper()
	for _, name := range names {
		path := n.getPath("nodes", name, "config.json")
		config := decodeJSON[map[string]any](n.T, readFile(n.T, path))
		maps.Copy(config, fields)
		text, err := json.Marshal(config)
		require.NoError(n.T, err)
		require.NoError(n.T, os.WriteFile(path, text, 0o600))
	}
}

// rebuildNodes restarts names with empty disks, and waits for their /readyz.
func (n *network) rebuildNodes(names ...string) {
	n.Helper()
	n.killNodes(names...)
	for _, name := range names {
		require.NoError(n.T, os.RemoveAll(n.getDataPath(name)))
	}
	n.startUntilReadyz(names...)
}

func (n *network) startUntilReadyz(names ...string) {
	n.Helper()
	n.startNodes(names...)
	for _, name := range names {
		n.waitUntil(name+" answers /readyz", func() bool {
			_, isOK := n.fetchMonitorPage(name, "/readyz")
			return isOK
		})
	}
}

func TestEmptyingExecutorDisksLosesNoHistory(t *testing.T) {
	n := startLoadedNetwork(t, "--block-interval-ms", "100")
	executors := n.listNodes("executor")
	n.updateConfigs(map[string]any{"prefer_snapshot": true}, n.listNodes("executor", "gateway")...)
	n.waitForStatus("a snapshot is due", func(status networkStatus) bool { return status.SealedHeight > snapshotHeight })
	for _, name := range append(executors, "gateway-1") {
		n.rebuildNodes(name)
		snapshotCount, firstHeight := n.countLogLines("fetched a snapshot", name), n.sumMetric("remint_replica_first_height", name)
		if snapshotCount == 0 || firstHeight != 1 {
			t.Fatalf("%s is ready after %d snapshots with first height %v, expected a snapshot and height 1", name, snapshotCount, firstHeight)
		}
	}
	n.checkPromisesAllowingRefusals()
}

func TestGatewayRestoresAllExecutors(t *testing.T) {
	n := startLoadedNetwork(t)
	// Without the collectors' batches, no executor can run the sealed heights again.
	n.rebuildNodes(n.listNodes("executor", "collector")...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

func TestGatewayWithTheLastCopyServesButIsNotReady(t *testing.T) {
	n := startLoadedNetwork(t)
	executors := n.listNodes("executor")
	n.waitForReadiness("", "gateway-0")
	n.killNodes(executors...)
	for _, name := range executors {
		require.NoError(t, os.RemoveAll(n.getDataPath(name)))
	}
	n.waitForReadiness("last copy", "gateway-0")
	reason, isServing := n.fetchMonitorPage("gateway-0", "/servingz")
	require.True(t, isServing, reason)
	n.startUntilReadyz(executors...)
	n.waitForReadiness("", "gateway-0")
	n.checkPromisesAllowingRefusals()
}

// Each operator asks only its own node, as soon as the previous one has restarted.
func TestExecutorIsNotReadyWhileAnEmptiedPeerCatchesUp(t *testing.T) {
	n := startLoadedNetwork(t, "--block-interval-ms", "100")
	n.updateConfigs(map[string]any{"prefer_snapshot": true}, "executor-0", "executor-2")
	n.waitForStatus("a snapshot is due", func(status networkStatus) bool { return status.SealedHeight > snapshotHeight })
	executors := n.listNodes("executor")
	n.waitForReadiness("", executors[0])
	for index, emptied := range executors {
		next, sealedHeight := executors[(index+1)%len(executors)], n.sumMetric("remint_replica_sealed_height", emptied)
		n.killNodes(emptied)
		reason, _ := n.fetchMonitorPage(next, "/readyz")
		require.Contains(t, reason, emptied)
		require.NoError(t, os.RemoveAll(n.getDataPath(emptied)))
		n.startNodes(emptied)
		n.waitForReadiness("", next)
		require.GreaterOrEqual(t, n.sumMetric("remint_replica_sealed_height", emptied), sealedHeight, emptied)
		require.EqualValues(t, 1, n.sumMetric("remint_replica_first_height", emptied), emptied)
	}
	n.checkPromisesAllowingRefusals()
}
