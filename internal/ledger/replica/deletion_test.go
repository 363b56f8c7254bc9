package replica

import (
	"testing"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/statesync"
)

// deletingWorkload is pagedWorkload with deletions.
var deletingWorkload = workload{keyCount: 10 * statesync.PageLeafCount, transactionCount: 16, isDeleting: true}

// The executor's old state has keys that the pages lack, and checkBackfill requires the sealed root.
func TestSnapshotDeletesTheKeysThatItsPagesLack(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*network, *testExecutor){
		"uninterrupted": func(*network, *testExecutor) {},
		"restarted": func(n *network, e *testExecutor) {
			n.runUntil("stored pages", func() bool {
				return e.primary.ledger.checkpointer.GetManifest().CompleteHeight > e.primary.GetSealedHeight()
			})
			e.Crash()
			n.runBlocks(10)
			e.Restart()
		},
		"abandoned": func(n *network, e *testExecutor) {
			n.runUntil("some pages", func() bool {
				return e.primary.snapshots.GetProgress() != nil && e.primary.snapshots.GetProgress().PageCount > 3
			})
			n.dropData(fetch.Page)
			n.world.RunFor(2 * statesync.SnapshotTimeout)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, deletingWorkload, snapshotConfig)
			e := n.executors[0]
			n.runBlocks(14)
			e.Crash()
			n.runBlocks(10)
			n.runEmptyBlocks(maxReadyLag)
			e.Restart()
			if interrupt(n, e); name != "abandoned" {
				n.runUntil("a fetched checkpoint", func() bool { return e.primary.ledger.checkpointer.GetSnapshotHeight() > 0 })
			}
			n.checkBackfill(&e.primary.core)
			n.runBlocks(5)
			e.Restart()
			n.checkBackfill(&e.primary.core)
		})
	}
}

func TestRestartsAndRollbacksDuringWriteBackOfDeletions(t *testing.T) {
	t.Parallel()
	load := sweptWorkload
	load.isDeleting = true
	requireRestartsAndRollbacks(t, load)
}
