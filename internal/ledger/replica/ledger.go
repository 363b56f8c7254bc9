package replica

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// archiveSyncDelay groups the syncs of the archive. Nothing on the critical path waits for them.
const archiveSyncDelay = 200 * time.Millisecond

// ledger is the sealed data of a node: the state, the archive and the checkpoints.
type ledger struct {
	env          node.Env
	state        *State
	archive      archive
	checkpointer *checkpointer
	// seal is the latest seal whose commit has completed, and durableSeal the latest that is synced.
	seal, durableSeal protocol.Seal
	syncScheduled     bool
	// orderedTransactions is the count of the block at seal.
	orderedTransactions uint64
	extent              extent
	history             HistoryConfig
	// forked holds the heights of the external archive's segments that were found to be of a fork.
	forked heights.Set
	// linked holds the heights whose blocks in the external archive were found to be of this ledger.
	linked atomic.Pointer[heights.Set]

	sealedHeightGauge, firstHeightGauge prometheus.Gauge
	// commitWaitTimer spans the wait of a seal record for its evidence check, its parts and earlier heights.
	commitWaitTimer, commitTimer node.StageTimer
}

// openLedger restores the state from the latest checkpoint, or from genesis, and the archive.
func openLedger(env node.Env, config *Config) (*ledger, error) {
	archiveStore, err := env.OpenStore("archive", storage.Bulk)
	if err != nil {
		return nil, err
	}
	l := &ledger{
		env: env, archive: archive{archiveStore, new(atomic.Uint64), new(atomic.Uint64), new(atomic.Uint64), env.Fail},
		history:           config.History,
		sealedHeightGauge: node.NewGauge(env, "remint_replica_sealed_height", "Highest sealed height in the local state."),
		firstHeightGauge:  node.NewGauge(env, "remint_replica_first_height", "Height from which the archive is complete."),
		commitWaitTimer:   node.NewStageTimer(env, "replica_seal_to_commit"),
		commitTimer:       node.NewStageTimer(env, "replica_commit"),
	}
	// After a process crash, the archive can hold data that is not synced yet.
	if err := archiveStore.Sync(); err != nil {
		return nil, fmt.Errorf("sync the archive: %w", err)
	}
	if err := l.restoreState(config); err != nil {
		return nil, err
	}
	if err := l.loadForkedHeights(); err != nil {
		return nil, err
	}
	if err := l.loadLinkedHeights(); err != nil {
		return nil, fmt.Errorf("load the linked heights of the archive: %w", err)
	}
	l.sealedHeightGauge.Set(float64(l.getHeight()))
	return l, l.loadExtent()
}

// installSnapshot makes the fetched pages the checkpoint, moves the ledger to the seal of record and
// calls done. The manifest is the commit point: until then a restart resumes from the old height.
func (l *ledger) installSnapshot(record snapshotRecord, done func()) {
	baseHeight := record.Seal.Header.Height
	l.skipHeights(baseHeight, func() {
		l.checkpointer.installSnapshot(&record, func() {
			l.seal, l.durableSeal, l.orderedTransactions = record.Seal, record.Seal, record.OrderedTransactions
			// The seal comes first, so that no reader pairs a complete trie with the old one.
			l.state.seal.Store(&record.Seal)
			l.state.completeHeight.Store(record.CompleteHeight)
			l.sealedHeightGauge.Set(float64(baseHeight))
			done()
		})
	})
}

func (l *ledger) getHeight() uint64 { return l.seal.Header.Height }

// commitBlocks archives blocks, which continue the sealed chain, raises the seal and calls done. It
// applies their writes unless isExecuted says that the state has them. One commit runs at a time.
func (l *ledger) commitBlocks(blocks []*Sealed, isExecuted bool, done func()) {
	seal := l.seal
	for _, sealed := range blocks {
		next := sealed.Block.Record.GetSeal()
		if parentID := seal.Header.ComputeID(); next.Header.Parent != parentID {
			l.env.Fail(fmt.Errorf("sealed result at height %d has parent %s, expected %s", next.Header.Height, next.Header.Parent, parentID))
			return
		}
		seal = next
	}
	l.checkpointer.waitForSpace(func() { l.startCommit(blocks, seal, isExecuted, done) })
}

func (l *ledger) startCommit(blocks []*Sealed, seal protocol.Seal, isExecuted bool, done func()) {
	var byteCount int
	var err error
	l.env.Go(func() {
		var entries []state.Entry
		parallel.ForEach(2, func(taskIndex int) {
			if taskIndex == 0 {
				byteCount, err = l.archive.appendBlocks(blocks)
			} else if !isExecuted {
				entries = mergeWrites(blocks)
			}
		})
		if err == nil && !isExecuted {
			err = l.state.applySealed(entries, seal)
		}
	}, func() {
		if err != nil {
			l.env.Fail(err)
			return
		}
		if isExecuted {
			l.state.confirmSeal(seal)
		}
		l.seal, l.orderedTransactions = seal, blocks[len(blocks)-1].Block.Block.Header.OrderedTransactions
		l.sealedHeightGauge.Set(float64(l.getHeight()))
		l.extent.appendHeights(l.getHeight())
		l.scheduleSync()
		l.checkpointer.replayBytes += byteCount
		done()
	})
}

func (l *ledger) scheduleSync() {
	if l.syncScheduled {
		return
	}
	l.syncScheduled = true
	l.env.After(archiveSyncDelay, func() {
		l.syncScheduled = false
		l.syncArchive(func() {})
	})
}

func (l *ledger) syncArchive(done func()) {
	seal := l.seal
	l.storeExtent(l.extent.stored, &storage.Batch{}, func() {
		if seal.Header.Height > l.durableSeal.Header.Height {
			l.durableSeal = seal
		}
		done()
	})
}
