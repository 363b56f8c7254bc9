package replica

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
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
	sealedHeightGauge prometheus.Gauge
}

// openLedger restores the state from the latest checkpoint, or from genesis, and the archive.
func openLedger(env node.Env, config *Config) (*ledger, error) {
	archiveStore, err := env.OpenStore("archive", storage.Bulk)
	if err != nil {
		return nil, err
	}
	checkpointStore, err := env.OpenStore("checkpoint", storage.Bulk)
	if err != nil {
		return nil, err
	}
	l := &ledger{
		env: env, archive: archive{archiveStore},
		sealedHeightGauge: node.NewGauge(env, "remint_replica_sealed_height", "Highest sealed height in the local state."),
	}
	l.checkpointer = &checkpointer{
		env: env, store: checkpointStore, archive: l.archive, minBytes: cmp.Or(config.checkpointBytes, defaultCheckpointBytes),
	}
	trie, err := l.restoreTrie(config)
	if err != nil {
		return nil, err
	}
	// After a process crash, the archive can hold data that is not synced yet.
	if err := archiveStore.Sync(); err != nil {
		return nil, fmt.Errorf("sync the archive: %w", err)
	}
	l.state, l.durableSeal = newState(trie, l.seal), l.seal
	l.checkpointer.state = l.state
	l.checkpointer.scheduleNext(trie.Len())
	l.sealedHeightGauge.Set(float64(l.getHeight()))
	env.Logger().Info("restored state", "sealed_height", l.getHeight(),
		"checkpoint_height", l.checkpointer.latest.BaseHeight, "entry_count", trie.Len())
	return l, nil
}

// restoreTrie returns the state at the last archived height, and sets l.seal.
func (l *ledger) restoreTrie(config *Config) (*state.Trie, error) {
	l.seal = protocol.Seal{Header: config.Committee.MakeGenesisResult()}
	trie, err := l.checkpointer.loadTrie()
	if err != nil {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	}
	if trie == nil {
		if trie, err = config.LoadGenesis(); err == nil {
			err = checkRoot(trie, &l.seal.Header)
		}
		if err != nil {
			return nil, fmt.Errorf("load genesis state: %w", err)
		}
	}
	height, byteCount, err := l.archive.replayWrites(trie, l.checkpointer.latest.BaseHeight)
	if err != nil {
		return nil, err
	}
	l.checkpointer.replayBytes = byteCount
	if height > 0 {
		head, err := l.archive.getHead(height)
		if err != nil {
			return nil, err
		}
		l.seal = head.Record.GetSeal()
	}
	if err := checkRoot(trie, &l.seal.Header); err != nil {
		return nil, fmt.Errorf("restore state: %w", err)
	}
	return trie, nil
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
		l.seal = seal
		l.sealedHeightGauge.Set(float64(l.getHeight()))
		l.scheduleSync()
		l.checkpointer.addArchivedBytes(byteCount)
		done()
	})
}

func (l *ledger) scheduleSync() {
	if l.syncScheduled {
		return
	}
	l.syncScheduled = true
	l.env.After(archiveSyncDelay, func() {
		seal := l.seal
		l.syncScheduled = false
		l.env.Persist(l.archive.store, &storage.Batch{}, func() { l.durableSeal = seal })
	})
}
