package replica

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/ancestry"
	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// storeSyncDelay groups the syncs of the archive. Nothing on the critical path waits for them.
const storeSyncDelay = 200 * time.Millisecond

// ledger is the sealed data of a node: the state, the archive and the checkpoints.
type ledger struct {
	env          node.Env
	state        *State
	store        *blockstore.Store
	ancestry     *ancestry.Store
	checkpointer *statesync.Checkpointer
	// seal is the latest seal whose commit has completed, and durableSeal the latest that is synced.
	seal, durableSeal protocol.Seal
	syncScheduled     bool
	// orderedTransactions is the count of the block at seal.
	orderedTransactions uint64
	history             HistoryConfig

	sealedHeightGauge prometheus.Gauge
	// commitWaitTimer spans the wait of a seal record for its evidence check, its parts and earlier heights.
	commitWaitTimer, commitTimer node.StageTimer
}

// openLedger restores the state from the latest checkpoint, or from genesis, and the archive.
func openLedger(env node.Env, config *Config) (*ledger, error) {
	l := &ledger{
		env:               env,
		history:           config.History,
		sealedHeightGauge: node.NewGauge(env, "remint_replica_sealed_height", "Highest sealed height in the local state."),
		commitWaitTimer:   node.NewStageTimer(env, "replica_seal_to_commit"),
		commitTimer:       node.NewStageTimer(env, "replica_commit"),
	}
	var err error
	if l.store, err = blockstore.Open(env, config.History.RetainedHeights, l.getHeight); err != nil {
		return nil, err
	}
	var latest statesync.Base
	l.checkpointer, latest, err = statesync.Restore(env, l.store, config.Committee, &config.State, config.Memory, statesync.Chain{
		GetLatest:        func() statesync.Base { return statesync.Base{Seal: l.seal, OrderedTransactions: l.orderedTransactions} },
		GetDurableHeight: func() uint64 { return l.durableSeal.Header.Height },
	})
	if err != nil {
		return nil, err
	}
	l.state, l.seal, l.durableSeal, l.orderedTransactions = l.checkpointer.State(), latest.Seal, latest.Seal, latest.OrderedTransactions
	if l.ancestry, err = ancestry.Open(env); err != nil {
		return nil, err
	}
	l.sealedHeightGauge.Set(float64(l.getHeight()))
	return l, l.store.LoadExtent()
}

// installSnapshot makes the fetched pages the checkpoint, moves the ledger to the seal of record and
// calls done. The manifest is the commit point: until then a restart resumes from the old height.
func (l *ledger) installSnapshot(record statesync.Base, done func()) {
	baseHeight := record.Seal.Header.Height
	l.store.SkipHeights(baseHeight, func() {
		l.checkpointer.InstallSnapshot(&record, func() {
			l.seal, l.durableSeal, l.orderedTransactions = record.Seal, record.Seal, record.OrderedTransactions
			l.sealedHeightGauge.Set(float64(baseHeight))
			l.ancestry.AddCommitted([]protocol.ResultHeader{record.Seal.Header}, nil)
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
			l.env.Fail(makeOtherLedgerError(seal.Header.Height, fmt.Errorf("the next sealed result has parent %s, expected %s", next.Header.Parent, parentID)))
			return
		}
		seal = next
	}
	l.checkpointer.WaitForSpace(func() { l.startCommit(blocks, seal, isExecuted, done) })
}

func (l *ledger) startCommit(blocks []*Sealed, seal protocol.Seal, isExecuted bool, done func()) {
	var byteCount int
	var err error
	l.env.Go(func() {
		var entries []state.Entry
		parallel.ForEach(2, func(taskIndex int) {
			if taskIndex == 0 {
				byteCount, err = l.store.AppendBlocks(blocks)
				l.ancestry.AddCommitted(listResults(blocks), &blocks[len(blocks)-1].Block.Block.Header.ChainState)
			} else if !isExecuted {
				entries = statesync.MergeWrites(blocks)
			}
		})
		if err == nil && !isExecuted {
			err = l.state.ApplySealed(entries, seal)
		}
	}, func() {
		if err != nil {
			l.env.Fail(err)
			return
		}
		if isExecuted {
			l.state.ConfirmSeal(seal)
		}
		l.seal, l.orderedTransactions = seal, blocks[len(blocks)-1].Block.Block.Header.OrderedTransactions
		l.sealedHeightGauge.Set(float64(l.getHeight()))
		l.store.AppendHeights(l.getHeight())
		l.scheduleSync()
		l.checkpointer.AddReplayBytes(byteCount)
		done()
	})
}

func (l *ledger) scheduleSync() {
	if l.syncScheduled {
		return
	}
	l.syncScheduled = true
	l.env.After(storeSyncDelay, func() {
		l.syncScheduled = false
		l.syncStore(func() {})
	})
}

func (l *ledger) syncStore(done func()) {
	seal := l.seal
	l.store.StoreExtent(l.store.GetStored(), &storage.Batch{}, func() {
		if seal.Header.Height > l.durableSeal.Header.Height {
			l.durableSeal = seal
		}
		done()
	})
}
