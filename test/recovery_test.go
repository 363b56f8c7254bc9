//go:build linux

package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// waitForReadiness waits until /readyz of each of names fails with reason or, if that is empty, succeeds.
func (n *network) waitForReadiness(reason string, names ...string) {
	n.Helper()
	for _, name := range names {
		n.waitUntil(name+" answers /readyz with \""+reason+"\"", func() bool {
			body, isOK := n.fetchMonitorPage(name, "/readyz")
			return isOK == (reason == "") && strings.Contains(body, reason)
		})
	}
}

// Two of four consensus nodes lose data while heights are unsealed: one only a store, the other all.
func TestSealingResumesAfterLostDataOnTwoConsensusNodes(t *testing.T) {
	n := startLoadedNetwork(t)
	verifiers := n.listNodes("verifier")
	n.killNodes(verifiers...)
	n.waitForStatus("a backlog is ordered", func(status networkStatus) bool {
		return status.OrderedTransactions-status.SealedTransactions >= defaultRate
	})
	for name, store := range map[string]string{"consensus-0": "sealing", "consensus-1": ""} {
		n.killNodes(name)
		require.NoError(t, os.RemoveAll(filepath.Join(n.getDataPath(name), store)))
		n.startNodes(name)
		n.waitForReadiness("abstaining from sealing", name)
	}
	n.killNodes("collector-0")
	require.NoError(t, os.RemoveAll(filepath.Join(n.getDataPath("collector-0"), "batches")))
	n.startNodes("collector-0")
	n.waitForReadiness("the batch store is new or old", "collector-0")
	if count := n.countLogLines("the store lacks synced writes", n.listNodes()...); count != 2 {
		t.Errorf("%d stores were reported to lack writes, expected 2", count)
	}

	n.startNodes(verifiers...)
	n.waitForReadiness("", n.listNodes()...)
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

func TestManualResumesOrderingAfterMoreThanFLostDisks(t *testing.T) {
	n := startLoadedNetwork(t)
	lost, backupPath := []string{"consensus-0", "consensus-1"}, n.getPath("backup")
	n.killNodes(lost[0])
	require.NoError(t, os.CopyFS(backupPath, os.DirFS(n.getDataPath(lost[0]))))
	n.startNodes(lost[0])
	n.waitForReadiness("", lost[0])
	n.requireSealing()
	n.killNodes(lost...)
	for _, name := range lost {
		require.NoError(t, os.RemoveAll(n.getDataPath(name)))
	}
	require.NoError(t, os.Rename(backupPath, n.getDataPath(lost[0])))
	n.startNodes(lost...)
	const symptom = "empty or old disk"
	n.waitForReadiness(symptom, lost...)
	n.killNodes(n.listNodes()...)
	n.startNodes(n.listNodes()...)
	n.waitForReadiness(symptom, lost...)

	n.recoverConsensusNodes(lost...)
	n.killNodes("consensus-3")
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}
